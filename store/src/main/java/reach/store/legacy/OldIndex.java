package reach.store.legacy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.Checksum;
import reach.wire.WireReader;

/// The file that names the [runs][OldRun] of a format 1 store, oldest first.
///
/// It holds the version, the store's identity, and each run's name, salt and length, followed by a
/// CRC32C of all that.
final class OldIndex {
  static final String FILE = "index";
  static final int VERSION = 1;

  /// @param salt mixed into the file's checksums, which exposes a misplaced file
  record Entry(String name, long salt, long bytes) {}

  private OldIndex() {}

  /// Whether a folder holds a format 1 store. Runs that have lost their index count, so that they
  /// are found damaged and never taken for an empty store.
  static boolean isIn(Path dir) throws IOException {
    if (!Files.exists(dir.resolve(FILE))) {
      try (Stream<Path> files = Files.list(dir)) {
        return files.anyMatch(file -> file.toString().endsWith(".run"));
      }
    }
    try (InputStream in = Files.newInputStream(dir.resolve(FILE))) {
      return in.read() == VERSION;
    }
  }

  static List<Entry> read(Path dir, String identity) throws IOException {
    String subject = "the index of " + identity;
    if (!Files.exists(dir.resolve(FILE))) {
      throw new Refusal(Reason.DAMAGED, subject + " is missing");
    }
    WireReader in = new WireReader(Checksum.unseal(Files.readAllBytes(dir.resolve(FILE)), subject));
    in.expectVersion(subject, VERSION);
    String found = in.readText();
    if (!found.equals(identity)) {
      throw new Refusal(Reason.DAMAGED, "expected " + subject + ", found " + found);
    }
    List<Entry> runs = new ArrayList<>();
    while (in.hasMore()) {
      runs.add(new Entry(in.readText(), in.readLong(), in.readLong()));
    }
    return runs;
  }
}
