package reach.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reach.question.Question;
import reach.sketch.Arc;
import reach.sketch.Households;
import reach.sketch.Sketch;

/// A stretch of a read that can be asked of the shards in one round, or split if it is too heavy.
sealed interface Page {
  /// A page's bounds, in ordinary pages' weights.
  ///
  /// @param full it is split if it weighs more
  /// @param least the groups may send this much in all, however low the guess is
  /// @param most they may send up to this much, in case the guess is low
  record Room(double full, double least, double most) {
    static final Room COLUMNS = new Room(1, 1 / 3.0, 1.5);

    /// Every page of a target's columns may scan all its rows, so these pages are larger. And
    /// rivals can lie wholly inside a target, and be far longer than their guesses.
    static final Room TARGET_COLUMNS = new Room(2, 1, 2.25);

    /// Rows that do not fit cost a round, but no work is wasted.
    static final Room ROWS = new Room(1, 1 / 3.0, 1);
  }

  /// A guess at its sketch's weight.
  double weight();

  /// The most that one household can add to a group's sketch beyond its fair share.
  int unevenness();

  Room room();

  Question question(int maxWeight);

  /// About this many pages that make up this one, in order. Empty if it is one column or one row.
  List<? extends Page> split(int parts);

  /// The columns from `from` up to `to`.
  ///
  /// @param groups each sends a length for every column, empty or not
  record OfColumns(Source.ColumnRead read, int from, int to, int groups) implements Page {
    @Override
    public double weight() {
      double pairs = Arrays.stream(read.lengths(), from, to).sum();
      return pairs
          + Sketch.HOUSEHOLD_WEIGHT * Math.min(pairs, read.households())
          + (double) (to - from) * groups / 2;
    }

    @Override
    public int unevenness() {
      return to - from;
    }

    @Override
    public Room room() {
      return read.audience().isSelective() ? Room.TARGET_COLUMNS : Room.COLUMNS;
    }

    @Override
    public Question question(int maxWeight) {
      return new Question.ColumnsOf(
          read.audience(),
          Arrays.copyOfRange(read.segments(), from, to),
          read.arc(),
          read.countSampled() && from == 0,
          maxWeight);
    }

    @Override
    public List<OfColumns> split(int parts) {
      List<OfColumns> pages = new ArrayList<>();
      double each = IntStream.range(from, to).mapToDouble(this::weightOf).sum() / parts;
      double filled = 0;
      int first = from;
      for (int column = from; column < to && to - from > 1; column++) {
        filled += weightOf(column);
        if (filled >= each || (column >= to - 2 && first == from) || column == to - 1) {
          pages.add(new OfColumns(read, first, column + 1, groups));
          first = column + 1;
          filled = 0;
        }
      }
      return pages;
    }

    private double weightOf(int column) {
      return read.lengths()[column] + groups / 2.0;
    }
  }

  /// The rows on a part of a read's arc, and then of some of its listed households.
  record OfRows(Source.RowRead read, Arc arc, Households listed) implements Page {
    /// Longer rows are rare enough to be worth a second round.
    private static final int MAX_UNEVENNESS = 16_384;

    @Override
    public double weight() {
      return (onArc() + listed.size()) * (read.meanDegree() + Sketch.HOUSEHOLD_WEIGHT);
    }

    private double onArc() {
      return read.households() * (double) arc.length() / (double) Math.max(1, read.arc().length());
    }

    @Override
    public int unevenness() {
      return Math.min(read.cap(), MAX_UNEVENNESS);
    }

    @Override
    public Room room() {
      return Room.ROWS;
    }

    /// The same households with every row left out.
    OfRows degreesOnly() {
      return new OfRows(
          new Source.RowRead(
              read.audience(), read.arc(), read.listed(), read.segments(), 0, read.households(), 0),
          arc,
          listed);
    }

    @Override
    public Question question(int maxWeight) {
      return new Question.RowsOf(
          read.audience(), arc, listed, read.segments(), read.cap(), maxWeight);
    }

    @Override
    public List<OfRows> split(int parts) {
      Arc none = arc.withLength(0);
      if (arc.length() > 0 && listed.size() > 0) {
        return List.of(new OfRows(read, arc, Households.NONE), new OfRows(read, none, listed));
      }
      int count = (int) Math.min(parts, Math.max(arc.length(), listed.size()));
      return IntStream.range(0, count > 1 ? count : 0)
          .mapToObj(
              i ->
                  new OfRows(
                      read, arc.part(i, count), listed.range(edge(i, count), edge(i + 1, count))))
          .toList();
    }

    private int edge(int part, int parts) {
      return (int) ((long) listed.size() * part / parts);
    }
  }
}
