package reach.question;

import reach.base.WireReader;
import reach.base.WireWriter;

/// Counts by ascending label, held as varint pairs of a label's gap and its count. Groups hold
/// different households, so their tallies add up.
public final class Tally {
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

  public void forEach(Visitor visitor) {
    WireReader in = new WireReader(entries);
    int label = 0;
    while (in.hasMore()) {
      label += (int) in.readVarint();
      visitor.visit(label, (int) in.readVarint());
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
