package reach.store.run;

import java.lang.foreign.MemorySegment;
import reach.store.record.BlockFormat;
import reach.store.record.Longs;
import reach.store.record.Probe;
import reach.store.record.Records;

/// Looks up pairs and reads ranges in any [Run], many at once. It decodes a block once for all the
/// keys or ranges that lie in it.
public final class RunReader {
  private static final int STAGE = 128;

  private final RunFormat.PageReader page = new RunFormat.PageReader();
  private final long[] decoded = new long[BlockFormat.RECORDS];
  private final RunFormat.Prefetcher prefetcher = new RunFormat.Prefetcher(STAGE);

  /// Starts the disk reads that a [#search] would wait for.
  public static void prefetch(Run run, Probe probe) {
    probe.locate(run.firsts);
    askDisk(run, probe, 1);
  }

  /// Offers the probe the run's record for each selected key.
  public void search(Run run, Probe probe) {
    probe.locate(run.firsts);
    for (int next = 0; next < probe.count(); ) {
      int end = Math.min(probe.count(), next + STAGE);
      prefetcher.fetch(run, probe, next, end);
      while (next < end) {
        page.open(run, probe.place(next));
        next = searchBlock(run, probe, next);
      }
    }
  }

  /// As [#search] for selected keys that all fall in one page, whose bytes are given.
  void searchPage(Run run, int number, MemorySegment bytes, Probe probe) {
    page.open(run, number, bytes);
    for (int next = 0; next < probe.count(); ) {
      next = searchBlock(run, probe, next);
    }
  }

  /// Settles every key that falls in the same block as the one at `first`, and returns the next.
  private int searchBlock(Run run, Probe probe, int first) {
    int block = page.blockOf(probe.key(first));
    long limit = page.limitOf(run, block);
    int end = first + 1;
    while (end < probe.count() && probe.key(end) < limit) {
      end++;
    }
    if (end == first + 1) {
      probe.offer(first, page.find(run, block, probe.key(first) - Records.REMOVAL));
      return end;
    }
    int length = page.decode(run, block, probe.key(end - 1) - Records.REMOVAL, decoded, 0);
    for (int next = first, at = 0; next < end; next++) {
      at = Records.search(decoded, at, length - 1, probe.key(next) - Records.REMOVAL);
      probe.offer(next, decoded[at]);
    }
    return end;
  }

  /// Appends the run's records from each selected key up to `span` further. It stops early once
  /// `out` has more than `most`.
  public void read(Run run, Probe starts, long span, Longs out, int most) {
    starts.locate(run.firsts);
    askDisk(run, starts, span);
    int warmed = 0;
    long from = 0;
    for (int next = 0; next < starts.count() && out.size <= most; ) {
      if (next >= warmed) {
        warmed = Math.min(starts.count(), next + STAGE);
        prefetcher.fetch(run, starts, next, warmed);
      }
      if (from <= starts.key(next)) {
        from = starts.key(next);
        page.open(run, starts.place(next));
      } else if (from > page.firstOf(page.blocks() - 1)) {
        page.open(run, page.page() + 1);
      }
      int block = page.blockOf(from);
      from = page.limitOf(run, block);
      next = readBlock(run, block, from, starts, next, span, out);
      if (from == Records.END) {
        return;
      }
    }
  }

  /// Appends what a block has of the ranges from `first` on, and returns the first range that goes
  /// on past it.
  private int readBlock(
      Run run, int block, long limit, Probe starts, int first, long span, Longs out) {
    out.reserve(BlockFormat.RECORDS);
    if (starts.key(first) <= page.firstOf(block) && limit < starts.key(first) + span) {
      out.size = page.decode(run, block, Records.END, out.values, out.size);
      return first;
    }
    int end = first + 1;
    while (end < starts.count() && starts.key(end) < limit) {
      end++;
    }
    long until = starts.key(end - 1) + span;
    if (end == first + 1) {
      out.size = page.decodeRange(run, block, starts.key(first), until, out.values, out.size);
      return limit < until ? first : end;
    }
    int length = page.decodeRange(run, block, starts.key(first), until, decoded, 0);
    for (int next = first, at = 0; next < end; next++) {
      at = Records.gallop(decoded, at, length, starts.key(next));
      for (long to = starts.key(next) + span; at < length && decoded[at] < to; at++) {
        out.values[out.size++] = decoded[at];
      }
    }
    return limit < until ? end - 1 : end;
  }

  /// Starts all the disk reads together, in a store that outgrows the page cache.
  private static void askDisk(Run run, Probe probe, long span) {
    if (!run.needsAdvice() || run.warmInsteadOf(probe.count())) {
      return;
    }
    int from = 0;
    int to = 0;
    for (int i = 0; i < probe.count(); i++) {
      if (probe.place(i) > to) {
        run.startReading(from, to);
        from = probe.place(i);
      }
      to = Records.gallop(run.firsts, probe.place(i) + 1, run.firsts.length, probe.key(i) + span);
    }
    run.startReading(from, to);
  }
}
