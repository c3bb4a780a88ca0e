package reach.store.engine.mend;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import reach.base.Refusal;
import reach.store.engine.Recovery;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.file.BitFlips;
import reach.store.record.LittleEndian;
import reach.store.run.Run;
import reach.wire.Checksum;

/// No other copy has a store's index, so a damaged one comes from its [SpareIndex]. Without that,
/// only a flipped bit can be undone. The random names of its files confirm that the damage was no
/// more.
final class LostIndex {
  private LostIndex() {}

  /// The index's bytes, mended if they need it and that can be done.
  static byte[] read(Folder folder) throws IOException {
    Optional<byte[]> sound =
        Stream.concat(Stream.of(folder.indexFile()), folder.spareIndexFiles().stream())
            .flatMap(file -> ifSound(file).stream())
            .findFirst();
    return sound.isPresent() ? sound.get() : unflipped(Recovery.readIndex(folder), folder);
  }

  /// Says whether it was damaged, and refuses if it stays so.
  static boolean mend(Folder folder) throws IOException {
    if (ifSound(folder.indexFile()).isPresent()) {
      return false;
    }
    byte[] bytes = read(folder);
    var _ = Checksum.unseal(bytes, "the index of " + folder.identity());
    folder.disk().replace(folder.indexFile(), bytes);
    return true;
  }

  private static Optional<byte[]> ifSound(Path file) {
    try {
      byte[] bytes = Files.readAllBytes(file);
      var _ = Checksum.unseal(bytes, "an index");
      return Optional.of(bytes);
    } catch (IOException | Refusal _) {
      return Optional.empty();
    }
  }

  private static byte[] unflipped(byte[] bytes, Folder folder) {
    int end = bytes.length - Integer.BYTES;
    return end < 1
        ? bytes
        : BitFlips.undo(Arrays.copyOf(bytes, end), LittleEndian.intAt(bytes, end))
            .map(Checksum::seal)
            .filter(guess -> namesItsFiles(guess, folder))
            .orElse(bytes);
  }

  private static boolean namesItsFiles(byte[] guess, Folder folder) {
    try {
      // Runs that are not mapped hold nothing that must be released.
      Index index =
          IndexFormat.read(
              guess, folder.path(), folder.identity(), new ArrayList<>(), Run::openEvenIfDamaged);
      return Arrays.equals(IndexFormat.write(index, folder.identity()), guess)
          && index.files().keySet().stream().allMatch(file -> Files.exists(file.path()));
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }
}
