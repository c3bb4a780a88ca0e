package reach.store.run;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import reach.store.file.Disk;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.record.BlockFormat;
import reach.store.record.BloomFilter;
import reach.store.record.Longs;
import reach.store.record.RecordSource;
import reach.store.record.Records;

/// Writes one [Run].
public final class RunWriter {
  private static final int BUFFER_BYTES = 32 * RunFormat.PAGE;

  /// A large file is synced as it grows, or its dirty pages would hold up every other sync.
  private static final int SYNC_PAGES = 8192;

  private final StoreFile file;
  private final long mask;
  private final @Nullable BloomFilter filter;
  private final RunFormat.PageBuilder page;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private final Longs firsts = new Longs();
  private int buffered;
  private long records;
  private long removals;
  private long last;

  /// @param mask has every bit that any record has, apart from removals that the caller refuses
  /// @param filter is filled, and given to the run
  public RunWriter(StoreFile file, long mask, @Nullable BloomFilter filter) {
    this.file = file;
    this.mask = mask;
    this.filter = filter;
    page = new RunFormat.PageBuilder(file, mask);
  }

  /// Writes and syncs the source's records below `limit`, of which there must be one.
  public void write(Disk disk, RecordSource source, long limit, BooleanSupplier cancelled)
      throws IOException {
    try (Disk.Output out = disk.open(file.path(), 0)) {
      while (source.has(BlockFormat.RECORDS) && source.records[source.at] < limit) {
        if (cancelled.getAsBoolean()) {
          throw new InterruptedIOException("the store was closed during a write");
        }
        take(source, Records.search(source.records, source.at, source.end, limit), out);
      }
      endPage(out);
      out.write(buffer, buffered);
      byte[] footer =
          Frames.frame(
              file, (long) firsts.size * RunFormat.PAGE, RunFormat.footer(firsts.toArray()));
      out.write(footer, footer.length);
      out.sync();
    }
  }

  /// Takes at least one block, and leaves any remainder that might become a whole one.
  private void take(RecordSource source, int end, Disk.Output out) throws IOException {
    int start = source.at;
    do {
      if (page.isFull()) {
        endPage(out);
      }
      if (page.isEmpty()) {
        firsts.add(source.records[source.at]);
      }
      source.at += page.addBlock(source, end);
    } while (end - source.at >= BlockFormat.RECORDS);
    if (filter != null) {
      filter.addAscending(source.records, start, source.at);
    }
    removals += source.removalsIn(start, source.at);
    records += source.at - start;
    last = source.records[source.at - 1];
  }

  private void endPage(Disk.Output out) throws IOException {
    page.finish(firsts.size - 1, buffer, buffered);
    buffered += RunFormat.PAGE;
    if (buffered == BUFFER_BYTES) {
      out.write(buffer, buffered);
      buffered = 0;
    }
    if (firsts.size % SYNC_PAGES == 0) {
      out.sync();
    }
  }

  /// The [removals][RecordSource#removalsIn] among the records written.
  public long removals() {
    return removals;
  }

  /// Opens what was written.
  public Run open(long cleanThrough) throws IOException {
    Run run =
        Run.open(
            file,
            new Run.Summary(
                file.length(), firsts.size, records, removals, mask, last, cleanThrough));
    run.setFilter(filter);
    return run;
  }
}
