package reach.archive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Sharding;

/// Gathers pairs of any days into changes of a bounded size. Not thread-safe.
final class DatedExport {
  private final Sharding sharding;
  private final int mostPairs;
  private final Consumer<byte[][]> changes;
  private final SortedMap<Integer, PairBatch> byDay = new TreeMap<>();
  private int pairs;

  /// @param changes takes one change at a time, as a slice for each group
  DatedExport(Sharding sharding, int mostPairs, Consumer<byte[][]> changes) {
    this.sharding = sharding;
    this.mostPairs = mostPairs;
    this.changes = changes;
  }

  void add(Household household, int segment, int day) {
    byDay.computeIfAbsent(day, _ -> new PairBatch()).add(household, segment);
    if (++pairs == mostPairs) {
      flush();
    }
  }

  void flush() {
    if (pairs == 0) {
      return;
    }
    List<byte[][]> days = new ArrayList<>();
    byDay.forEach((day, batch) -> days.add(batch.slices(sharding, Change.Pairs.LIVE, day)));
    byDay.clear();
    pairs = 0;
    byte[][] slices = new byte[sharding.groups()][];
    Arrays.setAll(slices, group -> SliceFormat.join(days.stream().map(day -> day[group]).toList()));
    changes.accept(slices);
  }
}
