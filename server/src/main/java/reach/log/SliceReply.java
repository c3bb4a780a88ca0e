package reach.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.manifest.Slot;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A log node's reply to a replica: its next slices, from where its last reply ended.
///
/// @param first the slot of the first slice, if there is one. The others' follow it with no break.
/// @param cut whether the last slice goes on in the next reply
record SliceReply(Slot first, List<byte[]> slices, boolean cut) {
  static final SliceReply NONE = new SliceReply(new Slot(0, 0), List.of(), false);

  /// The first `limit` bytes after the first `skip`. Only a slice that cannot fit is cut.
  static SliceReply of(Slot first, List<byte[]> whole, int skip, int limit) {
    var slices = new ArrayList<byte[]>();
    int room = limit;
    for (byte[] slice : whole) {
      int from = slices.isEmpty() ? skip : 0;
      if (slice.length - from > room) {
        return slices.isEmpty()
            ? new SliceReply(first, List.of(Arrays.copyOfRange(slice, from, from + room)), true)
            : new SliceReply(first, slices, false);
      }
      slices.add(from == 0 ? slice : Arrays.copyOfRange(slice, from, slice.length));
      room -= slice.length - from;
    }
    return new SliceReply(first, slices, false);
  }

  int mostBytes() {
    return new Slices(slices).mostBytes();
  }

  /// The replies for several groups, one after the other.
  static byte[] toBytes(List<SliceReply> replies) {
    var out = new WireWriter(replies.stream().mapToInt(SliceReply::mostBytes).sum());
    for (SliceReply reply : replies) {
      new Slices(reply.slices).write(out);
      reply.first.write(out);
      out.writeVarint(reply.cut ? 1 : 0);
    }
    return out.toBytes();
  }

  static List<SliceReply> fromBytes(byte[] message) {
    var in = new WireReader(message);
    var replies = new ArrayList<SliceReply>();
    do {
      List<byte[]> slices = Slices.read(in).slices();
      replies.add(new SliceReply(Slot.read(in), slices, in.readVarint() != 0));
    } while (in.hasMore());
    return replies;
  }
}
