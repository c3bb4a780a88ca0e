package reach.solver;

import reach.plan.SizeTable;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The segments' sizes at a snapshot, for the holder to change.
record Sizes(long snapshot, SizeTable table) {
  byte[] pack() {
    WireWriter out = new WireWriter(table.limit() + 64);
    out.writeLong(snapshot);
    table.write(out);
    return out.toBytes();
  }

  static Sizes unpack(byte[] packed) {
    WireReader in = new WireReader(packed);
    return new Sizes(in.readLong(), SizeTable.read(in));
  }
}
