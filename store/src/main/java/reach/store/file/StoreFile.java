package reach.store.file;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.CRC32C;
import reach.base.Reason;
import reach.base.Refusal;

/// One of the files that a store's index names.
///
/// @param salt random. It is the file's name, and is mixed into each of its checksums, so that no
///   bytes of another file or another store pass for this one's.
public record StoreFile(Path folder, Kind kind, long salt) {
  public enum Kind {
    RUN(".pairs"),
    LOG(".changes"),
    TABLES(".tables"),
    DETAILS(".details");

    private final String suffix;

    Kind(String suffix) {
      this.suffix = suffix;
    }

    /// Whether a file is of any of these kinds.
    public static boolean includes(Path file) {
      return Arrays.stream(values()).anyMatch(kind -> file.toString().endsWith(kind.suffix));
    }
  }

  /// The file at a path, if it has the name of one.
  public static Optional<StoreFile> at(Path path) {
    String name = String.valueOf(path.getFileName());
    return Arrays.stream(Kind.values())
        .filter(kind -> name.matches("[0-9a-f]{16}\\" + kind.suffix))
        .findAny()
        .map(
            kind ->
                new StoreFile(
                    path.resolveSibling(""), kind, HexFormat.fromHexDigitsToLong(name, 0, 16)));
  }

  public Path path() {
    return folder.resolve(HexFormat.of().toHexDigits(salt) + kind.suffix);
  }

  /// The CRC32C of `bytes[from, to)`, tied to this file and to a place in it.
  public int checksum(byte[] bytes, int from, int to, long place) {
    var crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue() ^ tie(place);
  }

  /// What a checksum at a place differs by from the plain CRC32C.
  public int tie(long place) {
    return (int) (((salt + place) * 0x9E3779B97F4A7C15L) >>> 32);
  }

  /// Reads the file from an offset on. Refuses as `DAMAGED` if it is missing, or ends before that.
  public InputStream open(long from) throws IOException {
    InputStream in;
    try {
      in = new BufferedInputStream(new FileInputStream(path().toFile()), 1 << 15);
    } catch (FileNotFoundException e) {
      // This also stands for a shortage of file descriptors, which is no damage.
      long _ = length();
      throw e;
    }
    try {
      in.skipNBytes(from);
      return in;
    } catch (EOFException e) {
      in.close();
      throw damaged("ends early");
    }
  }

  /// As [#open], but it goes round the page cache where the file system allows that.
  public InputStream openUncached(long from) throws IOException {
    try {
      return DirectInput.open(path(), from);
    } catch (IOException | UnsupportedOperationException _) {
      return open(from);
    }
  }

  /// The file's length. Refuses as `DAMAGED` if it is missing.
  public long length() throws IOException {
    try {
      return Files.size(path());
    } catch (NoSuchFileException e) {
      throw damaged("is missing");
    }
  }

  /// Refuses as `DAMAGED` unless the file has this length.
  public void expectLength(long bytes) throws IOException {
    if (length() != bytes) {
      throw damaged("has the wrong length");
    }
  }

  public Refusal damaged(String how) {
    return new Refusal(Reason.DAMAGED, "the store file " + path().getFileName() + " " + how);
  }
}
