package reach.names;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.runtime.Disk;
import reach.runtime.Timing;

/// The thread that copies the scratch files, for the next start to take as its own. Only the copies
/// have names, so nothing that is done to a running node's folder can change what it has mapped.
final class NameKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(NameKeeper.class);

  /// Replaying fewer takes a fraction of a second.
  private static final int LEAST_NEW_NAMES = 1_000_000;

  /// Leaves the core to the plans that have waited for a start. It also follows a failure.
  private static final Duration REST = Duration.ofSeconds(30);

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
  private Mark kept = Mark.START;

  NameKeeper(
      Disk disk,
      Path folder,
      long seed,
      Region text,
      Region locators,
      KeptOrders orders,
      Supplier<Mark> reached) {
    this.disk = disk;
    this.folder = folder;
    this.seed = seed;
    this.orders = orders;
    this.text = new Copy(text, folder.resolve(KeptNames.TEXT));
    this.locators = new Copy(locators, folder.resolve(KeptNames.LOCATORS));
    thread = Thread.ofPlatform().name("keep-names").daemon().unstarted(() -> run(reached));
  }

  void start() {
    thread.start();
  }

  void stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private void run(Supplier<Mark> reached) {
    try {
      for (Duration pause = REST; ; pause = step(reached.get(), LEAST_NEW_NAMES)) {
        Thread.sleep(pause);
      }
    } catch (InterruptedException _) {
      // The gateway is stopping.
    }
  }

  /// Brings the copies up to a mark, if it has enough new names. Returns how long to pause.
  synchronized Duration step(Mark mark, int leastNewNames) throws InterruptedException {
    orders.giveWay();
    try {
      if (mark.names() - kept.names() >= leastNewNames) {
        extend(mark);
      } else if (kept.names() > 0) {
        requireRoom(kept);
      }
      return Timing.CHECK_PERIOD;
    } catch (IOException | UncheckedIOException failure) {
      if (!Thread.currentThread().isInterrupted()) {
        LOG.debug("the names cannot be kept for the next start", failure);
        drop();
      }
      return REST;
    }
  }

  private void extend(Mark mark) throws IOException, InterruptedException {
    if (kept.names() == 0) {
      disk.delete(folder);
      disk.createFolder(folder);
    }
    text.extend(mark.textBytes(), mark);
    locators.extend(mark.locatorBytes(), mark);
    Path unfinished = folder.resolve("unfinished");
    disk.append(
        unfinished, new KeptNames(seed, mark, text.checksum(), locators.checksum()).toBytes());
    disk.sync(unfinished);
    disk.rename(unfinished, folder.resolve(KeptNames.MARK));
    disk.sync(folder);
    kept = mark;
  }

  private void requireRoom(Mark mark) throws IOException {
    long room = (disk.spareBytes(folder) + text.bytes + locators.bytes) / DISK_PARTS;
    if (mark.textBytes() + mark.locatorBytes() > room) {
      throw new IOException("the disk has too little room");
    }
  }

  private void drop() {
    kept = Mark.START;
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

    void extend(long end, Mark mark) throws IOException, InterruptedException {
      while (bytes < end) {
        requireRoom(mark);
        long length = Math.min(PIECE_BYTES - bytes % PIECE_BYTES, end - bytes);
        byte[] piece = source.memory().asSlice(bytes, length).toArray(JAVA_BYTE);
        disk.append(file, piece);
        // Unwritten pages would pile up, and hold up the syncs of the node's other roles.
        disk.sync(file);
        checksum.update(piece);
        bytes += length;
        Thread.sleep(PIECE_PAUSE);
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
