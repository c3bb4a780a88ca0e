package reach.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.Timing;

/// Keeps other processes out of a folder. The system releases it if its holder dies.
public final class FolderLock implements Closeable {
  private static final String NAME = "lock";

  private final FileChannel file;

  private FolderLock(FileChannel file) {
    this.file = file;
  }

  /// @param timeout how long to wait for the holder, which may be on its way out
  public static FolderLock take(Path folder, Duration timeout) throws IOException {
    return lock(FileChannel.open(folder.resolve(NAME), CREATE, WRITE), false, folder, timeout);
  }

  /// For a reader, which writes nothing. Nobody holds a folder that has no lock file.
  public static Closeable share(Path folder) throws IOException {
    try {
      return lock(FileChannel.open(folder.resolve(NAME)), true, folder, Duration.ZERO);
    } catch (NoSuchFileException _) {
      return () -> {};
    }
  }

  private static FolderLock lock(FileChannel file, boolean shared, Path folder, Duration timeout)
      throws IOException {
    Deadline deadline = Deadline.after(timeout);
    try {
      while (!tryLock(file, shared)) {
        if (deadline.passed()) {
          throw new Refusal(Reason.CONFLICT, folder + " is in use by another process");
        }
        LockSupport.parkNanos(Timing.URGENT_PERIOD.toNanos());
      }
      return new FolderLock(file);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private static boolean tryLock(FileChannel file, boolean shared) throws IOException {
    try {
      return file.tryLock(0, Long.MAX_VALUE, shared) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
