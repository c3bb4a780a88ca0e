package reach.store.details;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.DetailColumn;
import reach.store.file.Disk;
import reach.store.file.Reservation;
import reach.store.file.StoreFile;

/// An open store's details: the files of its index, and the columns that wait for a flush. Safe to
/// share between threads, provided that flushes take turns.
public final class DetailStore {
  /// A flush takes in each newest file that is at most this many times as large as all that is
  /// newer. So the files are few, and a version is rewritten only a few times.
  private static final int SIZE_RATIO = 2;

  private final Supplier<DetailFiles> committed;
  private final List<UnflushedColumn> unflushed = new ArrayList<>();
  private volatile long unflushedBytes;
  private volatile long horizon;

  /// @param committed gives the files of the present index
  public DetailStore(Supplier<DetailFiles> committed) {
    this.committed = committed;
  }

  /// Takes the details among a snapshot's changes, before it can be read. A snapshot that is
  /// applied again replaces what it gave before.
  public void apply(long snapshot, List<Change> changes) {
    for (Change change : changes) {
      if (change instanceof Change.Describe(DetailColumn column)) {
        add(new UnflushedColumn(snapshot, column));
      }
    }
  }

  private synchronized void add(UnflushedColumn next) {
    unflushed.removeIf(
        old ->
            old.snapshot() == next.snapshot() && old.column().detail() == next.column().detail());
    unflushed.add(next);
    unflushedBytes = bytesOf(unflushed);
  }

  /// What waits in the heap.
  public long unflushedBytes() {
    return unflushedBytes;
  }

  /// Lets later flushes drop the versions that only snapshots before this one have.
  public void keepFrom(long snapshot) {
    horizon = snapshot;
  }

  /// Opens a snapshot that has been applied.
  public DetailReader read(long snapshot) throws IOException {
    // The columns come first, since a flush drops them only once its index is committed.
    List<UnflushedColumn> columns = unflushedThrough(snapshot);
    while (true) {
      DetailFiles files = committed.get();
      if (snapshot < files.oldest()) {
        throw new Refusal(
            Reason.SNAPSHOT_EXPIRED, "the details of snapshot " + snapshot + " are no longer kept");
      }
      try {
        return new DetailReader(new OpenFiles(files.files()), after(files, columns), snapshot);
      } catch (Refusal missing) {
        if (committed.get().equals(files)) {
          throw missing;
        }
      }
    }
  }

  private synchronized List<UnflushedColumn> unflushedThrough(long snapshot) {
    return unflushed.stream().filter(column -> column.snapshot() <= snapshot).toList();
  }

  private static List<UnflushedColumn> after(DetailFiles files, List<UnflushedColumn> columns) {
    return columns.stream().filter(column -> column.snapshot() > files.last()).toList();
  }

  private static long bytesOf(List<UnflushedColumn> columns) {
    return columns.stream().mapToLong(each -> each.column().bytes()).sum();
  }

  /// Writes the columns up to a snapshot, merged with the newest files, and returns the files for
  /// the next index. Call [#dropFlushed] once that is committed.
  ///
  /// @param create names a new file in the folder
  public DetailFiles flush(long through, Disk disk, Path folder, Supplier<StoreFile> create)
      throws IOException {
    DetailFiles old = committed.get();
    List<UnflushedColumn> columns = after(old, unflushedThrough(through));
    long oldest = Math.max(old.oldest(), Math.min(horizon, through));
    if (columns.isEmpty() && old.files().stream().noneMatch(file -> canShrink(file, oldest))) {
      return old;
    }
    List<DetailFile> files = new ArrayList<>(old.files());
    List<DetailFile> merged = new ArrayList<>();
    long room = Reservation.available(disk, folder);
    long bytes = bytesOf(columns);
    while (!files.isEmpty()
        && bytes + files.getLast().bytes() <= room
        && (files.getLast().bytes() <= SIZE_RATIO * (bytes + DetailFormat.PAGE_BYTES)
            || files.stream()
                .anyMatch(file -> canShrink(file, oldest) && file.bytes() < room / 2))) {
      bytes += files.getLast().bytes();
      merged.addFirst(files.removeLast());
    }
    if (columns.isEmpty() && merged.isEmpty()) {
      return old;
    }
    long first = merged.isEmpty() ? columns.getFirst().snapshot() : merged.getFirst().first();
    long last = columns.isEmpty() ? old.last() : columns.getLast().snapshot();
    try (var _ = new Reservation(bytes);
        var inputs = new OpenFiles(merged);
        var output = new DetailFormat.Writer(disk, create.get())) {
      copyNeeded(new MergedVersions(inputs.versionsWith(columns), 0), oldest, output);
      files.add(output.finish(first, last));
    }
    return new DetailFiles(oldest, files);
  }

  private static boolean canShrink(DetailFile file, long oldest) {
    return file.bloated() && file.last() <= oldest;
  }

  /// Leaves out the versions that no snapshot from `oldest` on has, and those that repeat the
  /// version before, as most rows of a daily rate card do.
  private static void copyNeeded(MergedVersions versions, long oldest, DetailFormat.Writer output)
      throws IOException {
    for (Versions at = versions.next(); at != null; ) {
      long key = at.key;
      long snapshot = at.snapshot;
      byte[] bytes = at.bytes;
      int from = at.offset;
      int to = from + at.length;
      while ((at = versions.next()) != null && at.key == key) {
        if (snapshot > oldest) {
          if (!Arrays.equals(bytes, from, to, at.bytes, at.offset, at.offset + at.length)) {
            break;
          }
          snapshot = at.snapshot;
        }
      }
      output.add(key, snapshot, bytes, from, to - from);
    }
  }

  /// Frees the columns that the committed files have.
  public synchronized void dropFlushed() {
    long last = committed.get().last();
    unflushed.removeIf(column -> column.snapshot() <= last);
    unflushedBytes = bytesOf(unflushed);
  }
}
