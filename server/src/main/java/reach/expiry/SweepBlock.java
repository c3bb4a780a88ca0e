package reach.expiry;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.manifest.client.DiskRoom;
import reach.question.Tally;

/// One step of a sweep.
///
/// @param pairs the most that it changes, which are in `changedSegments` of its segments
/// @param next the segment that the sweep goes on with
/// @param waiting the first segment that it leaves out for lack of room
record SweepBlock(
    RoaringBitmap segments, int changedSegments, long pairs, int next, @Nullable Integer waiting) {
  /// Several segments take no more of the disks' room than one part in this many. The rest after
  /// them is then too short for another gateway to join in.
  private static final int BLOCKS_IN_ROOM = 16;

  boolean fits(DiskRoom room) {
    return changedSegments > 1 ? isSmall(pairs, room) : room.has(1, pairs);
  }

  /// The start of this block that fits, without the segments that would not fit even alone.
  ///
  /// @param due by segment, the pairs that would change
  SweepBlock cutTo(DiskRoom room, Tally due) {
    Map<Integer, Integer> bySegment = new TreeMap<>();
    due.forEach(bySegment::put);
    var passed = new RoaringBitmap();
    int changed = 0;
    long sum = 0;
    int end = next;
    for (var each : bySegment.entrySet()) {
      int count = each.getValue();
      if (count > room.mostPairs(1, count)) {
        passed.add(each.getKey());
      } else if (changed == 0 || isSmall(sum + count, room)) {
        changed++;
        sum += count;
      } else {
        end = each.getKey();
        break;
      }
    }
    RoaringBitmap kept = RoaringBitmap.andNot(segments.selectRange(0, end), passed);
    return new SweepBlock(kept, changed, sum, end, passed.isEmpty() ? null : passed.first());
  }

  private static boolean isSmall(long pairs, DiskRoom room) {
    return pairs <= room.mostPairs() / BLOCKS_IN_ROOM;
  }
}
