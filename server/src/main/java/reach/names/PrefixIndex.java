package reach.names;

import static reach.base.Checks.require;
import static reach.names.NameText.CHUNK;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.RoaringBitmap;

/// Finds names by prefix. Full chunks, and full stretches of the last, are sorted and searched
/// unless the prefixes are many. The rest is scanned. Recent results are kept, and extended over
/// the names that arrived since.
final class PrefixIndex {
  private static final long CACHE_BYTES = 32 << 20;
  private static final long EXAMPLE_CACHE_BYTES = 4 << 20;

  /// Searching a chunk for more prefixes than this can take twice as long as a scan.
  private static final int MAX_SEARCHED_PREFIXES = 8_192;

  /// The last chunk is sorted in so many stretches, each when a search first needs it.
  private static final int STRETCHES = 16;

  private static final int STRETCH = CHUNK / STRETCHES;

  /// Reading this many of a chunk's names costs no more than finding them in its order.
  private static final int FEW_MEMBERS = 256;

  private final NameText text;
  private final OrderCache cache;
  private final Queue<Runnable> toKeep = new ConcurrentLinkedQueue<>();
  private final List<ChunkOrder> sorted = new CopyOnWriteArrayList<>();

  /// By their first numbers.
  private final Map<Integer, ChunkOrder> stretches = new ConcurrentHashMap<>();

  private final Cache<List<String>, Matches> recent =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .weigher(PrefixIndex::weigh)
          .build();

  /// A segment that each prefix has lately matched, which is likely to show a match again.
  private final Cache<String, Integer> recentExamples =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(EXAMPLE_CACHE_BYTES)
          .weigher((String prefix, Integer _) -> 128 + 2 * prefix.length())
          .build();

  /// The matches among the first `through` names.
  private record Matches(RoaringBitmap numbers, int through) {}

  PrefixIndex(NameText text, OrderCache cache) {
    this.text = text;
    this.cache = cache;
  }

  /// Sorts the next full chunk, and says whether there was one.
  synchronized boolean sortChunk() {
    int chunk = sorted.size();
    if (chunk >= text.size() / CHUNK) {
      return false;
    }
    long digest = text.digest(chunk);
    char[] order = cache.find(chunk, digest).orElseGet(() -> sortAnew(chunk, digest));
    stretches.keySet().removeIf(first -> first / CHUNK <= chunk);
    return sorted.add(new ChunkOrder(text, chunk * CHUNK, order));
  }

  private char[] sortAnew(int chunk, long digest) {
    char[] order = ChunkOrder.sort(text, chunk * CHUNK, CHUNK);
    toKeep.add(() -> cache.keep(chunk, digest, order));
    return order;
  }

  /// Gives the cache one new order, and says whether there was one. A query that sorts leaves this
  /// to another thread, since a write may wait for the disk.
  boolean keepOrder() {
    Runnable next = toKeep.poll();
    if (next != null) {
      next.run();
    }
    return next != null;
  }

  /// After a start no chunk is sorted. Searches share that work, where each would scan alone.
  private ChunkOrder orderOf(int fullChunk, Runnable checkpoint) {
    while (fullChunk >= sorted.size() && sortChunk()) {
      checkpoint.run();
    }
    return sorted.get(fullChunk);
  }

  private ChunkOrder stretchFrom(int first) {
    ChunkOrder known = stretches.get(first);
    if (known != null) {
      return known;
    }
    var order = new ChunkOrder(text, first, ChunkOrder.sort(text, first, STRETCH));
    stretches.put(first, order);
    return order;
  }

  /// As [reach.plan.Names#withPrefixes(List, LongConsumer)].
  RoaringBitmap find(List<String> prefixes, Runnable checkpoint, LongConsumer grown) {
    if (prefixes.isEmpty()) {
      return new RoaringBitmap();
    }
    int size = text.size();
    Matches known = recent.getIfPresent(prefixes);
    if (known != null) {
      grown.accept(known.numbers.getLongSizeInBytes());
      if (known.through >= size) {
        return known.numbers;
      }
    }
    RoaringBitmap numbers =
        match(
            new SortedPrefixes(prefixes),
            known == null ? 0 : known.through,
            size,
            checkpoint,
            grown);
    if (known != null) {
      numbers = numbers.isEmpty() ? known.numbers : RoaringBitmap.or(known.numbers, numbers);
    }
    recent.put(List.copyOf(prefixes), new Matches(numbers, size));
    return numbers;
  }

  /// The prefixes that no name of a `present` segment starts with, in their order.
  List<String> unmatched(List<String> prefixes, IntPredicate present, Runnable checkpoint) {
    Set<String> unsettled = new LinkedHashSet<>();
    for (String prefix : prefixes) {
      Integer example = recentExamples.getIfPresent(prefix);
      if (example == null || !present.test(example)) {
        unsettled.add(prefix);
      }
    }
    // When a list is asked again, only its unmatched prefixes are left, and their result is kept.
    if (find(List.copyOf(unsettled), checkpoint, _ -> {}).stream().noneMatch(present)) {
      return prefixes.stream().filter(unsettled::contains).toList();
    }
    Set<String> unmatched = new HashSet<>();
    // A search takes prefixes that do not overlap, so each level of nesting has its own.
    while (!unsettled.isEmpty()) {
      var outermost = new SortedPrefixes(unsettled);
      int[] examples = examples(outermost, present, checkpoint);
      for (int i = 0; i < outermost.size(); i++) {
        String prefix = outermost.get(i);
        require(unsettled.remove(prefix), "a prefix holds half of a surrogate pair");
        if (examples[i] < 0) {
          unmatched.add(prefix);
        } else {
          recentExamples.put(prefix, examples[i]);
        }
      }
    }
    return prefixes.stream().filter(unmatched::contains).toList();
  }

