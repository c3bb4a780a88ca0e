package reach.catalog;

import java.util.List;
import reach.base.WireReader;
import reach.base.WireWriter;

/// What became of commands that were committed together.
///
/// @param results what [Machine#apply] made of each
/// @param nameLogLength the entries that the name log had at that point of the Raft log
public record Receipt(List<byte[]> results, long nameLogLength) {
  public byte[] toBytes() {
    var out = new WireWriter();
    out.writeBytes(Protocol.encodeNumber(nameLogLength));
    out.writeBytes(Protocol.encodeList(results));
    return out.toBytes();
  }

  public static Receipt fromBytes(byte[] message) {
    var in = new WireReader(message);
    long nameLogLength = Protocol.decodeNumber(in.readBytes());
    return new Receipt(Protocol.decodeList(in.readBytes()), nameLogLength);
  }
}
