package reach.archive;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;

/// A folder that is held open, so that every step reaches the same one, whatever is mounted at its
/// path meanwhile.
record OpenFolder(Path path, SecureDirectoryStream<Path> held) {
  /// See [Place#putBeside].
  void putBeside(String witness, String name, byte[] content) throws IOException {
    open(Path.of(witness), READ).close();
    Path file = Path.of(name);
    Path folder = file.resolveSibling(".");
    makeIfMissing(folder.normalize());
    Path temporary = file.resolveSibling(UUID.randomUUID() + ".tmp");
    try (FileChannel out = open(temporary, CREATE_NEW, WRITE)) {
      try {
        Channels.newOutputStream(out).write(content);
        out.force(true);
      } catch (IOException failure) {
        held.deleteFile(temporary);
        throw failure;
      }
    }
    held.move(temporary, held, file);
    for (int depth = 0; depth < file.getNameCount(); depth++) {
      try (FileChannel each = open(folder.resolve("../".repeat(depth)), READ)) {
        each.force(true);
      }
    }
    try (FileChannel in = open(file, READ)) {
      if (!Arrays.equals(Channels.newInputStream(in).readAllBytes(), content)) {
        throw new IOException("it does not read back as it was written");
      }
    }
  }

  /// Only a path can make a folder. If that leads elsewhere by now, the next step fails.
  private void makeIfMissing(Path folder) throws IOException {
    try {
      open(folder, READ).close();
    } catch (NoSuchFileException _) {
      try {
        Files.createDirectory(path.resolve(folder));
      } catch (FileAlreadyExistsException _) {
        // Another gateway has made it.
      }
    }
  }

  private FileChannel open(Path relative, OpenOption... options) throws IOException {
    return (FileChannel) held.newByteChannel(relative, Set.of(options));
  }
}
