package reach.store.log;

import static reach.base.Checks.invariant;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.base.Refusal;
import reach.store.file.Disk;
import reach.store.file.Frames;
import reach.store.file.StoreFile;
import reach.store.record.Longs;
import reach.store.record.Records;

/// One file of the change log: [Frames] in [LogFormat], for the snapshots that changed something.
/// Safe to share between threads.
///
/// New frames wait in memory until a [#sync] has succeeded. So a full disk cannot fail an append,
/// and after a failed sync, which leaves the file's tail unknown, the same bytes are written again.
public final class LogFile {
  /// The index has a frame for about each this many bytes.
  private static final int INDEX_BYTES = 1 << 14;

  /// Takes frames in order.
  public interface Visitor {
    /// Returns whether to go on.
    boolean visit(long snapshot, byte[] content);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Pending(long snapshot, byte[] frame) {}

  private record Successor(LogFile log, long after) {}

  private final StoreFile file;
  private final List<Pending> pending = new ArrayList<>();
  private final Longs indexedSnapshots = new Longs();
  private final Longs indexedOffsets = new Longs();
  private long synced;
  private long length;
  private volatile @Nullable Successor successor;

  /// @param length what the file already holds. That part is indexed as it is read.
  public LogFile(StoreFile file, long length) {
    this.file = file;
    this.length = length;
    synced = length;
  }

  public StoreFile file() {
    return file;
  }

  /// Adds a frame, and returns the log's new length.
  public synchronized long append(long snapshot, byte[] content) {
    byte[] frame = Frames.frame(file, length, content);
    pending.add(new Pending(snapshot, frame));
    index(snapshot, length);
    length += frame.length;
    return length;
  }

  /// How many bytes wait in memory.
  public synchronized long unsynced() {
    return length - synced;
  }

  /// Makes the log durable up to a length that [#append] gave. For one thread at a time.
  public void sync(Disk disk, long through) throws IOException {
    long from;
    List<Pending> frames;
    synchronized (this) {
      from = synced;
      frames = List.copyOf(pending);
    }
    if (from >= through) {
      return;
    }
    var bytes = new ByteArrayOutputStream(Math.toIntExact(through - from));
    int count = 0;
    while (from + bytes.size() < through) {
      bytes.writeBytes(frames.get(count++).frame);
    }
    invariant(from + bytes.size() == through, "a change log was cut inside a frame");
    try (Disk.Output out = disk.open(file.path(), from)) {
      out.write(bytes.toByteArray(), bytes.size());
      out.sync();
    }
    synchronized (this) {
      pending.subList(0, count).clear();
      synced = through;
    }
  }

  /// Visits the frames of the snapshots after one.
  public void read(long after, Visitor visitor) throws IOException {
    long from;
    long to;
    List<Pending> frames;
    synchronized (this) {
      from = offsetBefore(after + 1);
      to = synced;
      frames = List.copyOf(pending);
    }
    if (from < to && (frames.isEmpty() || frames.getFirst().snapshot >= after + 1)) {
      Frames opened;
      try {
        opened = new Frames(file, from, to);
      } catch (Refusal gone) {
        Successor next = successor;
        if (next == null || after < next.after) {
          throw gone;
        }
        next.log.read(after, visitor);
        return;
      }
      try (var in = opened) {
        while (in.hasNext()) {
          long offset = in.offset();
          byte[] content = in.next();
          long snapshot = LogFormat.snapshotOf(content);
          index(snapshot, offset);
          if (snapshot > after && !visitor.visit(snapshot, content)) {
            return;
          }
        }
      }
    }
    for (Pending next : frames) {
      if (next.snapshot > after && !visitor.visit(next.snapshot, Frames.contentOf(next.frame))) {
        return;
      }
    }
  }

  /// Names a log that has the frames after a snapshot, for readers that come once this is deleted.
  public void continueIn(LogFile rest, long after) {
    successor = new Successor(rest, after);
  }

  /// An offset before which every frame is older than this snapshot.
  public synchronized long offsetBefore(long snapshot) {
    int older = Records.search(indexedSnapshots.values, 0, indexedSnapshots.size, snapshot);
    return older == 0 ? 0 : indexedOffsets.values[older - 1];
  }

  /// Notes where a snapshot's frame starts. Frames must be noted in order.
  public synchronized void index(long snapshot, long offset) {
    int count = indexedOffsets.size;
    if (count == 0 || offset >= indexedOffsets.values[count - 1] + INDEX_BYTES) {
      indexedSnapshots.add(snapshot);
      indexedOffsets.add(offset);
    }
  }
}
