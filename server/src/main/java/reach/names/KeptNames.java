package reach.names;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Refusal;
import reach.runtime.Stamps;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Describes the copies that a [NameKeeper] has made of a [NameText]'s two files. It is stored
/// beside them, little-endian:
///
///     varint    format version, which also covers their layout
///     8 bytes   the seed of the hashes in the locators
///     28 bytes  the fields of the [Mark]
///     4 bytes   CRC32C of the text up to the mark
///     4 bytes   the same of the locators
///     4 bytes   CRC32C of everything above
///
/// Another file may hold the mark's entries and chain, a [stamp][Stamps], and their CRC32C.
record KeptNames(long seed, Mark mark, int textChecksum, int locatorChecksum) {
  static final String TEXT = "text";
  static final String LOCATORS = "locators";
  static final String MARK = "mark";
  static final String STAMP = "stamp";

  private static final Logger LOG = LoggerFactory.getLogger(KeptNames.class);
  private static final String SUBJECT = "the mark of the kept names";
  private static final int VERSION = 1;

  /// What a folder claims to hold, or else no names and a new seed.
  static KeptNames readFrom(Path folder) {
    try {
      byte[] sealed = Files.readAllBytes(folder.resolve(MARK));
      var in = new WireReader(Checksum.unseal(sealed, SUBJECT));
      in.expectVersion(SUBJECT, VERSION);
      long seed = in.readLong();
      var mark = new Mark(in.readLong(), in.readLong(), in.readInt(), in.readLong());
      return new KeptNames(seed, mark, in.readInt(), in.readInt());
    } catch (IOException | Refusal _) {
      return new KeptNames(new SecureRandom().nextLong(), Mark.START, 0, 0);
    }
  }

  /// Whether a folder's stamp shows that the catalog's log begins with the mark's entries.
  boolean isVouchedFor(Path folder, Stamps stamps) {
    try {
      var in = new WireReader(Checksum.unseal(Files.readAllBytes(folder.resolve(STAMP)), SUBJECT));
      return in.readLong() == mark.entries()
          && in.readLong() == mark.chain()
          && stamps.holds(in.readBytes());
    } catch (IOException | Refusal _) {
      return false;
    }
  }

  static byte[] stampFile(Mark mark, byte[] stamp) {
    var out = new WireWriter();
    out.writeLong(mark.entries());
    out.writeLong(mark.chain());
    out.writeBytes(stamp);
    return Checksum.seal(out.toBytes());
  }

  byte[] toBytes() {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    out.writeLong(seed);
    out.writeLong(mark.entries());
    out.writeLong(mark.chain());
    out.writeInt(mark.names());
    out.writeLong(mark.textBytes());
    out.writeInt(textChecksum);
    out.writeInt(locatorChecksum);
    return Checksum.seal(out.toBytes());
  }

  /// What the files really hold: all that is claimed, or nothing.
  Mark heldBy(ScratchFile text, ScratchFile locators) {
    try {
      if (text.checksum(mark.textBytes()) == textChecksum
          && locators.checksum(mark.locatorBytes()) == locatorChecksum) {
        return mark;
      }
      LOG.info("passing over the kept names, which fail their checksum");
    } catch (IOException unreadable) {
      LOG.info("passing over the kept names: {}", unreadable.toString());
    }
    return Mark.START;
  }
}
