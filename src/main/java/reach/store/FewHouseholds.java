package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import reach.sketch.HouseholdOrder;

/// Finds a few households in every run by their fingerprints, which is cheaper than testing every
/// household in the range.
final class FewHouseholds {
  /// A look-up costs as much as testing this many households.
  static final int LOOK_UP_COST = 250;

  private FewHouseholds() {}

  /// Tells each run which of its ordinals are these households.
  ///
  /// @param ordinals for each run, the households that were first seen there
  static void select(List<RunScan> runs, List<IntArrayList> ordinals, int count) {
    long[] positions = new long[count];
    int[] placements = new int[count];
    int[] seenIn = new int[count];
    int next = 0;
    for (int run = 0; run < runs.size(); run++) {
      RowReader rows = runs.get(run).rows;
      for (int ordinal : ordinals.get(run)) {
        rows.moveTo(ordinal);
        positions[next] = rows.position();
        placements[next] = rows.placement();
        seenIn[next++] = run;
      }
    }
    int[] order = HouseholdOrder.of(positions, placements, count);
    for (int run = 0; run < runs.size(); run++) {
      RowReader rows = runs.get(run).rows;
      IntArrayList selected = ordinals.get(run);
      for (int i : order) {
        if (seenIn[i] != run && rows.find(positions[i], placements[i])) {
          selected.add(rows.ordinal());
        }
      }
      selected.unstableSort(null);
      runs.get(run).restrictTo(selected);
    }
  }
}
