package reach.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.runtime.Timing;

/// Keeps other processes out of a folder. The system releases it if its holder dies.
public final class FolderLock implements Closeable {

  private final FileChannel file;

  private FolderLock(FileChannel file) {
    this.file = file;
  }

  /// @param timeout how long to wait for the holder, which may be on its way out
  public static FolderLock take(Path folder, Duration timeout) throws IOException {
    Deadline deadline = Deadline.after(timeout);
    FileChannel file = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    try {
      while (!tryLock(file)) {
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

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
