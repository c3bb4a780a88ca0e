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
/// A pass *flags* those with no pair. Applying unflags any that it meets. The pass then waits for
/// the loads that were open, whose staged pairs may name the flagged, and until no change from
/// before is kept or being read. Those that are still flagged then have no pair at any snapshot
/// that can be read. Runs may still name them, but only in records that cancel, which do no harm to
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

  private long flaggedAt = NOTHING;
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
    return flaggedAt <= mayForgetThrough ? flaggedAt : NOTHING;
  }

  /// Takes a pass one step further if it can. Says whether it ended, and the tables await a flush.
  boolean step() throws IOException {
    if (!loads.isEmpty()) {
      if (Collections.disjoint(loads, views.memory().loads())) {
        boolean _ = applier.between(this::flagAgain);
      }
      return false;
    }
    if (flaggedAt == NOTHING) {
      Totals totals = views.memory().totals();
      long idle = households.count() - totals.population() - totals.erased();
      if (idle > 0 && idle * LEAST_SHARE >= households.count()) {
        boolean _ = applier.between(this::flag);
      }
    }
    Index index = views.index();
    return awaited() <= index.beforeLogs()
        && views.oldestRead(index.trimmed()) == index.trimmed()
        && applier.between(this::sweep);
  }

  private void flag(Memory memory) {
    households.flagIdle();
    loads = memory.loads();
    flaggedAt = loads.isEmpty() ? memory.snapshot() : NOTHING;
  }

  private void flagAgain(Memory memory) {
    loads = Set.of();
    flaggedAt = households.unflagBusy() > 0 ? memory.snapshot() : NOTHING;
  }

  /// No log entry tells of this. So no tables are being saved meanwhile, and the flush that makes
  /// any later change durable saves them.
  private void sweep(Memory memory) throws IOException {
    flaggedAt = NOTHING;
    boolean _ =
        committer.exclusively(
            _ -> {
              households.freeFlagged();
              views.publish(memory.withTablesChanged());
              return true;
            });
  }
}
