package reach.plan.like;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import reach.question.Tally;

/// Counts how often each segment occurs, in a byte a segment. So the counts of millions stay in the
/// processor's cache, and only one occurrence in 256 goes to a hash table.
final class Occurrences {
  private static final int CARRY = 1 << Byte.SIZE;

  private final byte[] lowBits;
  private final Int2IntOpenHashMap carried = new Int2IntOpenHashMap();

  /// @param limit segments from this number on are passed over
  Occurrences(int limit) {
    lowBits = new byte[limit];
  }

  void addAll(int[] segments) {
    for (int segment : segments) {
      if (segment < lowBits.length && ++lowBits[segment] == 0) {
        carried.addTo(segment, CARRY);
      }
    }
  }

  /// Visits the segments that occur at least `least` times, which is 1 or more, by rising number.
  void forEach(long least, Tally.Visitor visitor) {
    int[] frequent = carried.keySet().toIntArray();
    Arrays.sort(frequent);
    int from = 0;
    for (int segment : frequent) {
      visitRare(from, segment, least, visitor);
      int count = carried.get(segment) + Byte.toUnsignedInt(lowBits[segment]);
      if (count >= least) {
        visitor.visit(segment, count);
      }
      from = segment + 1;
    }
    visitRare(from, lowBits.length, least, visitor);
  }

  private void visitRare(int from, int to, long least, Tally.Visitor visitor) {
    for (int segment = from; segment < to; segment++) {
      int count = Byte.toUnsignedInt(lowBits[segment]);
      if (count >= least) {
        visitor.visit(segment, count);
      }
    }
  }
}
