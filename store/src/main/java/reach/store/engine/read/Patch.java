package reach.store.engine.read;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import reach.store.PairBuffer;
import reach.store.record.Merge;
import reach.store.record.Records;

/// A few changes to one decoded list or row, in any order. A pair may have several. It is reused,
/// by one thread.
final class Patch {
  static final boolean VEC = Tune.of("vec", 0) == 1;
  /// Each is the low half of its record with the top bit flipped, so that they sort as ints.
  private int[] changes = new int[64];

  private int size;

  /// Empties it, and makes room for this many changes.
  void start(int most) {
    changes = IntArrays.grow(changes, most, 0);
    size = 0;
  }

  /// Takes the low half of a record, if that is in a range.
  void add(int change, MinorRange range) {
    if (range.holds(Records.minor(change))) {
      changes[size++] = change ^ Integer.MIN_VALUE;
    }
  }

  /// Appends the ascending minor numbers in `[from, to)` to a buffer, as the changes leave them.
  void apply(int[] minors, int from, int to, PairBuffer buffer) {
    if (size > 1) {
      Arrays.sort(changes, 0, size);
    }
    buffer.reserve(to - from + size);
    int[] out = buffer.values;
    int at = buffer.size;
    int next = from;
    for (int i = 0; i < size; ) {
      int minor = minorAt(i);
      int sum = 0;
      do {
        sum += Records.sign(changes[i++]);
      } while (i < size && minorAt(i) == minor);
      int stop = next;
      if (VEC) {
        stop += VectorMinors.copyBelow(minors, next, to, minor, out, at);
        at += stop - next;
        while (stop < to && minors[stop] < minor) {
          out[at++] = minors[stop++];
        }
      } else {
      stop = MinorRange.advance(minors, next, to, minor);
      System.arraycopy(minors, next, out, at, stop - next);
      at += stop - next;
      }
      int present = stop < to && minors[stop] == minor ? 1 : 0;
      next = stop + present;
      sum += present;
      if ((sum & ~1) != 0) {
        throw Merge.badSum();
      }
      out[at] = minor;
      at += sum;
    }
    System.arraycopy(minors, next, out, at, to - next);
    buffer.size = at + to - next;
  }

  private int minorAt(int index) {
    return Records.minor(changes[index] ^ Integer.MIN_VALUE);
  }
}
