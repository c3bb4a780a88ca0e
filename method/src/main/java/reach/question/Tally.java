package reach.question;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import reach.wire.Radix;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Signed counts by ascending label. Groups hold different households, so their tallies add up.
///
/// It is held as it travels: in blocks, each of three lists of [packed
/// values][WireWriter#writePacked]. They are the gaps between labels, the counts' magnitudes, and
/// the places of the negative ones.
public final class Tally {
  public static final Tally EMPTY = new Builder().build();

  private static final int MAX_SORTED_BYTES = 256 << 10;

  /// A larger sum is taken for this many labels at a time, which stay in the processor's cache.
  private static final int WINDOW = 1 << 14;

  private static final int BLOCK = 512;

  private final byte[] entries;
  private final int limit;
  private final long households;

  private Tally(byte[] entries, int limit, long households) {
    this.households = households;
    this.entries = entries;
    this.limit = limit;
  }

  /// For a [Question.Growth] or a [Step], the change in the households that have a pair.
  public long households() {
    return households;
  }

  /// The bytes that its entries take.
  public int bytes() {
    return entries.length;
  }

  /// One more than the highest label.
  public int limit() {
    return limit;
  }

  /// Receives a tally's entries.
  @FunctionalInterface
  public interface Visitor {
    void visit(int label, int count);
  }

  /// Receives a few hundred of a tally's entries, in arrays of equal length.
  @FunctionalInterface
  public interface BlockVisitor {
    void visit(int[] labels, int[] counts);
  }

  /// Builds a tally from ascending labels.
  public static final class Builder {
    private final WireWriter out = new WireWriter();
    private final int[] gaps = new int[BLOCK];
    private final int[] counts = new int[BLOCK];
    private final int[] negatives = new int[BLOCK];
    private int heldNegatives;
    private int held;
    private int previous;

    /// Leaves a zero count out.
    public void add(int label, int count) {
      if (count != 0) {
        addEvenIfZero(label, count);
      }
    }

    public void addEvenIfZero(int label, int count) {
      gaps[held] = label - previous;
      counts[held] = Math.abs(count);
      negatives[heldNegatives] = held;
      heldNegatives += count >>> 31;
      previous = label;
      if (++held == BLOCK) {
        endBlock();
      }
    }

    private void endBlock() {
      if (held > 0) {
        out.writePacked(gaps, held);
        out.writePacked(counts, held);
        out.writePacked(negatives, heldNegatives);
        held = 0;
        heldNegatives = 0;
      }
    }

    /// About what its entries take so far.
    public int bytes() {
      return out.size();
    }

    public Tally build() {
      return build(0);
    }

    public Tally build(long households) {
      endBlock();
      return new Tally(out.toBytes(), out.size() == 0 ? 0 : previous + 1, households);
    }
  }

  /// The tally of all the parts' households. It lists every label that some part does.
  public static Tally sum(List<Tally> parts) {
    Builder sum = new Builder();
    if (parts.stream().mapToLong(Tally::bytes).sum() <= MAX_SORTED_BYTES) {
      sumBySorting(parts, sum);
    } else {
      sumByWindows(parts, sum);
    }
    return sum.build(parts.stream().mapToLong(Tally::households).sum());
  }

  /// Costs nothing for the labels that no part lists, and so suits a step's scattered changes.
  private static void sumBySorting(List<Tally> parts, Builder sum) {
    LongArrayList all = new LongArrayList();
    for (Tally part : parts) {
      part.forEachBlock(
          (labels, counts) -> {
            long[] block = new long[labels.length];
            for (int i = 0; i < block.length; i++) {
              block[i] = (long) labels[i] << Integer.SIZE | Integer.toUnsignedLong(counts[i]);
            }
            all.addElements(all.size(), block);
          });
    }
    int size = all.size();
    long[] sorted = Radix.sortByHighHalf(all.elements(), size);
    for (int i = 0; i < size; ) {
      int label = (int) (sorted[i] >>> Integer.SIZE);
      int count = (int) sorted[i++];
      while (i < size && sorted[i] >>> Integer.SIZE == label) {
        count = saturatedSum(count, (int) sorted[i++]);
      }
      sum.addEvenIfZero(label, count);
    }
  }

