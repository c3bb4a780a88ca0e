package reach.sketch;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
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

    for (Sketch part : parts) {
      // Empty sketches are checked too: an idle shard can hold outdated terms.
      if (!part.terms.equals(terms)) {
        throw new Refusal(Reason.MISMATCH, "cannot merge %s with %s".formatted(terms, part.terms));
      }
    }
    return SketchBuilder.holding(terms, parts).build();
  }

  /// Joins sketches of consecutive pieces of one arc, which need no sorting.
  public static Sketch concatenate(Terms terms, List<Sketch> pieces) {
    return SketchBuilder.holding(terms, pieces).buildInOrder();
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
    SketchBuilder kept = new SketchBuilder(terms, rows * 3 / 5, pairs() * 3 / 5);
    for (int row = 0; row < rows; row++) {
      if (((hashes[row] & 1) == 0) == first) {
        kept.addRow(this, row);
      }
    }
    return kept.buildInOrder();
  }

  /// This sketch with only a pool's labels. It equals a sketch of those alone if it is uncapped.
  public Sketch keeping(PoolSieve pool) {
    SketchBuilder kept = new SketchBuilder(terms);
    int[] copy = IntArrays.EMPTY_ARRAY;
    for (int row = 0; row < rows; row++) {
      copy = IntArrays.grow(copy, degree(row), 0);
      System.arraycopy(labels, starts[row], copy, 0, degree(row));
      int count = pool.keep(copy, degree(row));
      if (count > 0) {
        kept.append(hashes[row], placements[row], copy, 0, count);
      }
    }
    return kept.buildInOrder();
  }

  /// The households that each of some distinct labels adds to those before it in the list.
  public int[] gainsOf(int[] ordered) {
    Ranks ranks = new Ranks(ordered);
    int[] gains = new int[ordered.length + 1];
    for (int row = 0; row < rows; row++) {
      gains[ranks.lowest(labels, starts[row], starts[row + 1])]++;
    }
    return Arrays.copyOf(gains, ordered.length);
  }

  int degree(int row) {
    return starts[row + 1] - starts[row];
  }

  private int rowCost(int row, int budget) {
    return Math.min(degree(row), Math.max(1, budget / 4));
  }

  /// Writes the terms, and then the rows' hashes, placements, degrees and the gaps between labels.
  public void write(WireWriter out) {
    arc().write(out);
    out.writeInt(terms.cap());
    out.writeLong(terms.snapshot());
    out.writeLongs(Arrays.copyOf(hashes, rows));
    out.writeInts(Arrays.copyOf(placements, rows));
    int[] degrees = new int[rows];
    Arrays.setAll(degrees, this::degree);
    out.writePacked(degrees, rows);
    int[] gaps = new int[pairs()];
    for (int pair = 1; pair < gaps.length; pair++) {
      gaps[pair] = labels[pair] - labels[pair - 1];
    }
    for (int row = 0; row < rows; row++) {
      gaps[starts[row]] = labels[starts[row]];
    }
    out.writePacked(gaps, gaps.length);
  }

  public static Sketch read(WireReader in) {
    Terms terms = new Terms(Arc.read(in), in.readInt(), in.readLong());
    long[] hashes = in.readLongs();
    int[] placements = in.readInts();
    int[] degrees = in.readPacked();
    int[] labels = in.readPacked();
    int rows = hashes.length;
    require(
        placements.length == rows && degrees.length == rows, "a sketch's columns differ in length");
    int[] starts = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      require(
          degrees[row] > 0 && degrees[row] <= labels.length - starts[row],
          "a sketch's rows do not match its pairs");
      starts[row + 1] = starts[row] + degrees[row];
      long label = 0;
      for (int pair = starts[row], end = starts[row + 1]; pair < end; pair++) {
        label += labels[pair];
        labels[pair] = (int) label;
      }
      require(label <= Integer.MAX_VALUE, "a sketch has an impossible label");
    }
    return new Sketch(terms, rows, hashes, placements, starts, labels);
  }
}
