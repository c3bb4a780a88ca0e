package reach.stream;

import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A long poll for the steps after a snapshot, merged over a section's groups. A replica serves a
/// section of one group, and a relay any other.
///
/// It travels as a format version and then the fields in order.
///
/// @param wanted the newest snapshot that the caller knows to exist
record StepRequest(Groups section, long after, long wanted) {
  /// The two methods differ only so that the hedger keeps their health and latency apart.
  static final String TO_REPLICA = "stream.steps";

  static final String TO_RELAY = "stream.relay";

  private static final int VERSION = 2;

  byte[] toBytes() {
    var out = new WireWriter();
    out.writeVarint(VERSION);
    section.write(out);
    out.writeLong(after);
    out.writeLong(wanted);
    return out.toBytes();
  }

  static StepRequest read(byte[] message) {
    var in = new WireReader(message);
    in.expectVersion("a request for steps", VERSION);
    return new StepRequest(Groups.read(in), in.readLong(), in.readLong());
  }
}
