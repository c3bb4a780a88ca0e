package reach.store.engine.mend;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import reach.store.engine.Recovery;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.IndexFormat;
import reach.store.file.BitFlips;
import reach.store.record.LittleEndian;
import reach.store.run.Run;
import reach.wire.Checksum;

/// No other copy has a store's index, so only a flipped bit in it can be undone. The random names
/// of its files confirm that the damage was no more.
final class FlippedIndex {
  private FlippedIndex() {}

  /// The index's bytes, mended if they need it and that can be done.
  static byte[] read(Folder folder) throws IOException {
    byte[] bytes = Recovery.readIndex(folder);
    int end = bytes.length - Integer.BYTES;
    return end < 1
        ? bytes
        : BitFlips.undo(Arrays.copyOf(bytes, end), LittleEndian.intAt(bytes, end))
            .map(Checksum::seal)
            .filter(guess -> !Arrays.equals(guess, bytes) && namesItsFiles(guess, folder))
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
