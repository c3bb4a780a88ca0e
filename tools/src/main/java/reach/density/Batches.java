package reach.density;

import java.util.Arrays;
import reach.change.PairBatch;
import reach.generate.Chunks;
import reach.generate.Generator;
import reach.generate.LiveFeed;
import reach.generate.Order;
import reach.sketch.Household;
import reach.sketch.Sharding;

/// The numbered batches that the study applies: a load by segment, and then scattered changes.
///
/// The load meets segments in the order of their IDs, so a cluster would number them as the
/// generator does.
final class Batches {
  /// About one live row in this many removes a pair that was loaded.
  private static final int ROWS_PER_REMOVAL = 5;

  private static final int LOAD_ROWS = 100_000;

  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Slice(byte[] bytes, int rows) {}

  private final Chunks bySegment;
  private final Chunks loadedAtRandom;
  private final LiveFeed feed;

  /// Hashing an ID for every pair would take a good part of the time.
  private final Household[] loaded;

  Batches(Generator data, int liveRows) {
    int removals = liveRows / ROWS_PER_REMOVAL;
    bySegment = data.chunks(Order.SEGMENT, LOAD_ROWS);
    loadedAtRandom = data.chunks(Order.SCATTERED, removals);
    feed = data.feed(Order.SCATTERED, liveRows - removals);
    loaded = new Household[data.households()];
    Arrays.setAll(loaded, number -> Household.of(Generator.householdId(number)));
  }

  int loadCount() {
    return bySegment.count();
  }

  Slice load(long number) {
    PairBatch batch = new PairBatch();
    bySegment.write(number, (segment, household) -> batch.add(loaded[household], segment));
    return sliced(batch);
  }

  Slice live(int number) {
    PairBatch batch = new PairBatch();
    feed.batch(
        number,
        (segment, household) -> batch.add(Household.of(Generator.householdId(household)), segment));
    loadedAtRandom.write(
        number % loadedAtRandom.count(),
        (segment, household) -> batch.remove(loaded[household], segment));
    return sliced(batch);
  }

  private static Slice sliced(PairBatch batch) {
    return new Slice(batch.slices(new Sharding(1, 1))[0], batch.size());
  }
}
