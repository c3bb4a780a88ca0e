package reach.sketch;

import static reach.base.Checks.require;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.WireReader;
import reach.base.WireWriter;

/// The pairs of the households in an [Arc], with at most `cap` segments for each household.
///
/// Segments appear as labels, and a capped household keeps its lowest, so the labelling is the
/// cap's order. Rows ascend by sampling hash and labels ascend in a row, so the same pairs always
/// give the same bytes, however they were split and merged.
public final class Sketch {
  public static final int UNCAPPED = Integer.MAX_VALUE;

  /// Everything two sketches must share to merge exactly.
  public record Terms(Arc arc, int cap, long snapshot) {
    public Terms {
      require(cap > 0, "a degree cap must be positive");
    }

    public Terms withLength(long length) {
      return new Terms(arc.withLength(length), cap, snapshot);
    }
  }

  private final Terms terms;
  private final int rows;
  final long[] hashes;
  final int[] placements;
  final int[] starts;
  final int[] labels;

  Sketch(Terms terms, int rows, long[] hashes, int[] placements, int[] starts, int[] labels) {
    this.terms = terms;
    this.rows = rows;
    this.hashes = hashes;
    this.placements = placements;
    this.starts = starts;
    this.labels = labels;
  }

  /// The sketch of all the parts' pairs. Associative, commutative and idempotent.
  public static Sketch merge(List<Sketch> parts) {
    Terms terms = parts.getFirst().terms;
    SketchBuilder merged = new SketchBuilder(terms);
    for (Sketch part : parts) {
      // Empty sketches are checked too: an idle shard can hold outdated terms.
      if (!part.terms.equals(terms)) {
        throw new Refusal(Reason.MISMATCH, "cannot merge %s with %s".formatted(terms, part.terms));
      }
      merged.addAll(part);
    }
    return merged.build();
  }

  /// Joins sketches of consecutive pieces of one arc, which need no sorting.
  public static Sketch concatenate(Terms terms, List<Sketch> pieces) {
    SketchBuilder joined = new SketchBuilder(terms);
    pieces.forEach(joined::addAll);
    return joined.buildInOrder();
  }

  public Terms terms() {
    return terms;
  }

  public Arc arc() {
    return terms.arc();
  }

  public int households() {
    return rows;
  }

  public int pairs() {
    return starts[rows];
  }

  /// Whether the cap may have removed a pair.
  public boolean capped() {
    for (int row = 0; row < rows; row++) {
      if (degree(row) == terms.cap()) {
        return true;
      }
    }
    return false;
  }

  /// This sketch at a lower threshold.
  public Sketch below(long length) {
    require(length <= arc().length(), "a sketch's threshold cannot be raised");
    int kept = rows;
    while (kept > 0 && hashes[kept - 1] >= length) {
      kept--;
    }
    return new Sketch(terms.withLength(length), kept, hashes, placements, starts, labels);
  }

  /// The pairs as a budget counts them: no household counts for more than a quarter, so that one
  /// giant cannot crowd out the sample.
  public long cost(int budget) {
    long cost = 0;
    for (int row = 0; row < rows; row++) {
      cost += rowCost(row, budget);
    }
    return cost;
  }

  /// This sketch at the highest threshold whose [#cost] is within the budget.
  public Sketch within(int budget) {
    int row = firstRowOver(budget, budget);
    return row < rows ? below(hashes[row]) : this;
  }

  /// This sketch at the lowest threshold that shows it to cost more than `share`, if there is one.
  public Sketch justOver(int share, int budget) {
    int row = firstRowOver(share, budget);
    return row < rows ? below(hashes[row] + 1) : this;
  }

  private int firstRowOver(int share, int budget) {
    long cost = 0;
    int row = 0;
    while (row < rows && (cost += rowCost(row, budget)) <= share) {
      row++;
    }
    return row;
  }

  /// One of two halves of the households, split by the lowest bit of their sampling hash.
  public Sketch half(boolean first) {
    SketchBuilder kept = new SketchBuilder(terms);
    for (int row = 0; row < rows; row++) {
      if (((hashes[row] & 1) == 0) == first) {
        kept.addRow(this, row);
      }
    }
    return kept.buildInOrder();
  }

  /// This sketch with only some labels. It equals a sketch of those alone if it is uncapped.
  public Sketch keeping(IntPredicate label) {
    SketchBuilder kept = new SketchBuilder(terms);
    for (int row = 0; row < rows; row++) {
      kept.addRow(this, row, label);
    }
    return kept.buildInOrder();
  }

  int degree(int row) {
    return starts[row + 1] - starts[row];
  }

  private int rowCost(int row, int budget) {
    return Math.min(degree(row), Math.max(1, budget / 4));
  }

  /// Writes the terms, the counts, and then each row: its hash, placement, degree and label gaps.
  public void write(WireWriter out) {
    arc().write(out);
    out.writeInt(terms.cap());
    out.writeLong(terms.snapshot());
    out.writeLongs(Arrays.copyOf(hashes, rows));
    out.writeInts(Arrays.copyOf(placements, rows));
    out.writeVarint(pairs());
    for (int row = 0; row < rows; row++) {
      out.writeVarint(degree(row));
      int previous = 0;
      for (int pair = starts[row]; pair < starts[row + 1]; pair++) {
        out.writeVarint(labels[pair] - previous);
        previous = labels[pair];
      }
    }
  }

  public static Sketch read(WireReader in) {
    Terms terms = new Terms(Arc.read(in), in.readInt(), in.readLong());
    long[] hashes = in.readLongs();
    int[] placements = in.readInts();
    require(hashes.length == placements.length, "a sketch's columns differ in length");
    int[] starts = new int[hashes.length + 1];
    int[] labels = new int[in.readCount(1)];
    int pair = 0;
    for (int row = 0; row < hashes.length; row++) {
      int degree = in.readCount(1);
      require(degree <= labels.length - pair, "a sketch has more pairs than it states");
      int label = 0;
      for (int i = 0; i < degree; i++) {
        label += (int) in.readVarint();
        labels[pair++] = label;
      }
      starts[row + 1] = pair;
    }
    return new Sketch(terms, hashes.length, hashes, placements, starts, labels);
  }
}
