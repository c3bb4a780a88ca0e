package reach.question;

import java.util.List;
import reach.base.WireReader;
import reach.base.WireWriter;

/// Counts by ascending label, held as varint pairs of a label's gap and its count. Groups hold
/// different households, so their tallies add up.
public final class Tally {
  public static final Tally EMPTY = new Builder().build();

  /// A sum is taken for this many labels at a time, which stay in the processor's cache.
  private static final int WINDOW = 1 << 14;

  /// Entries are decoded this many ahead, so that a visitor's cache misses overlap.
  private static final int BATCH = 128;

  private final byte[] entries;
  private final int limit;
  private final int households;

  private Tally(byte[] entries, int limit, int households) {
    this.households = households;
    this.entries = entries;
    this.limit = limit;
  }

  /// For a [Question.Growth], the households that got their first pair, in any segment.
  public int households() {
    return households;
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

  /// Builds a tally from ascending labels. Zero counts are left out.
  public static final class Builder {
    private final WireWriter out = new WireWriter();
    private int previous;

    public void add(int label, int count) {
      if (count != 0) {
        out.writeVarint(label - previous);
        out.writeVarint(count);
        previous = label;
      }
    }

    public Tally build() {
      return build(0);
    }

    public Tally build(int households) {
      return new Tally(out.toBytes(), out.size() == 0 ? 0 : previous + 1, households);
    }
  }

  /// The tally of all the parts' households.
  public static Tally sum(List<Tally> parts) {
    List<Cursor> cursors = parts.stream().map(part -> new Cursor(part.entries)).toList();
    int[] counts = new int[WINDOW];
    long[] touched = new long[WINDOW / Long.SIZE];
    Builder sum = new Builder();
    for (long first; (first = lowestLabel(cursors)) != Cursor.END; ) {
      for (Cursor cursor : cursors) {
        for (; cursor.label - first < WINDOW; cursor.next()) {
          int at = (int) (cursor.label - first);
          counts[at] += cursor.count;
          touched[at >>> 6] |= 1L << at;
        }
      }
      for (int word = 0; word < touched.length; word++) {
        for (; touched[word] != 0; touched[word] &= touched[word] - 1) {
          int at = word * Long.SIZE + Long.numberOfTrailingZeros(touched[word]);
          sum.add((int) first + at, counts[at]);
          counts[at] = 0;
        }
      }
    }
    return sum.build(parts.stream().mapToInt(Tally::households).sum());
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
    long label;
    int count;

    Cursor(byte[] entries) {
      in = new WireReader(entries);
      next();
    }

    void next() {
      if (in.hasMore()) {
        label += in.readVarint();
        count = (int) in.readVarint();
      } else {
        label = END;
      }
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
    int[] labels = new int[BATCH];
    int[] counts = new int[BATCH];
    for (Cursor cursor = new Cursor(entries); cursor.label != Cursor.END; ) {
      int size = 0;
      for (; size < BATCH && cursor.label != Cursor.END; cursor.next()) {
        labels[size] = (int) cursor.label;
        counts[size++] = cursor.count;
      }
      for (int i = 0; i < size; i++) {
        visitor.visit(labels[i], counts[i]);
      }
    }
  }

  public void write(WireWriter out) {
    out.writeBytes(entries);
    out.writeInt(limit);
    out.writeInt(households);
  }

  public static Tally read(WireReader in) {
    return new Tally(in.readBytes(), in.readInt(), in.readInt());
  }
}
