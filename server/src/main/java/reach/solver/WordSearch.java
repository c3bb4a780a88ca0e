package reach.solver;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  /// @param namesOf a snapshot whose names were searched, or 0 for none
  private record Key(long namesOf, List<String> words) {}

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
    private final WorkLimit limit;
    private final Deadline deadline;
    private boolean used;

    /// @param head a read of the catalog that covers the snapshot
    At(long snapshot, ManifestReader.Head head, WorkLimit limit, Deadline deadline) {
      this.snapshot = snapshot;
      this.limit = limit;
      this.deadline = deadline;
      describedAt = head.describedAt();
    }

    /// Whether what it found is also right for a later state of the log.
    boolean holdsAt(ManifestReader.Head later) {
      return !used || later.describedAt() == describedAt;
    }

    @Override
    public WordMatches find(List<String> words) {
      used = true;
      long setBytes = (long) SETS_PER_WORD * words.size() * names.size() / Byte.SIZE;
      limit.holdBytes(SizeTable.surveyBytes(names.size()) + setBytes);
      var key = new Key(Math.min(describedAt, snapshot), words);
      WordMatches known = recent.getIfPresent(key);
      WordMatches matches = known == null ? search(words) : known.through(names.size(), names);
      recent.put(key, matches);
      return matches;
    }

    private WordMatches search(List<String> words) {
      CompletableFuture<List<Reply>> inNames = CompletableFuture.completedFuture(List.of());
      if (describedAt > 0) {
        // A segment can have a name before its first pair, which is when the sizes would bring it.
        syncNames.accept(deadline);
        Shards shards = routes.gather(snapshot, deadline);
        var question = new Question.NamesWith(words, shards.groups());
        inNames =
            CompletableFuture.supplyAsync(
                () -> shards.ask(List.of(question)), Thread::startVirtualThread);
      }
      int count = names.size();
      var inIds =
          WordMatches.inIds(words, names, 0, count, () -> deadline.check("the search by words"));
      return WordMatches.of(words, count, inIds, Refusals.await(inNames));
    }
  }
}
