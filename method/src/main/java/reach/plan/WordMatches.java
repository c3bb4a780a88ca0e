package reach.plan;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Reply;
import reach.question.WordSieve;

/// The segments that have each of some words in their ID or in their name.
///
/// @param normalized whether Unicode's forms are alike, as in [WordSieve]
/// @param looked how many segments were searched. No later one has a name at the snapshot, so its
///   ID alone decides.
/// @param found the matches among them, which must not be changed
public record WordMatches(List<String> words, boolean normalized, int looked, RoaringBitmap found) {
  /// The IDs that one thread searches at a time.
  private static final int PIECE = 1 << 16;

  /// Searches one snapshot.
  @FunctionalInterface
  public interface Finder {
    /// Makes several searches at once, which takes less than making each alone.
    ///
    /// @param searches each has at least one word
    Map<List<String>, WordMatches> find(Set<List<String>> searches);

    /// For a snapshot that has no details.
    static Finder inIdsOf(Names names) {
      return searches ->
          searches.stream()
              .map(words -> new WordMatches(words, /* normalized= */ true, 0, new RoaringBitmap()))
              .collect(toMap(WordMatches::words, none -> none.through(names.size(), names)));
    }
  }

  /// @param inIds as [#inIds] gives for the first `looked` segments
  /// @param inNames each group's reply to [Question.NamesWith] for the same words, in order, or
  ///   none if no segment has a name
  /// @return for each word, the segments that have it in either
  public static List<RoaringBitmap> inEither(
      int looked, List<RoaringBitmap> inIds, List<Reply> inNames) {
    return IntStream.range(0, inIds.size())
        .mapToObj(word -> RoaringBitmap.or(inIds.get(word), inNames(word, inNames, looked)))
        .toList();
  }

  /// @param holders the segments that have a word
  public static WordMatches of(
      List<String> words, boolean normalized, int looked, Function<String, RoaringBitmap> holders) {
    RoaringBitmap found = RoaringBitmap.bitmapOfRange(0, looked);
    words.forEach(word -> found.and(holders.apply(word)));
    return new WordMatches(words, normalized, looked, found);
  }

  private static RoaringBitmap inNames(int word, List<Reply> replies, int segments) {
    int groups = replies.size();
    long[] bits = new long[groups == 0 ? 0 : Math.ceilDiv(segments, Long.SIZE)];
    int[] places = new int[256];
    for (int group = 0; group < groups; group++) {
      for (var each = replies.get(group).matches().get(word).getBatchIterator(); each.hasNext(); ) {
        for (int i = 0, count = each.nextBatch(places); i < count; i++) {
          int segment = places[i] * groups + group;
          bits[segment / Long.SIZE] |= 1L << segment;
        }
      }
    }
    return BitSetUtil.bitmapOf(bits);
  }

  /// For each word, the segments from `from` up to `to` whose IDs hold it. Many are searched on
  /// several threads.
  ///
  /// @param checkpoint may throw to end the search, on any thread
  public static List<RoaringBitmap> inIds(
      List<String> words, boolean normalized, Names names, int from, int to, Runnable checkpoint) {
    List<List<RoaringBitmap>> pieces =
        IntStream.range(0, Math.ceilDiv(to - from, PIECE))
            .parallel()
            .mapToObj(
                piece -> {
                  checkpoint.run();
                  int first = from + piece * PIECE;
                  return sift(
                      new WordSieve(words, normalized), names, first, Math.min(to, first + PIECE));
                })
            .toList();
    return IntStream.range(0, words.size())
        .mapToObj(word -> RoaringBitmap.or(pieces.stream().map(each -> each.get(word)).iterator()))
        .toList();
  }

  private static List<RoaringBitmap> sift(WordSieve sieve, Names names, int from, int to) {
    for (int segment = from; segment < to; segment++) {
      byte[] id = names.bytes(segment);
      sieve.offer(segment, id, 0, id.length);
    }
    return sieve.finish();
  }

  /// With at least the first `count` segments searched.
  public WordMatches through(int count, Names names) {
    if (count <= looked) {
      return this;
    }
    List<RoaringBitmap> inIds = inIds(words, normalized, names, looked, count, () -> {});
    WordMatches later = of(words, normalized, count, word -> inIds.get(words.indexOf(word)));
    return new WordMatches(words, normalized, count, RoaringBitmap.or(found, later.found));
  }
}