  /// Takes little memory however long the parts are.
  private static void sumByWindows(List<Tally> parts, Builder sum) {
    List<Cursor> cursors = parts.stream().map(part -> new Cursor(part.entries)).toList();
    int[] counts = new int[WINDOW];
    long[] touched = new long[WINDOW / Long.SIZE];
    for (long first; (first = lowestLabel(cursors)) != Cursor.END; ) {
      for (Cursor cursor : cursors) {
        for (; cursor.label - first < WINDOW; cursor.next()) {
          int at = (int) (cursor.label - first);
          counts[at] = saturatedSum(counts[at], cursor.count);
          touched[at >>> 6] |= 1L << at;
        }
      }
      for (int word = 0; word < touched.length; word++) {
        for (; touched[word] != 0; touched[word] &= touched[word] - 1) {
          int at = word * Long.SIZE + Long.numberOfTrailingZeros(touched[word]);
          sum.addEvenIfZero((int) first + at, counts[at]);
          counts[at] = 0;
        }
      }
    }
  }

  /// A count of [Integer#MAX_VALUE] stands for that many or more, and stays so.
  public static int saturatedSum(int count, int change) {
    return count == Integer.MAX_VALUE
        ? count
        : Math.clamp((long) count + change, -Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static long lowestLabel(List<Cursor> cursors) {
    long lowest = Cursor.END;
    for (Cursor cursor : cursors) {
      lowest = Math.min(lowest, cursor.label);
    }
    return lowest;
  }

  private static final class Cursor {
    static final long END = Long.MAX_VALUE;

    private final WireReader in;
    private int[] gaps = IntArrays.EMPTY_ARRAY;
    private int[] counts = IntArrays.EMPTY_ARRAY;
    private int at;
    long label;
    int count;

    Cursor(byte[] entries) {
      in = new WireReader(entries);
      next();
    }

    void next() {
      if (at < gaps.length || nextBlock()) {
        label += gaps[at];
        count = counts[at++];
      } else {
        label = END;
      }
    }

    private boolean nextBlock() {
      if (!in.hasMore()) {
        return false;
      }
      gaps = in.readPacked();
      counts = readCounts(in, gaps.length);
      at = 0;
      return true;
    }
  }

  private static int[] readCounts(WireReader in, int labels) {
    int[] counts = in.readPacked();
    require(labels > 0 && labels == counts.length, "a tally's columns do not match");
    for (int place : in.readPacked()) {
      require(place < counts.length, "a tally has a sign without a count");
      counts[place] = -counts[place];
    }
    return counts;
  }

  public void forEachBlock(BlockVisitor visitor) {
    WireReader in = new WireReader(entries);
    for (int label = 0; in.hasMore(); ) {
      int[] labels = in.readPacked();
      for (int i = 0; i < labels.length; i++) {
        label += labels[i];
        labels[i] = label;
      }
      visitor.visit(labels, readCounts(in, labels.length));
    }
  }

  /// The sum of the counts.
  public long total() {
    long total = 0;
    for (Cursor cursor = new Cursor(entries); cursor.label != Cursor.END; cursor.next()) {
      total += cursor.count;
    }
    return total;
  }

  public void forEach(Visitor visitor) {
    for (Cursor cursor = new Cursor(entries); cursor.label != Cursor.END; cursor.next()) {
      visitor.visit((int) cursor.label, cursor.count);
    }
  }

  public void write(WireWriter out) {
    out.writeBytes(entries);
    out.writeInt(limit);
    out.writeLong(households);
  }

  public static Tally read(WireReader in) {
    return new Tally(in.readBytes(), in.readInt(), in.readLong());
  }
}
