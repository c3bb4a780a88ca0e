package reach.store.engine;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import reach.store.engine.apply.Applier;
import reach.store.engine.state.DayLayers;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.state.Views;
import reach.store.engine.write.Committer;
import reach.store.engine.write.ExpiredErasures;
import reach.store.engine.write.Flusher;
import reach.store.engine.write.GenerationCutter;
import reach.store.engine.write.Headroom;
import reach.store.engine.write.MergePlanner;
import reach.store.engine.write.NewFiles;
import reach.store.engine.write.PurgeBudget;
import reach.store.log.LogFile;
import reach.store.run.Run;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Deletes the changes that are past the horizon, once the runs and the saved tables have them.
/// Whole generations go, unless a purge or the [Forgetter] waits for a part of one.
final class Trimmer {
  /// Saving the tables is worth it to drop a log of at least one part in this many of their size.
  private static final int TABLES_TO_LOG = 2;

  /// About what a run takes for a record, to charge the saved tables to the purge budget.
  private static final int RECORD_BYTES = 2;

  /// A node's stores share one disk. When that is nearly full, it has room for one's tables at a
  /// time.
  private static final ReentrantLock SCARCE_ROOM = new ReentrantLock();

  private record FirstErasure(LogFile log, long snapshot) {}

  private final Folder folder;
  private final Views views;
  private final Applier applier;
  private final Flusher flusher;
  private final Committer committer;
  private final PurgeBudget budget;
  private final ExpiredErasures erasures;
  private final Forgetter forgetter;

  /// Only its holder deletes a log, and so can read any.
  private final ReentrantLock turn = new ReentrantLock();

  private @Nullable FirstErasure known;

  Trimmer(Applier applier, Flusher flusher, MergePlanner planner, Forgetter forgetter) {
    folder = flusher.folder();
    views = flusher.views();
    committer = flusher.committer();
    this.applier = applier;
    this.flusher = flusher;
    budget = planner.budget();
    erasures = planner.erasures();
    this.forgetter = forgetter;
  }

  /// Says whether it did anything.
  boolean trim(long horizon) throws IOException {
    if (!turn.tryLock()) {
      return false;
    }
    try {
      if (!Headroom.isNearlyFull(folder, views.index())) {
        return trimInTurn(horizon);
      }
      SCARCE_ROOM.lock();
      try {
        return trimInTurn(horizon);
      } finally {
        SCARCE_ROOM.unlock();
      }
    } finally {
      turn.unlock();
    }
  }

  private boolean trimInTurn(long horizon) throws IOException {
    if (forgetter.step()) {
      flusher.flushToFreeRoom();
      return true;
    }
    Index index = views.index();
    if (index.trees().keySet().stream().anyMatch(TreeName::holdsDays)) {
      erasures.update(index);
    }
    long expired = Math.max(views.oldestRead(horizon), index.totals().imported());
    if (index.trimmedTo(expired).history().size() < index.history().size()) {
      try (var none = new NewFiles(folder, views::isClosed)) {
        return commit(now -> now.trimmedTo(expired), none);
      }
    }
    long through = Math.min(expired, index.totals().snapshot());
    if (isWorthCutting(index, through)) {
      try (var created = new NewFiles(folder, views::isClosed)) {
        Flushed rest = GenerationCutter.after(through, index.history().getFirst(), folder, created);
        // A reader of the rest needs the days that go with the log's start.
        Generation whole = index.history().getFirst().generation();
        List<Run> days =
            index.trees().containsKey(TreeName.recentDays(whole.last()))
                ? created.writeDays(List.of(DayLayers.loggedIn(whole, through)), whole.first() - 1)
                : List.of();
        return commit(
            now -> {
              Index cut = now.trimmedTo(through, rest);
              return days.isEmpty()
                  ? cut
                  : cut.with(TreeName.recentDays(through), Tree.EMPTY.with(days));
            },
            created);
      }
    }
    if (!isWorthEnding(index, expired)) {
      return false;
    }
    applier.endGeneration();
    flusher.flushToFreeRoom();
    return true;
  }

  private boolean commit(UnaryOperator<Index> change, NewFiles created) throws IOException {
    return committer.exclusively(
        view -> {
          committer.commit(change.apply(view.index()), created);
          return true;
        });
  }

  /// Whether the oldest generation has expired in part, and something waits for that part to go.
  private boolean isWorthCutting(Index index, long expired) throws IOException {
    if (index.history().isEmpty()) {
      return false;
    }
    Flushed oldest = index.history().getFirst();
    if (oldest.first() > expired || oldest.generation().number() > index.tablesGeneration()) {
      return false;
    }
    return holdsBackForgetting(oldest.generation(), expired)
        || (MergePlanner.logsHoldBackPurge(index)
            && firstErasureIn(oldest.generation().log()) <= expired
            && budget.spend(2 * oldest.records(), MergePlanner.storedIn(index)));
  }

  private boolean holdsBackForgetting(Generation generation, long expired) {
    long awaited = forgetter.awaited();
    return generation.first() <= awaited && awaited <= expired && awaited != Forgetter.NOTHING;
  }

  private long firstErasureIn(LogFile log) throws IOException {
    FirstErasure first = known;
    if (first == null || first.log != log) {
      first = new FirstErasure(log, GenerationCutter.firstErasureIn(log));
      known = first;
    }
    return first.snapshot;
  }

  /// A store that changes slowly would otherwise keep old changes until its memtable fills.
  private boolean isWorthEnding(Index index, long expired) {
    long bytes = 0;
    boolean any = false;
    for (Generation generation : index.afterTables()) {
      if (holdsBackForgetting(generation, expired)) {
        return true;
      }
      any |= generation.first() <= expired;
      bytes +=
          generation.last() <= expired
              ? generation.logBytes()
              : generation.log().offsetBefore(expired + 1);
    }
    if (!any) {
      return false;
    }
    if (TABLES_TO_LOG * bytes > index.tablesBytes() || Headroom.isNearlyFull(folder, index)) {
      return true;
    }
    long records = (index.tablesBytes() + bytes) / RECORD_BYTES;
    return MergePlanner.logsHoldBackPurge(index)
        && budget.spend(records, MergePlanner.storedIn(index));
  }
}
