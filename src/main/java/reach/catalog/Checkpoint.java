package reach.catalog;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import reach.base.Checksum;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.WireReader;
import reach.base.WireWriter;

/// The catalog's state after one entry. It counts the name log's entries, and does not copy them.
///
///     bytes  field
///         4  magic "RCKP"
///    varint  format version
///      text  cluster id
///       8+8  term and index of the last entry applied
///         8  entries in the name log
///     bytes  the machine's state
///         4  CRC32C of everything above
@SuppressWarnings("ArrayRecordComponent")
record Checkpoint(Position position, long names, byte[] state) {
  private static final int MAGIC = 0x504B4352;
  private static final int VERSION = 1;

  byte[] encode(String clusterId) {
    WireWriter out = new WireWriter(state.length + 128);
    out.writeInt(MAGIC);
    out.writeVarint(VERSION);
    out.writeText(clusterId);
    out.writeLong(position.term());
    out.writeLong(position.index());
    out.writeLong(names);
    out.writeBytes(state);
    out.writeInt(0);
    byte[] file = out.toBytes();
    littleEndian(file).putInt(file.length - 4, Checksum.of(file, 0, file.length - 4));
    return file;
  }

  /// Refuses as `DAMAGED`, or as `MISMATCH` for a whole file of another version.
  static Checkpoint decode(byte[] file, String clusterId) {
    WireReader in = new WireReader(file);
    if (file.length < 8
        || littleEndian(file).getInt(file.length - 4) != Checksum.of(file, 0, file.length - 4)
        || in.readInt() != MAGIC) {
      throw new Refusal(Reason.DAMAGED, "the catalog's checkpoint fails its checksum");
    }
    in.expectVersion("the catalog's checkpoint", VERSION);
    String owner = in.readText();
    if (!owner.equals(clusterId)) {
      throw new Refusal(
          Reason.DAMAGED,
          "the catalog's checkpoint is of cluster %s, not %s".formatted(owner, clusterId));
    }
    return new Checkpoint(
        new Position(in.readLong(), in.readLong()), in.readLong(), in.readBytes());
  }

  private static ByteBuffer littleEndian(byte[] file) {
    return ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
  }
}
