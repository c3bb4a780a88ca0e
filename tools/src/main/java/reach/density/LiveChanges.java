package reach.density;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import reach.bench.report.Spread;
import reach.store.Store;

/// Applies a group's share of the changes on schedule, and reports on each minute.
///
/// A batch's *lag* runs from when it was due until it can be read. A store that falls behind gets
/// the batches that are due together, as a replica would.
final class LiveChanges {
  static final int BATCHES_A_SECOND = 10;

  private static final Duration PERIOD = Duration.ofSeconds(1).dividedBy(BATCHES_A_SECOND);
  private static final int REPORT_BATCHES = 600;
  private static final int MOST_AT_ONCE = 100;
  private static final double BLOCK_BYTES = 4096;

  /// Running totals.
  ///
  /// @param bytesRead by the applying thread alone, so that queries and merges are left out
  private record Totals(
      int batches, long rows, long applyNanos, long upkeepNanos, long bytesRead, long written) {}

  private final Store store;
  private final Batches batches;
  private final PrintWriter out;
  private final List<Long> lagNanos = new ArrayList<>();
  private long rows;
  private long applyNanos;

  LiveChanges(Store store, Batches batches, PrintWriter out) {
    this.store = store;
    this.batches = batches;
    this.out = out;
  }

  void run(Duration length) throws IOException, InterruptedException {
    int count = (int) length.dividedBy(PERIOD);
    // Pins last an hour by default, so none of these snapshots expires.
    long horizon = store.applied();
    try (var upkeep = new Upkeep(store, () -> horizon)) {
      long start = System.nanoTime();
      Totals first = totals(upkeep);
      for (Totals last = first; lagNanos.size() < count; ) {
        Thread.sleep(Duration.ofNanos(dueAt(start, lagNanos.size()) - System.nanoTime()));
        upkeep.awaitRoom();
        applyDue(start, count);
        if (lagNanos.size() / REPORT_BATCHES > last.batches / REPORT_BATCHES) {
          Totals now = totals(upkeep);
          report("minute " + lagNanos.size() / REPORT_BATCHES, last, now);
          last = now;
        }
      }
      report("in all", first, totals(upkeep));
    }
  }

  private static long dueAt(long start, int batch) {
    return start + batch * PERIOD.toNanos();
  }

  private void applyDue(long start, int count) {
    int first = lagNanos.size();
    long due = (System.nanoTime() - start) / PERIOD.toNanos() + 1;
    int end = Math.clamp(due, first + 1, Math.min(count, first + MOST_AT_ONCE));
    List<byte[]> slices = new ArrayList<>();
    for (int i = first; i < end; i++) {
      var slice = batches.live((int) (store.applied() - batches.loadCount()) + slices.size());
      slices.add(slice.bytes());
      rows += slice.rows();
    }
    long before = Meter.cpuNanos();
    store.apply(slices);
    applyNanos += Meter.cpuNanos() - before;
    for (int i = first; i < end; i++) {
      lagNanos.add(System.nanoTime() - dueAt(start, i));
    }
  }

  private Totals totals(Upkeep upkeep) {
    return new Totals(
        lagNanos.size(),
        rows,
        applyNanos,
        upkeep.cpuNanos(),
        Meter.bytesReadByThread(),
        Meter.bytesWritten());
  }

  private void report(String title, Totals from, Totals to) {
    var lag = new Spread(lagNanos.subList(from.batches, to.batches), nanos -> nanos / 1e6);
    double changes = (double) (to.rows - from.rows);
    out.printf(
        "%s: %,.0f changes; lag median %.0f, p99 %.0f, most %.0f ms; a change: %.0f ns to apply,"
            + " %.0f to flush and merge, %.2f blocks read, %.1f bytes written; disk %,d MB%n",
        title,
        changes,
        lag.median(),
        lag.p99(),
        lag.max(),
        (to.applyNanos - from.applyNanos) / changes,
        (to.upkeepNanos - from.upkeepNanos) / changes,
        (to.bytesRead - from.bytesRead) / BLOCK_BYTES / changes,
        (to.written - from.written) / changes,
        store.diskBytes() / 1_000_000);
    out.flush();
  }
}
