package reach.plan;

import java.util.Arrays;

/// A bitmap of about so many of the largest segments: all that are over some size. It lets a search
/// for a pool's largest skip the others, and changes only speed. Not thread-safe.
final class LargeSegments {
  final int aim;

  private long[] marks = new long[0];
  private int cutoff;
  private int count;

  /// The count when `cutoff` was chosen.
  private int chosenCount;

  LargeSegments(int aim) {
    this.aim = aim;
  }

  LargeSegments copy() {
    LargeSegments copy = new LargeSegments(aim);
    copy.marks = marks.clone();
    copy.cutoff = cutoff;
    copy.count = count;
    copy.chosenCount = chosenCount;
    return copy;
  }

  /// Makes room for the segments below a multiple of 64.
  void growTo(int limit) {
    marks = Arrays.copyOf(marks, limit / Long.SIZE);
  }

  /// Makes a flag negative for each size that its change takes across the cutoff.
  void findCrossings(int[] sizes, int[] changes, int[] flags) {
    for (int i = 0; i < flags.length; i++) {
      flags[i] |= (cutoff - sizes[i]) ^ (cutoff - sizes[i] - changes[i]);
    }
  }

  void resize(int segment, int before, int size) {
    if ((before > cutoff) != (size > cutoff)) {
      marks[segment / Long.SIZE] ^= 1L << segment;
      count += size > before ? 1 : -1;
    }
  }

  boolean hasDrifted() {
    return count > 3 * aim / 2 || count < 2 * chosenCount / 3;
  }

  void reset(SizeTable.Leaders largest) {
    Arrays.fill(marks, 0);
    Arrays.stream(largest.segments()).forEach(s -> marks[s / Long.SIZE] |= 1L << s);
    cutoff = largest.cutoff();
    count = largest.segments().length;
    chosenCount = cutoff == 0 ? 0 : count;
  }

  /// Cuts a bitmap down to its large segments if more than `wanted` remain, and says whether it
  /// did.
  boolean narrow(long[] pool, int wanted) {
    int end = wanted < count ? Math.min(pool.length, marks.length) : 0;
    int shared = 0;
    for (int word = 0; word < end; word++) {
      shared += Long.bitCount(pool[word] & marks[word]);
    }
    for (int word = 0; shared > wanted && word < end; word++) {
      pool[word] &= marks[word];
    }
    return shared > wanted;
  }
}
