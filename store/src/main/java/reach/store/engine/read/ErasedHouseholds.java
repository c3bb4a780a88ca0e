package reach.store.engine.read;

import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.store.HouseholdNumbers;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Memtable;
import reach.store.engine.state.Totals;
import reach.store.engine.state.View;
import reach.store.log.LogEntry;
import reach.store.log.LogFormat;
import reach.store.table.HouseholdTable;

/// Finds who was erased as of a snapshot. The table lists them in the order of their erasure, and
/// the change log tells how many came later.
public final class ErasedHouseholds {
  private final LogFormat format = new LogFormat();
  private int later;

  private ErasedHouseholds() {}

  /// @param snapshot one that the view can read
  public static IntStream at(long snapshot, View view, HouseholdTable table) throws IOException {
    Totals totals = view.memory().totals();
    int later = 0;
    var generations =
        Stream.concat(
            view.index().history().stream().map(Flushed::generation),
            view.memory().memtables().stream().map(Memtable::generation));
    for (Generation generation : generations.toList()) {
      if (snapshot < Math.min(generation.last(), totals.lastErasure())) {
        later += in(generation, snapshot);
      }
    }
    return table
        .firstErased(totals.erased() - later)
        .filter(number -> table.keeps(HouseholdNumbers.bucket(number)));
  }

  /// How many a generation erased after a snapshot.
  public static int in(Generation generation, long after) throws IOException {
    var erased = new ErasedHouseholds();
    generation.log().read(after, (at, frame) -> at <= generation.last() && erased.count(frame));
    return erased.later;
  }

  private boolean count(byte[] frame) {
    for (LogEntry entry : format.read(frame)) {
      later += entry instanceof LogEntry.Erased(int[] households) ? households.length : 0;
    }
    return true;
  }
}
