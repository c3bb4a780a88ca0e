package reach.names;

import static reach.names.NameText.CHUNK;
import static reach.names.NameText.CHUNK_BITS;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.Container;

/// The numbers of one full chunk, or of a stretch of one, sorted by name. Immutable.
final class ChunkOrder {
  private static final int KEY_BYTES = 5;

  /// Is told of a name that has a prefix.
  @FunctionalInterface
  interface Visitor {
    /// Returns whether it wants more names with this prefix.
    boolean visit(int prefix, int number);
  }

  private final NameText text;
  private final int first;
  private final char[] order;

  /// @param order what [#sort(NameText, int, int)] gives
  ChunkOrder(NameText text, int first, char[] order) {
    this.text = text;
    this.first = first;
    this.order = order;
  }

  /// For each rank, the name's place among so many from `first` on.
  static char[] sort(NameText text, int first, int count) {
    long[] keys = new long[count];
    Arrays.setAll(keys, index -> index);
    // Each read checks the name, and the sort needs it once for every few bytes that it shares.
    byte[][] names = new byte[count][];
    Arrays.setAll(names, index -> text.bytes(first + index));
    sort(names, keys, 0, count, 0);
    char[] order = new char[count];
    for (int rank = 0; rank < count; rank++) {
      order[rank] = (char) keys[rank];
    }
    return order;
  }

  /// Visits each name that has one of the prefixes. Each search starts where the last ended.
  void match(SortedPrefixes prefixes, Visitor visitor) {
    int rank = 0;
    for (int next = 0; next < prefixes.size() && rank < order.length; next++) {
      rank = gallop(rank, prefixes, next, 0);
      int end = gallop(rank, prefixes, next, 1);
      while (rank < end && visitor.visit(next, first + order[rank])) {
        rank++;
      }
      rank = end;
    }
  }

  /// Whether one of the prefixes begins every name.
  boolean isCoveredBy(SortedPrefixes prefixes) {
    int prefix = prefixes.search(name(0));
    return prefix >= 0 && prefixes.compare(name(order.length - 1), prefix) == 0;
  }

  /// For a full chunk. Visits the members that follow a name, in order, for as long as the visitor
  /// returns true.
  void visitAfter(Container members, byte[] after, IntPredicate visitor) {
    int rank = 0;
    for (int high = after.length == 0 ? 0 : CHUNK; rank < high; ) {
      int middle = (rank + high) >>> 1;
      if (Arrays.compareUnsigned(name(middle), after) <= 0) {
        rank = middle + 1;
      } else {
        high = middle;
      }
    }
    BitmapContainer bits = members.toBitmapContainer();
    while (rank < CHUNK && (!bits.contains(order[rank]) || visitor.test(first + order[rank]))) {
      rank++;
    }
  }

  /// The first rank from `from` on whose name compares to the prefix as `atLeast` or more.
  private int gallop(int from, SortedPrefixes prefixes, int prefix, int atLeast) {
    int low = from;
    int high = from;
    for (int step = 1;
        high < order.length && prefixes.compare(name(high), prefix) < atLeast;
        step *= 4) {
      low = high + 1;
      high = Math.min(order.length, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (prefixes.compare(name(middle), prefix) < atLeast) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private byte[] name(int rank) {
    return text.bytes(first + order[rank]);
  }

  /// Sorts names that share their first `depth` bytes, as primitive keys: five more bytes, how many
  /// remain (so that an end comes before a zero byte), and the place in the chunk.
  private static void sort(byte[][] names, long[] keys, int from, int to, int depth) {
    for (int i = from; i < to; i++) {
      int index = (char) keys[i];
      byte[] name = names[index];
      int remaining = name.length - depth;
      long mask = -1L << (Byte.SIZE * (Long.BYTES - Math.min(remaining, KEY_BYTES)));
      long digits = (NameWords.word(name, depth) & mask) >>> 1;
      keys[i] = digits | (long) Math.min(remaining, KEY_BYTES + 1) << CHUNK_BITS | index;
    }
    Arrays.sort(keys, from, to);
    for (int start = from, end; start < to; start = end) {
      end = start + 1;
      while (end < to && keys[end] >>> CHUNK_BITS == keys[start] >>> CHUNK_BITS) {
        end++;
      }
      if (end - start > 1) {
        sort(names, keys, start, end, depth + KEY_BYTES);
      }
    }
  }
}
