package reach.generate;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import reach.generate.market.PairSink;
import reach.generate.random.Dice;

/// Live batches for the classic shapes. About half of a batch is new households, 2% repeats loaded
/// pairs, and the rest is further pairs for loaded households.
record ClassicFeed(ClassicGenerator data, int rows) implements LiveFeed {
  private static final int BATCH = 4;

  ClassicFeed {
    require(rows > 0, "a batch must have rows, got " + rows);
  }

  @Override
  public int householdsAfter(int batches) {
    int newcomers = Math.max(1, (int) (rows / 2.0 / data.meanDegree()));
    return Math.toIntExact(data.households() + (long) batches * newcomers);
  }

  @Override
  public void batch(int number, PairSink sink) {
    Dice dice = new Dice(data.seed(), BATCH, number);
    IntArrayList segments = new IntArrayList();
    int left = rows;
    for (int household = householdsAfter(number);
        household < householdsAfter(number + 1);
        household++) {
      data.segmentsOf(household, segments);
      left -= emit(household, segments, left - rows / 4, sink);
    }
    for (int floor = left - rows / 50; left > floor; ) {
      int household = dice.below(data.households());
      data.segmentsOf(household, segments);
      left -= emit(household, segments, left - floor, sink);
    }
    while (left > 0) {
      int household = dice.below(data.households());
      data.laterSegmentsOf(household, dice, segments);
      left -= emit(household, segments, left, sink);
    }
  }

  private static int emit(int household, IntArrayList segments, int most, PairSink sink) {
    int count = Math.min(most, segments.size());
    for (int i = 0; i < count; i++) {
      sink.add(segments.getInt(i), household);
    }
    return count;
  }
}