  /// As [reach.plan.Names#offerInOrder].
  void offerInOrder(RoaringBitmap segments, byte[] after, IntPredicate taker, Runnable checkpoint) {
    for (var each = segments.getContainerPointer(); each.getContainer() != null; each.advance()) {
      checkpoint.run();
      Container members = each.getContainer();
      if (each.key() < text.size() / CHUNK && members.getCardinality() > FEW_MEMBERS) {
        orderOf(each.key(), checkpoint).visitAfter(members, after, taker);
      } else {
        members.forEach(
            each.key(),
            number -> {
              boolean _ = taker.test(number);
            });
      }
    }
  }

  /// For each prefix, a present segment that has it, or -1.
  private int[] examples(SortedPrefixes prefixes, IntPredicate present, Runnable checkpoint) {
    int[] examples = new int[prefixes.size()];
    Arrays.fill(examples, -1);
    var pass = new Pass(prefixes, 0, text.size());
    for (int chunk = 0;
        chunk * CHUNK < pass.to && Arrays.stream(examples).anyMatch(example -> example < 0);
        chunk++) {
      checkpoint.run();
      pass.visit(
          chunk,
          (prefix, number) -> {
            if (examples[prefix] < 0 && present.test(number)) {
              examples[prefix] = number;
            }
            return examples[prefix] < 0;
          });
    }
    return examples;
  }

  /// The matches from `from` to `to`, and perhaps some earlier ones.
  private RoaringBitmap match(
      SortedPrefixes prefixes, int from, int to, Runnable checkpoint, LongConsumer grown) {
    var numbers = new RoaringBitmap();
    var pass = new Pass(prefixes, from, to);
    for (int chunk = from / CHUNK; chunk * CHUNK < to; chunk++) {
      checkpoint.run();
      long[] bits = new long[CHUNK / Long.SIZE];
      if (pass.matchesAllOf(chunk)) {
        Arrays.fill(bits, -1);
      } else {
        pass.visit(
            chunk,
            (_, number) -> {
              bits[number % CHUNK / Long.SIZE] |= 1L << number;
              return true;
            });
      }
      int count = 0;
      for (long word : bits) {
        count += Long.bitCount(word);
      }
      if (count > 0) {
        // A cardinality of -1 lets the library choose the container that suits it.
        Container matches = new BitmapContainer(bits, -1).repairAfterLazy();
        grown.accept(matches.getSizeInBytes());
        numbers.append((char) chunk, matches);
      }
    }
    return numbers;
  }

  /// One pass over the names from `from` to `to`.
  private final class Pass {
    final int to;
    private final int from;
    private final SortedPrefixes prefixes;
    private final PrefixHashes hashes;

    Pass(SortedPrefixes prefixes, int from, int to) {
      this.prefixes = prefixes;
      this.from = from;
      this.to = to;
      hashes = new PrefixHashes(prefixes);
    }

    /// A provider's names mostly arrive together, so its prefix covers whole chunks.
    boolean matchesAllOf(int chunk) {
      return searches(chunk) && orderOf(chunk, () -> {}).isCoveredBy(prefixes);
    }

    private boolean searches(int chunk) {
      return chunk < to / CHUNK && prefixes.size() <= MAX_SEARCHED_PREFIXES;
    }

    /// Visits a chunk's matches, and perhaps some of them that are outside the pass.
    void visit(int chunk, ChunkOrder.Visitor visitor) {
      if (searches(chunk)) {
        // The caller has a checkpoint for each chunk.
        orderOf(chunk, () -> {}).match(prefixes, visitor);
        return;
      }
      int end = Math.min(to, (chunk + 1) * CHUNK);
      int number = Math.max(from, chunk * CHUNK);
      if (number % STRETCH == 0 && prefixes.size() <= MAX_SEARCHED_PREFIXES / STRETCHES) {
        for (; number + STRETCH <= end; number += STRETCH) {
          stretchFrom(number).match(prefixes, visitor);
        }
      }
      for (; number < end; number++) {
        int prefix = hashes.prefixOf(text.bytes(number));
        if (prefix >= 0) {
          visitor.visit(prefix, number);
        }
      }
    }
  }

  private static int weigh(List<String> prefixes, Matches matches) {
    int keyBytes = prefixes.stream().mapToInt(prefix -> 48 + 2 * prefix.length()).sum();
    int containerBytes = 48 * matches.numbers.getContainerCount();
    return 256 + keyBytes + containerBytes + matches.numbers.getSizeInBytes();
  }
}
