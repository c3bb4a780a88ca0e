package reach.store.engine.read;

import java.io.IOException;
import java.util.Arrays;
import reach.store.days.DayLookup;
import reach.store.days.DayRecords;
import reach.store.days.DaySink;
import reach.store.days.KeyRanges;
import reach.store.engine.state.DayLayers;
import reach.store.engine.state.Limits;
import reach.store.engine.state.View;
import reach.store.record.Records;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// Reads lists together with their pairs' days, at any snapshot that a view can give.
public final class DatedLists {
  private final LayeredView lists;
  private final DayLayers layers;
  private final int batchPairs;

  public DatedLists(View view, History history, Tables tables, long snapshot, Limits limits)
      throws IOException {
    lists = new LayeredView(view, history, tables, snapshot);
    layers = DayLayers.at(snapshot, view.index(), view.memory().memtables());
    batchPairs = limits.batchPairs();
  }

  /// @param segments ascending
  public void read(int[] segments, MinorRange households, DaySink sink) {
    LastingCounts sizes = lists.counts(TreeName.LISTS);
    new DayBatches(
            segment -> (int) (households.share() * sizes.of(segment)), () -> layers, batchPairs)
        .forEach(
            Arrays.stream(segments).filter(segment -> sizes.of(segment) > 0).toArray(),
            households.first(),
            Math.min(households.last(), KeyRanges.LAST_HOUSEHOLD),
            (ranges, records) -> read(ranges, new DayLookup(records), sink));
  }

  private void read(KeyRanges ranges, DayLookup days, DaySink sink) {
    lists.read(
        TreeName.LISTS,
        ranges.segments(),
        new MinorRange(ranges.firstHousehold(), ranges.lastHousehold()),
        pairs -> {
          for (int i = 0; i < pairs.size; i++) {
            long pair = pairs.values[i];
            int day = days.dayOf(DayRecords.keyOf(pair));
            sink.accept(Records.major(pair), Records.minor(pair), day, days.exposedDay());
          }
        });
  }
}
