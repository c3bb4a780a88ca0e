package reach.store.legacy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import reach.io.SafeFiles;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Which old files are converted and may be deleted. Its file holds a version and these fields,
/// followed by a CRC32C.
///
/// @param snapshot the one that the old store had reached
/// @param files how many are converted, from the smallest up
/// @param digest of those files' pairs
record Progress(long snapshot, int files, PairDigest digest) {
  static final String FILE = "progress";
  private static final int VERSION = 1;

  static Progress read(Path dir) throws IOException {
    String subject = "the progress of converting " + dir.getFileName();
    var in = new WireReader(Checksum.unseal(Files.readAllBytes(dir.resolve(FILE)), subject));
    in.expectVersion(subject, VERSION);
    return new Progress(in.readLong(), in.readInt(), new PairDigest(in.readLong(), in.readLong()));
  }

  void write(Path dir) throws IOException {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    out.writeLong(snapshot);
    out.writeInt(files);
    out.writeLong(digest.pairs());
    out.writeLong(digest.hash());
    SafeFiles.replace(dir.resolve(FILE), Checksum.seal(out.toBytes()));
  }
}
