package reach.store.engine;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import reach.store.file.Disk;

/// One folder of real files, which knows what a power loss would leave of them. It syncs nothing
/// itself. For one thread.
public final class SimulatedDisk implements Disk {
  /// Runs between any two effects on the disk, and may fail the operation.
  interface Step {
    void run() throws IOException;
  }

  /// A file, whatever its name. Its content is what was last synced.
  private static final class Inode {
    byte[] synced = new byte[0];
    long length;
  }

  private final Path folder;
  private final Map<Path, Inode> names = new HashMap<>();
  private Map<Path, Inode> durableNames = Map.of();

  Step step = () -> {};
  long capacityBytes = Long.MAX_VALUE;

  public SimulatedDisk(Path folder) {
    this.folder = folder;
  }

  @Override
  public Output open(Path file, long offset) throws IOException {
    step.run();
    FileChannel channel = FileChannel.open(file, CREATE, WRITE).position(offset);
    Inode inode = names.computeIfAbsent(file, _ -> new Inode());
    return new Output() {
      @Override
      public void write(byte[] bytes, int length) throws IOException {
        channel.write(ByteBuffer.wrap(bytes, 0, length / 2));
        step.run();
        if (length > freeBytes(folder)) {
          throw new IOException("No space left on device");
        }
        channel.write(ByteBuffer.wrap(bytes, length / 2, length - length / 2));
        inode.length = Math.max(inode.length, channel.position());
      }

      // Syncs only what this output wrote, since a failed sync forgets which pages were dirty.
      @Override
      public void sync() throws IOException {
        step.run();
        int end = (int) channel.position();
        inode.synced = Arrays.copyOf(inode.synced, Math.max(end, inode.synced.length));
        int start = (int) offset;
        System.arraycopy(Files.readAllBytes(file), start, inode.synced, start, end - start);
      }

      @Override
      public void close() throws IOException {
        channel.close();
      }
    };
  }

  @Override
  public void truncate(Path file, long length) throws IOException {
    step.run();
    REAL.truncate(file, length);
  }

  @Override
  public void syncFolder(Path synced) throws IOException {
    step.run();
    if (synced.equals(folder)) {
      durableNames = Map.copyOf(names);
    }
  }

  @Override
  public void replace(Path file, byte[] content) throws IOException {
    step.run();
    if (content.length > freeBytes(folder)) {
      throw new IOException("No space left on device");
    }
    Files.write(file, content);
    names.put(file, new Inode());
    names.get(file).synced = content;
    names.get(file).length = content.length;
    syncFolder(folder);
  }

  @Override
  public void delete(Path path) throws IOException {
    step.run();
    REAL.delete(path);
    names.remove(path);
  }

  @Override
  public long freeBytes(Path any) {
    return capacityBytes - usedBytes();
  }

  @Override
  public long totalBytes(Path any) {
    return capacityBytes;
  }

  long usedBytes() {
    return names.values().stream().mapToLong(inode -> inode.length).sum();
  }

  /// Writes what a crash would leave to another folder.
  ///
  /// @param survives decides for each unsynced name and content whether it reached the disk
  void crashInto(Path image, BooleanSupplier survives) throws IOException {
    Files.createDirectories(image);
    var all = new TreeSet<>(names.keySet());
    all.addAll(durableNames.keySet());
    for (Path file : all) {
      Inode inode = (survives.getAsBoolean() ? names : durableNames).get(file);
      if (inode != null) {
        boolean whole = inode == names.get(file) && survives.getAsBoolean();
        Files.write(
            image.resolve(file.getFileName()), whole ? Files.readAllBytes(file) : inode.synced);
      }
    }
  }

  public static List<Path> filesIn(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  public static Map<String, byte[]> contentsOf(Path folder) throws IOException {
    Map<String, byte[]> contents = new TreeMap<>();
    for (Path file : filesIn(folder)) {
      contents.put(file.getFileName().toString(), Files.readAllBytes(file));
    }
    return contents;
  }
}
