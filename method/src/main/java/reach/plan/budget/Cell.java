package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import reach.plan.Best;
import reach.plan.SizeTable;

/// Keeps the largest of the segments that it is offered, in whatever order they come.
///
/// Comparing names is slow, so those that tie for the last places are all left out, unless that
/// would leave it under half full.
final class Cell {
  private final IntArrayList segments = new IntArrayList();
  private final IntArrayList sizes = new IntArrayList();
  private final int room;
  private int cutoff;
  private int floor;

  Cell(int room) {
    this.room = room;
  }

  /// Returns the size under which no more need be offered.
  int offer(int segment, int size, IntComparator ties) {
    segments.add(segment);
    sizes.add(size);
    if (sizes.size() > 3 * room) {
      trim(ties);
    }
    return floor;
  }

  /// The size of the largest segment that it has left out, or 0.
  int cutoff() {
    return cutoff;
  }

  void moveTo(IntArrayList kept, IntComparator ties) {
    if (sizes.size() > room) {
      trim(ties);
    }
    kept.addAll(segments);
  }

  private void trim(IntComparator ties) {
    cutoff = SizeTable.sizeAtRank(sizes.elements(), sizes.size(), room);
    IntArrayList level = new IntArrayList();
    int kept = 0;
    for (int i = 0; i < sizes.size(); i++) {
      if (sizes.getInt(i) > cutoff) {
        segments.set(kept, segments.getInt(i));
        sizes.set(kept++, sizes.getInt(i));
      } else if (sizes.getInt(i) == cutoff) {
        level.add(segments.getInt(i));
      }
    }
    segments.size(kept);
    sizes.size(kept);
    floor = 2 * kept >= room ? cutoff + 1 : cutoff;
    if (2 * kept >= room) {
      return;
    }
    Best last = new Best(room - kept, ties);
    level.forEach((int segment) -> last.offer(segment));
    for (int segment : last.take()) {
      segments.add(segment);
      sizes.add(cutoff);
    }
  }
}
