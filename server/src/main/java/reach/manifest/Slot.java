package reach.manifest;

import java.util.ArrayList;
import java.util.List;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// A block's place in the log. Its number is the one after the last block's, except at a [Skip].
///
/// The catalog can go back to old disks, and use a number again, only in a new [reach.catalog.Era].
/// So two logs that share a slot share every block up to it.
///
/// @param era the one that committed it; 0 before release 0.6.0, and for an origin
public record Slot(long snapshot, long era) {
  /// A slot that is not the [#next] of the one before. The others need not be stored or sent.
  ///
  /// @param index its place in a list
  public record Break(int index, Slot slot) {}

  public Slot next() {
    return new Slot(snapshot + 1, era);
  }

  /// How many of some ascending slots are at or before a snapshot.
  public static int countThrough(List<Slot> slots, long snapshot) {
    int low = 0;
    for (int high = slots.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (slots.get(middle).snapshot <= snapshot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public static List<Break> breaks(Slot before, List<Slot> slots) {
    var breaks = new ArrayList<Break>();
    for (int i = 0; i < slots.size(); i++) {
      if (!slots.get(i).equals((i == 0 ? before : slots.get(i - 1)).next())) {
        breaks.add(new Break(i, slots.get(i)));
      }
    }
    return breaks;
  }

  /// The reverse of [#breaks].
  public static List<Slot> following(Slot before, int count, List<Break> breaks) {
    var slots = new ArrayList<Slot>(count);
    for (int i = 0, taken = 0; i < count; i++) {
      boolean broken = taken < breaks.size() && breaks.get(taken).index == i;
      slots.add(broken ? breaks.get(taken++).slot : (i == 0 ? before : slots.getLast()).next());
    }
    return slots;
  }

  public void write(WireWriter out) {
    out.writeVarint(snapshot);
    out.writeVarint(era);
  }

  public static Slot read(WireReader in) {
    return new Slot(in.readVarint(), in.readVarint());
  }
}
