package reach.store.engine;

import java.io.IOException;
import java.util.Collections;
import java.util.Set;
import reach.store.engine.apply.Applier;
import reach.store.engine.state.Index;
import reach.store.engine.state.Memory;
import reach.store.engine.state.Totals;
import reach.store.engine.state.Views;
import reach.store.engine.write.Committer;
import reach.store.table.HouseholdTable;

/// Frees the numbers of households that have no pair, so that new ones take their room.
///
/// A pass *marks* those with no pair. Applying unmarks any that it meets. The pass then waits for
/// the loads that were open, whose staged pairs may name the marked, and until no change from
/// before is kept or being read. Those that are still marked then have no pair at any snapshot that
/// can be read. Runs may still name them, but only in records that cancel, which do no harm to
/// whoever gets the number next.
///
/// A restart ends a pass. For one thread at a time.
final class Forgetter {
  /// What [#awaited] gives while no pass waits for changes to expire.
  static final long NOTHING = Long.MAX_VALUE;

  /// A pass saves the tables twice, so it is made for no less than one household in this many.
  private static final int LEAST_SHARE = 64;

  private final Views views;
  private final HouseholdTable households;
  private final Applier applier;
  private final Committer committer;

  /// Those that were open when the pass began. Empty between passes, and once all have ended.
  private Set<Long> loads = Set.of();

  private long markedAt = NOTHING;
  private volatile long mayForgetThrough = Long.MAX_VALUE;

  Forgetter(Views views, HouseholdTable households, Applier applier, Committer committer) {
    this.views = views;
    this.households = households;
    this.applier = applier;
    this.committer = committer;
  }

  void limitTo(long snapshot) {
    mayForgetThrough = snapshot;
  }

  /// The snapshot through which the changes must be trimmed for the pass to end.
  long awaited() {
    return markedAt <= mayForgetThrough ? markedAt : NOTHING;
  }

  /// Takes a pass one step further if it can. Says whether it ended, and the tables await a flush.
  boolean step() throws IOException {
    if (!loads.isEmpty()) {
      if (Collections.disjoint(loads, views.memory().loads())) {
        boolean _ = applier.between(this::markAgain);
      }
      return false;
    }
    if (markedAt == NOTHING) {
      Totals totals = views.memory().totals();
      long idle = households.count() - totals.population() - totals.erased();
      if (idle > 0 && idle * LEAST_SHARE >= households.count()) {
        boolean _ = applier.between(this::mark);
      }
    }
    Index index = views.index();
    return awaited() <= index.beforeLogs()
        && views.oldestRead(index.trimmed()) == index.trimmed()
        && applier.between(this::sweep);
  }

  private void mark(Memory memory) {
    households.markIdle();
    loads = memory.loads();
    markedAt = loads.isEmpty() ? memory.snapshot() : NOTHING;
  }

  private void markAgain(Memory memory) {
    loads = Set.of();
    markedAt = households.unmarkBusy() > 0 ? memory.snapshot() : NOTHING;
  }

  /// No log entry tells of this. So no tables are being saved meanwhile, and the flush that makes
  /// any later change durable saves them.
  private void sweep(Memory memory) throws IOException {
    markedAt = NOTHING;
    boolean _ =
        committer.exclusively(
            _ -> {
              households.freeMarked();
              views.publish(memory.withTablesChanged());
              return true;
            });
  }
}
