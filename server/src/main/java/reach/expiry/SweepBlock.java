package reach.expiry;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.manifest.client.DiskRoom;
import reach.question.Tally;
import reach.sketch.Arc;

/// One step of a sweep.
///
/// @param arc the households that it takes, which are all unless it has one segment
/// @param pairs the most that it changes, which are in `changedSegments` of its segments
/// @param next the segment that the sweep goes on with
/// @param waiting the first segment that it leaves out for lack of room
record SweepBlock(
    RoaringBitmap segments,
    Arc arc,
    int changedSegments,
    long pairs,
    int next,
    @Nullable Integer waiting) {
  /// Several segments, or a part of one, take no more of the disks' room than one part in this
  /// many. The rest after them is then too short for another gateway to join in.
  private static final int BLOCKS_IN_ROOM = 16;

  /// Takes the households of one segment in an arc.
  static SweepBlock part(int segment, Arc arc, long pairs) {
    int next = arc.start() + arc.length() == Arc.CIRCLE ? segment + 1 : segment;
    return new SweepBlock(RoaringBitmap.bitmapOf(segment), arc, 1, pairs, next, null);
  }

  /// The most pairs that several segments, or a part of one, may change.
  static long smallPairs(DiskRoom room) {
    return room.mostPairs() / BLOCKS_IN_ROOM;
  }

  /// Where the sweep goes on in [#next].
  long nextPosition() {
    return (arc.start() + arc.length()) % Arc.CIRCLE;
  }

  boolean fits(DiskRoom room) {
    return changedSegments > 1 ? pairs <= smallPairs(room) : room.has(1, pairs);
  }

  /// The start of this block that fits.
  ///
  /// @param due by segment, the pairs that would change
  /// @param splits whether it ends before a segment that must be split. Otherwise it leaves out
  ///   those that would not fit even alone.
  SweepBlock cutTo(DiskRoom room, Tally due, boolean splits) {
    Map<Integer, Integer> bySegment = new TreeMap<>();
    due.forEach(bySegment::put);
    var passed = new RoaringBitmap();
    int changed = 0;
    long sum = 0;
    int end = next;
    for (var each : bySegment.entrySet()) {
      int count = each.getValue();
      if (!splits && count > room.mostPairs(1, count)) {
        passed.add(each.getKey());
      } else if ((!splits && changed == 0) || sum + count <= smallPairs(room)) {
        changed++;
        sum += count;
      } else {
        end = each.getKey();
        break;
      }
    }
    RoaringBitmap kept = RoaringBitmap.andNot(segments.selectRange(0, end), passed);
    return new SweepBlock(kept, arc, changed, sum, end, passed.isEmpty() ? null : passed.first());
  }
}
