package reach.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import reach.io.SafeFiles;

/// A folder that every node reaches by the same path.
record FolderPlace(Path root) implements Place {
  @Override
  public boolean holds(String name, byte[] content) throws IOException {
    if (get(name, content.length + 1).filter(found -> Arrays.equals(found, content)).isEmpty()) {
      return false;
    }
    // Its writer may have died between renaming it and syncing its name.
    syncName(root.resolve(name));
    return true;
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    // Several nodes may be writing the same object.
    Path temporary = file.resolveSibling(UUID.randomUUID() + ".tmp");
    try {
      SafeFiles.sync(Files.write(temporary, content));
      Files.move(temporary, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncName(file);
  }

  @Override
  public void putBeside(String witness, String name, byte[] content) throws IOException {
    try (DirectoryStream<Path> folder = Files.newDirectoryStream(root)) {
      if (folder instanceof SecureDirectoryStream<Path> held) {
        new OpenFolder(root, held).putBeside(witness, name, content);
      } else {
        Place.super.putBeside(witness, name, content);
      }
    }
  }

  private void syncName(Path file) throws IOException {
    for (Path each = file; each.startsWith(root); each = each.resolve("..").normalize()) {
      SafeFiles.sync(each.resolveSibling("."));
    }
  }

  @Override
  public Optional<byte[]> get(String name, int limit) throws IOException {
    try (InputStream in = Files.newInputStream(root.resolve(name))) {
      return Optional.of(in.readNBytes(limit));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> list(String folder) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(folder))) {
      return files.map(file -> String.valueOf(file.getFileName())).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Path file = root.resolve(name);
    if (Files.deleteIfExists(file)) {
      SafeFiles.sync(file.resolveSibling("."));
    }
  }

  @Override
  public void close() {}
}
