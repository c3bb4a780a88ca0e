package reach.names;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import reach.base.Reason;
import reach.base.Refusal;
import reach.io.MemoryAdvice;

/// Memory that the system may page out: a mapped, sparse file. The file has no name once it is
/// open, so a crash leaves nothing behind and no other program can change it. The disk can, so its
/// reader must verify what it reads.
final class ScratchFile implements Region {
  /// Linux caches a write of this size as one huge page.
  private static final byte[] ZEROS = new byte[MemoryAdvice.HUGE_PAGE_BYTES];

  private final RandomAccessFile file;
  private final MemorySegment memory;
  private long reserved;
  private volatile boolean full;

  ScratchFile(Path dir, long capacity, Arena arena) throws IOException {
    Path path = Files.createTempFile(Files.createDirectories(dir), "scratch", null);
    file = new RandomAccessFile(path.toFile(), "rw");
    Files.delete(path);
    memory = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, capacity, arena);
    // Look-ups are scattered. Once memory is short, reading around each would evict far more.
    MemoryAdvice.NO_READ_AHEAD.give(memory);
  }

  @Override
  public MemorySegment memory() {
    return memory;
  }

  /// Claims disk blocks with ordinary writes, since a full disk faults a write to a mapping.
  @Override
  public void reserve(long bytes) {
    try {
      for (; reserved < bytes; reserved += ZEROS.length) {
        file.seek(reserved);
        file.write(ZEROS);
        full = false;
      }
    } catch (IOException e) {
      full = true;
      throw new Refusal(Reason.UNAVAILABLE, "no disk space for segment names: " + e.getMessage());
    }
  }

  /// Whether the last try to claim disk blocks failed.
  boolean isFull() {
    return full;
  }

  void close() throws IOException {
    file.close();
  }
}
