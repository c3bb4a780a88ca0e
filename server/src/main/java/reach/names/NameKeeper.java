package reach.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.runtime.Disk;
import reach.runtime.Stamps;
import reach.runtime.Timing;

/// The thread that copies the scratch files, for the next start to take as its own. Its first
/// copies replace those that this start took. Only the copies then have names, so nothing that is
/// done to a running node's folder can change what it has mapped.
final class NameKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(NameKeeper.class);

  /// Replaying fewer takes a fraction of a second.
  private static final int LEAST_NEW_NAMES = 1_000_000;

  /// Leaves the core to the plans that have waited for a start. It also follows a failure.
  private static final Duration REST = Duration.ofSeconds(30);

  /// The index is written whole, so during a long load that may take one part in so many of the
  /// time.
  private static final int TIME_PARTS = 5;

  private static final int PIECE_BYTES = 2 << 20;
  private static final Duration PIECE_PAUSE = Duration.ofMillis(25);

  /// The copies are deleted once they would take more than one part in so many of the spare room.
  private static final int DISK_PARTS = 4;

  private final Disk disk;
  private final Path folder;
  private final long seed;
  private final Copy text;
  private final Copy locators;
  private final KeptOrders orders;
  private final Thread thread;
  private final Stamps stamps;
  private final NameTable table;
  private final Follower follower;

  /// Of this process's own copies.
  private Mark kept = Mark.START;

  private Mark stamped = Mark.START;
  private byte[] stamp = {};
  private boolean hasCleared;
  private long cellBytes;

  NameKeeper(
      Disk disk,
      Path folder,
      long seed,
      Region text,
      Region locators,
      KeptOrders orders,
      Stamps stamps,
      NameTable table,
      Follower follower) {
    this.table = table;
    this.stamps = stamps;
    this.follower = follower;
    this.disk = disk;
    this.folder = folder;
    this.seed = seed;
    this.orders = orders;
    this.text = new Copy(text, folder.resolve(KeptNames.TEXT));
    this.locators = new Copy(locators, folder.resolve(KeptNames.LOCATORS));
    thread = Thread.ofPlatform().name("keep-names").daemon().unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  void stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private void run() {
    try {
      for (Deadline rest = Deadline.after(REST); ; Thread.sleep(Timing.CHECK_PERIOD)) {
        if (rest.passed()) {
          rest = Deadline.after(step(follower.reached(), LEAST_NEW_NAMES));
        }
        renewStamp();
      }
    } catch (InterruptedException _) {
      // The gateway is stopping.
    }
  }

  /// Brings the copies up to a mark, if it has enough new names. Returns how long to pause.
  synchronized Duration step(Mark mark, int leastNewNames) {
    orders.giveWay();
    try {
      if (mark.names() - kept.names() >= leastNewNames) {
        return extend(mark);
      } else if (kept.names() > 0) {
        requireRoom(kept);
      } else if (!hasCleared && follower.taken().equals(Optional.of(Mark.START))) {
        drop();
      }
      return Duration.ZERO;
    } catch (IOException | UncheckedIOException failure) {
      if (!Thread.currentThread().isInterrupted()) {
        LOG.debug("the names cannot be kept for the next start", failure);
        drop();
      }
      return REST;
    }
  }

  /// Stamps the names on the disk, once they are known to be the catalog's.
  synchronized void renewStamp() {
    Mark onDisk = kept.names() > 0 || hasCleared ? kept : follower.taken().orElse(Mark.START);
    if (onDisk.names() == 0 || (onDisk.equals(stamped) && !stamps.isOutdated(stamp))) {
      return;
    }
    try {
      byte[] renewed = stamps.make();
      replace(KeptNames.STAMP, KeptNames.stampFile(onDisk, renewed));
      stamp = renewed;
      stamped = onDisk;
    } catch (IOException | UncheckedIOException | Refusal failure) {
      LOG.debug("the next start may have to read the whole name log", failure);
    }
  }

  private Duration extend(Mark mark) throws IOException {
    if (kept.names() == 0) {
      disk.createFolder(folder);
    }
    text.extend(mark.textBytes(), mark);
    locators.extend(mark.locatorBytes(), mark);
    var names = new KeptNames(seed, mark, text.checksum(), locators.checksum());
    long startNanos = System.nanoTime();
    long wanted = text.bytes + locators.bytes + table.index().bytesUsed();
    Path cells = folder.resolve(KeptIndex.CELLS + ".new");
    disk.delete(cells);
    if (wanted <= (disk.spareBytes(folder) + text.bytes + locators.bytes) / DISK_PARTS) {
      byte[] index = KeptIndex.write(names, table.text(), table.index(), page -> add(cells, page));
      disk.rename(cells, folder.resolve(KeptIndex.CELLS));
      cellBytes = disk.size(folder.resolve(KeptIndex.CELLS));
      replace(KeptIndex.INDEX, index);
    } else {
      deleteIndex();
    }
    replace(KeptNames.MARK, names.toBytes());
    kept = mark;
    return Duration.ofNanos((TIME_PARTS - 1) * (System.nanoTime() - startNanos));
  }

  /// Syncs as it goes, since unwritten pages would pile up, and hold up the syncs of the node's
  /// other roles.
  private void add(Path file, byte[] piece) throws IOException {
    disk.append(file, piece);
    disk.sync(file);
    try {
      Thread.sleep(PIECE_PAUSE.multipliedBy(piece.length).dividedBy(PIECE_BYTES));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void replace(String name, byte[] content) throws IOException {
    Path unfinished = folder.resolve("unfinished");
    disk.delete(unfinished);
    disk.append(unfinished, content);
    disk.sync(unfinished);
    disk.rename(unfinished, folder.resolve(name));
    disk.sync(folder);
  }

  private void requireRoom(Mark mark) throws IOException {
    long room = (disk.spareBytes(folder) + text.bytes + locators.bytes + cellBytes) / DISK_PARTS;
    if (mark.textBytes() + mark.locatorBytes() + cellBytes > room) {
      deleteIndex();
    }
    if (mark.textBytes() + mark.locatorBytes() > room) {
      throw new IOException("the disk has too little room");
    }
  }

  private void deleteIndex() throws IOException {
    disk.delete(folder.resolve(KeptIndex.INDEX));
    disk.delete(folder.resolve(KeptIndex.CELLS));
    cellBytes = 0;
  }

  private void drop() {
    kept = Mark.START;
    stamped = Mark.START;
    hasCleared = true;
    cellBytes = 0;
    text.forget();
    locators.forget();
    try {
      disk.delete(folder);
    } catch (IOException | UncheckedIOException failure) {
      LOG.debug("the kept names stay until the next try", failure);
    }
  }

  /// The first bytes of a region, in a file.
  private final class Copy {
    private final Region source;
    private final Path file;
    private final CRC32C checksum = new CRC32C();
    private long bytes;

    Copy(Region source, Path file) {
      this.source = source;
      this.file = file;
    }

    /// The first copy is made under another name. An earlier process's mark fits it too.
    void extend(long end, Mark mark) throws IOException {
      if (bytes > 0) {
        append(file, end, mark);
        return;
      }
      Path first = file.resolveSibling(file.getFileName() + ".new");
      disk.delete(first);
      append(first, end, mark);
      disk.rename(first, file);
    }

    private void append(Path file, long end, Mark mark) throws IOException {
      while (bytes < end) {
        requireRoom(mark);
        long length = Math.min(PIECE_BYTES - bytes % PIECE_BYTES, end - bytes);
        byte[] piece = source.memory().asSlice(bytes, length).toArray(JAVA_BYTE);
        add(file, piece);
        checksum.update(piece);
        bytes += length;
      }
      if (disk.size(file) != bytes) {
        throw new IOException("another program has changed " + file);
      }
    }

    int checksum() {
      return (int) checksum.getValue();
    }

    void forget() {
      bytes = 0;
      checksum.reset();
    }
  }
}
