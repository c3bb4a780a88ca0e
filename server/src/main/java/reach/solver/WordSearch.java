package reach.solver;

import static java.util.stream.Collectors.toMap;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reach.api.SearchWords;
import reach.base.Deadline;
import reach.manifest.ManifestReader;
import reach.plan.Names;
import reach.plan.Shards;
import reach.plan.SizeTable;
import reach.plan.WordMatches;
import reach.plan.WorkLimit;
import reach.question.Question;
import reach.question.Reply;
import reach.rpc.Refusals;

/// Finds segments by words. The gateway searches the IDs while the shards search the names. Recent
/// results are kept for as long as no details change, since planners page through them and plan on
/// them.
final class WordSearch {
  private static final long CACHE_BYTES = 32 << 20;

  /// A word has a set of IDs, and one of names both as it arrived and decoded.
  private static final int SETS_PER_WORD = 3;

  /// Searches share one pass over the IDs and names for as long as their words' sets fit in this.
  private static final long PASS_BYTES = 32 << 20;

  /// @param namesOf a snapshot whose names were searched, or 0 for none
  private record Key(long namesOf, boolean normalized, List<String> words) {}

  private final Routes routes;
  private final Names names;
  private final Consumer<Deadline> syncNames;
  private final Cache<Key, WordMatches> recent =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .weigher(WordSearch::weigh)
          .build();

  WordSearch(Routes routes, Names names, Consumer<Deadline> syncNames) {
    this.routes = routes;
    this.names = names;
    this.syncNames = syncNames;
  }

  private static int weigh(Key key, WordMatches matches) {
    int keyBytes = key.words.stream().mapToInt(word -> 48 + 2 * word.length()).sum();
    return 256
        + keyBytes
        + 48 * matches.found().getContainerCount()
        + matches.found().getSizeInBytes();
  }

  /// One query's searches, at one snapshot.
  final class At implements WordMatches.Finder {
    private final long snapshot;
    private final long describedAt;
    private final boolean normalized;
    private final WorkLimit limit;
    private final Deadline deadline;
    private final Map<List<String>, WordMatches> found = new HashMap<>();

    /// @param head a read of the catalog that covers the snapshot
    At(long snapshot, ManifestReader.Head head, WorkLimit limit, Deadline deadline) {
      this.snapshot = snapshot;
      this.limit = limit;
      this.deadline = deadline;
      describedAt = head.describedAt();
      normalized = head.isOfThirdLevel(snapshot);
    }

    /// Whether what it found is also right for a later state of the log.
    boolean holdsAt(ManifestReader.Head later) {
      return found.isEmpty()
          || (later.describedAt() == describedAt
              && later.isOfThirdLevel(later.snapshot()) == normalized);
    }

    @Override
    public Map<List<String>, WordMatches> find(Set<List<String>> searches) {
      long setBytes = Math.max(1, names.size() / Byte.SIZE);
      long passWords = Math.max(SearchWords.MAX_WORDS, PASS_BYTES / (SETS_PER_WORD * setBytes));
      List<List<String>> pass = new ArrayList<>();
      for (List<String> words : searches) {
        if (found.containsKey(words)) {
          continue;
        }
        WordMatches known = recent.getIfPresent(keyOf(words));
        if (known != null) {
          hold(1);
          keep(known.through(names.size(), names));
          continue;
        }
        if (distinctWords(pass).size() + words.size() > passWords) {
          search(pass);
          pass.clear();
        }
        pass.add(words);
      }
      if (!pass.isEmpty()) {
        search(pass);
      }
      return searches.stream().collect(toMap(words -> words, found::get));
    }

    private Key keyOf(List<String> words) {
      return new Key(Math.min(describedAt, snapshot), normalized, words);
    }

    private static List<String> distinctWords(List<List<String>> searches) {
      return searches.stream().flatMap(List::stream).distinct().toList();
    }

    /// Reserves memory for some sets of segments, beside those that were found.
    private void hold(int sets) {
      int count = names.size();
      limit.holdBytes(SizeTable.surveyBytes(count) + (long) sets * count / Byte.SIZE);
    }

    private void keep(WordMatches matches) {
      limit.keepBytes(matches.found().getLongSizeInBytes());
      recent.put(keyOf(matches.words()), matches);
      found.put(matches.words(), matches);
    }

    private void search(List<List<String>> searches) {
      List<String> words = distinctWords(searches);
      hold(SETS_PER_WORD * words.size());
      CompletableFuture<List<Reply>> inNames = CompletableFuture.completedFuture(List.of());
      if (describedAt > 0) {
        // A segment can have a name before its first pair, which is when the sizes would bring it.
        syncNames.accept(deadline);
        Shards shards = routes.gather(snapshot, deadline);
        var question = new Question.NamesWith(words, shards.groups(), normalized);
        inNames =
            CompletableFuture.supplyAsync(
                () -> shards.ask(List.of(question)), Thread::startVirtualThread);
      }
      int count = names.size();
      var inIds =
          WordMatches.inIds(
              words, normalized, names, 0, count, () -> deadline.check("the search by words"));
      var holders = WordMatches.inEither(count, inIds, Refusals.await(inNames));
      for (List<String> each : searches) {
        keep(WordMatches.of(each, normalized, count, word -> holders.get(words.indexOf(word))));
      }
    }
  }
}
