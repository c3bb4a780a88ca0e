package reach.shard;

import java.util.BitSet;
import reach.manifest.Slot;
import reach.wire.Checksum;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// One replica's answers to one share of a slice's [LookUps]. The message is a version, these
/// fields as [WireWriter] writes them, and a CRC32C of it all.
///
/// @param digest see [LookUps#digest]
/// @param present counted from the share's first place
record ShareBits(int group, String sender, Slot slot, long digest, int share, BitSet present) {
  private static final int VERSION = 1;

  byte[] toBytes() {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    out.writeVarint(group);
    out.writeText(sender);
    slot.write(out);
    out.writeLong(digest);
    out.writeVarint(share);
    out.writeBytes(present.toByteArray());
    return Checksum.seal(out.toBytes());
  }

  /// Refuses a message that fails its checksum as `DAMAGED`.
  static ShareBits read(byte[] message) {
    var in = new WireReader(Checksum.unseal(message, "a replica's bits"));
    in.expectVersion("a replica's bits", VERSION);
    return new ShareBits(
        (int) in.readVarint(),
        in.readText(),
        Slot.read(in),
        in.readLong(),
        (int) in.readVarint(),
        BitSet.valueOf(in.readBytes()));
  }
}
