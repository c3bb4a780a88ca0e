package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import reach.plan.SizeTable;

/// Keeps the largest of the segments that it is offered, in whatever order they come.
///
/// Comparing names is slow. So those that tie for the last places are all kept if they fit in twice
/// the room, and are otherwise all left out.
final class Cell {
  private final IntArrayList segments = new IntArrayList();
  private final IntArrayList sizes = new IntArrayList();
  private final int room;
  private int floor = 1;

  Cell(int room) {
    this.room = room;
  }

  /// Returns the size under which no more may be offered.
  int offer(int segment, int size) {
    segments.add(segment);
    sizes.add(size);
    if (sizes.size() > 4 * room) {
      trim();
    }
    return floor;
  }

  /// The most households of a segment that it has left out, or 0.
  int cutoff() {
    return floor - 1;
  }

  void moveTo(IntArrayList kept) {
    if (sizes.size() > room) {
      trim();
    }
    kept.addAll(segments);
  }

  private void trim() {
    int[] numbers = segments.elements();
    int[] values = sizes.elements();
    int count = sizes.size();
    int last = SizeTable.sizeAtRank(values, count, room);
    int level = 0;
    for (int i = 0; i < count; i++) {
      level += values[i] >= last ? 1 : 0;
    }
    floor = level <= 2 * room || last == Integer.MAX_VALUE ? last : last + 1;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      numbers[kept] = numbers[i];
      values[kept] = values[i];
      kept += values[i] >= floor ? 1 : 0;
    }
    segments.size(kept);
    sizes.size(kept);
  }
}
