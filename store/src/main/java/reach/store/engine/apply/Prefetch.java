package reach.store.engine.apply;

import static reach.store.SnapshotReader.ABSENT;

import java.util.List;
import reach.change.Change;
import reach.sketch.Households;
import reach.store.engine.state.View;
import reach.store.record.Longs;
import reach.store.record.Probe;
import reach.store.record.Records;
import reach.store.run.DirectSearch;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// Starts the disk reads of several snapshots before the first is applied. A disk serves many reads
/// at once in little more time than one, so a replica that has fallen behind on small snapshots
/// catches up faster. Only speed depends on it.
final class Prefetch {
  private Prefetch() {}

  static void lookUpsOf(List<List<Change>> snapshots, View view, Tables tables, Workspace work) {
    var probe = new Probe();
    for (List<Change> changes : snapshots) {
      for (Change change : changes) {
        if (change instanceof Change.Pairs pairs
            && pairs.load() == Change.Pairs.LIVE
            && !DirectSearch.suits(pairs.entries().length)) {
          addScattered(pairs, tables, probe.keys);
        }
      }
    }
    work.sorter().sortDistinct(probe.keys);
    probe.start();
    view.index().tree(TreeName.LISTS).prefetch(probe);
  }

  /// Adds the keys that [NetChanges] is likely to look up in the lists.
  private static void addScattered(Change.Pairs pairs, Tables tables, Longs keys) {
    Households households = pairs.households();
    int[] starts = pairs.starts();
    for (int i = 0; i < households.size(); i++) {
      int number = tables.households().find(households.positions()[i], households.placements()[i]);
      if (number != ABSENT && starts[i + 1] - starts[i] < NetChanges.ROW_CHANGES) {
        for (int entry = starts[i]; entry < starts[i + 1]; entry++) {
          keys.add(Records.of(pairs.segment(entry), number) | Records.REMOVAL);
        }
      }
    }
  }
}
