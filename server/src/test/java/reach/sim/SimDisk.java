package reach.sim;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import reach.runtime.Disk;
import reach.sim.Volume.File;
import reach.sim.Volume.Folder;

/// A [Volume] as a process uses it. Time passes before every write, so a crash can fall between any
/// two of them.
class SimDisk implements Disk {
  private final Volume volume;
  private final Runnable delay;
  private final Consumer<Path> onDelete;

  SimDisk(Volume volume, Runnable delay, Consumer<Path> onDelete) {
    this.volume = volume;
    this.delay = delay;
    this.onDelete = onDelete;
  }

  /// A disk for the checkers, on which no time passes.
  static SimDisk inspecting(Volume volume) {
    return new SimDisk(volume, () -> {}, _ -> {});
  }

  @Override
  public void createFolder(Path folder) throws IOException {
    Path path = folder.getRoot();
    for (Path name : folder) {
      path = path.resolve(name);
      if (volume.find(path) == null) {
        var created = new Folder();
        parent(path).change(entries -> entries.put(name.toString(), created));
      }
    }
    sync(folder.getParent());
    sync(folder.getParent().getParent());
  }

  @Override
  public List<String> list(Path folder) {
    return volume.find(folder) instanceof Folder found
        ? List.copyOf(found.entries.keySet())
        : List.of();
  }

  @Override
  public long size(Path file) throws IOException {
    return find(file, File.class).bytes.length;
  }

  @Override
  public byte[] read(Path file, long offset, int length) throws IOException {
    byte[] bytes = find(file, File.class).bytes;
    if (offset + length > bytes.length) {
      throw new EOFException(file + " ends early");
    }
    return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }

  @Override
  public void append(Path path, byte[] bytes) throws IOException {
    beforeWrite();
    if (volume.find(path) == null) {
      var created = new File();
      parent(path).change(entries -> entries.put(name(path), created));
    }
    File file = find(path, File.class);
    file.bytes = Arrays.copyOf(file.bytes, file.bytes.length + bytes.length);
    System.arraycopy(bytes, 0, file.bytes, file.bytes.length - bytes.length, bytes.length);
  }

  @Override
  public void sync(Path path) throws IOException {
    beforeWrite();
    switch (find(path, Volume.Entry.class)) {
      case File file -> file.synced = file.bytes.length;
      case Folder folder -> folder.sync();
    }
  }

  @Override
  public void rename(Path from, Path to) throws IOException {
    beforeWrite();
    Volume.Entry moved = find(from, Volume.Entry.class);
    parent(from)
        .change(
            entries -> {
              entries.remove(name(from));
              entries.put(name(to), moved);
            });
  }

  @Override
  public void delete(Path path) throws IOException {
    for (String name : list(path)) {
      delete(path.resolve(name));
    }
    if (volume.find(path) != null) {
      delay.run();
      if (volume.readOnly) {
        throw new IOException("the disk is read-only");
      }
      onDelete.accept(path);
      parent(path).change(entries -> entries.remove(name(path)));
    }
  }

  @Override
  public long spareBytes(Path folder) {
    return volume.spareBytes();
  }

  @Override
  public long flushableBytes(Path folder) {
    return volume.spareBytes() + volume.flushableReserve;
  }

  private void beforeWrite() throws IOException {
    delay.run();
    if (volume.failing || volume.readOnly) {
      throw new IOException("the disk is failing");
    }
  }

  private Folder parent(Path path) throws IOException {
    return find(path.getParent(), Folder.class);
  }

  private <T> T find(Path path, Class<T> kind) throws IOException {
    Volume.Entry entry = volume.find(path);
    if (!kind.isInstance(entry)) {
      throw new NoSuchFileException(path.toString());
    }
    return kind.cast(entry);
  }

  private static String name(Path path) {
    return path.getFileName().toString();
  }
}
