package reach.runtime;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import reach.io.SafeFiles;
import reach.store.engine.write.Headroom;

/// The real file system.
public final class SystemDisk implements Disk {
  /// The JDK stages each transfer in a direct buffer of its size, which the thread then keeps.
  private static final int TRANSFER_BYTES = 256 << 10;

  @Override
  public void createFolder(Path folder) throws IOException {
    Files.createDirectories(folder);
    sync(folder.resolve(".."));
    sync(folder.resolve("../.."));
  }

  @Override
  public List<String> list(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (UncheckedIOException midway) {
      throw midway.getCause();
    }
  }

  @Override
  public long size(Path file) throws IOException {
    return Files.size(file);
  }

  @Override
  public byte[] read(Path file, long offset, int length) throws IOException {
    try (var channel = FileChannel.open(file)) {
      byte[] bytes = new byte[length];
      for (int done = 0; done < length; ) {
        var part = ByteBuffer.wrap(bytes, done, Math.min(TRANSFER_BYTES, length - done));
        int read = channel.read(part, offset + done);
        if (read < 0) {
          throw new EOFException(file + " ends early");
        }
        done += read;
      }
      return bytes;
    }
  }

  @Override
  public void append(Path file, byte[] bytes) throws IOException {
    try (var channel = FileChannel.open(file, CREATE, APPEND)) {
      for (int done = 0; done < bytes.length; ) {
        int length = Math.min(TRANSFER_BYTES, bytes.length - done);
        done += channel.write(ByteBuffer.wrap(bytes, done, length));
      }
    }
  }

  @Override
  public void sync(Path fileOrFolder) throws IOException {
    SafeFiles.sync(fileOrFolder);
  }

  /// The file loses its name as it is opened, so a listing or a copy of the folder does not meet
  /// it.
  @Override
  public void probe(Path file) throws IOException {
    try (var channel = FileChannel.open(file, CREATE, WRITE, DELETE_ON_CLOSE)) {
      channel.force(true);
    }
  }

  @Override
  public void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(Path path) throws IOException {
    SafeFiles.deleteTree(path);
  }

  @Override
  public long spareBytes(Path folder) {
    var volume = folder.toFile();
    return volume.getUsableSpace() - Headroom.reserveOf(volume.getTotalSpace());
  }

  @Override
  public long flushableBytes(Path folder) {
    var volume = folder.toFile();
    return volume.getUsableSpace() - Headroom.bytesOf(volume.getTotalSpace());
  }
}
