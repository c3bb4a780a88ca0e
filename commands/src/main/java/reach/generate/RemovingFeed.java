package reach.generate;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import reach.generate.market.PairSink;
import reach.generate.random.Dice;

/// Live batches in which about one row in eleven removes a loaded pair.
///
/// A tenth of the loaded households are *leavers*. They gain no pairs and others lose none, so a
/// snapshot depends only on which batches it holds, and not on their order. Each row of the plain
/// feed that would add to a leaver becomes a removal.
record RemovingFeed(LayeredGenerator data, LiveFeed plain) implements LiveFeed {
  private static final int REMOVALS = 12;
  private static final int LEAVER_SHARE = 10;

  private static final int CELLS_SEARCHED = 4;
  private static final int MOST_TRIES = 10_000;

  @Override
  public int rows() {
    return plain.rows();
  }

  @Override
  public int householdsAfter(int batches) {
    return plain.householdsAfter(batches);
  }

  @Override
  public boolean removes() {
    return true;
  }

  @Override
  public void batch(int number, PairSink sink) {
    plain.batch(
        number,
        (segment, household) -> {
          if (!isLeaver(household)) {
            sink.add(segment, household);
          }
        });
  }

  @Override
  public void changes(int number, ChangeSink sink) {
    var removals = new Removals(new Dice(data.seed(), REMOVALS, number));
    plain.batch(
        number,
        (segment, household) -> {
          if (isLeaver(household)) {
            removals.next(sink);
          } else {
            sink.add(segment, household);
          }
        });
  }

  private boolean isLeaver(int household) {
    return household < data.households()
        && Long.remainderUnsigned(Dice.mix(household), LEAVER_SHARE) == 0;
  }

  /// Questions may name any loaded segment, so none may be emptied. This looks at only a few of its
  /// cells, and not at the first, which brings all its giants.
  private boolean keepsAHousehold(int segment) {
    var members = new IntArrayList();
    int end = Math.min(data.cells(segment), 1 + CELLS_SEARCHED);
    data.write(segment, 1, end, (_, household) -> members.add(household));
    return members.intStream().anyMatch(household -> !isLeaver(household));
  }

  /// Draws leavers, and takes about half of each one's pairs. One that is drawn again loses more,
  /// and some of its removals are then repeats.
  private final class Removals {
    private final Dice dice;
    private final IntArrayList segments = new IntArrayList();
    private int household;

    Removals(Dice dice) {
      this.dice = dice;
    }

    void next(ChangeSink sink) {
      for (int tries = 0; segments.isEmpty(); tries++) {
        require(tries < MOST_TRIES, "there are too few pairs to remove any; give more --pairs");
        household = dice.below(data.households());
        if (isLeaver(household) && !data.isGiant(household)) {
          data.segmentsOf(household, segments);
          segments.removeIf((int segment) -> dice.chance(0.5) || !keepsAHousehold(segment));
        }
      }
      sink.remove(segments.popInt(), household);
    }
  }
}
