package reach.density;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.change.Change;
import reach.change.Days;
import reach.change.PairBatch;
import reach.change.SliceFormat;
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

  /// Loaded pairs that expire were last seen on one of so many days. Live ones come a day later.
  private static final int DAYS = 30;

  private static final int FIRST_DAY = Days.of(LocalDate.of(2026, 1, 1));

  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Slice(byte[] bytes, int rows) {}

  private final int expiringPercent;
  private final Chunks bySegment;
  private final Chunks loadedAtRandom;
  private final LiveFeed feed;

  /// Hashing an ID for every pair would take a good part of the time.
  private final Household[] loaded;

  /// @param expiringPercent the share of the segments whose pairs have days
  Batches(Generator data, int liveRows, int expiringPercent) {
    this.expiringPercent = expiringPercent;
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
    var batch = new ByDay();
    bySegment.write(
        number,
        (segment, household) -> {
          int day = Math.floorMod(HashCommon.mix(household + HashCommon.mix(segment)), DAYS);
          batch.of(segment, day).add(loaded[household], segment);
        });
    return batch.sliced();
  }

  Slice live(int number) {
    var batch = new ByDay();
    feed.batch(
        number,
        (segment, household) ->
            batch.of(segment, DAYS).add(Household.of(Generator.householdId(household)), segment));
    loadedAtRandom.write(
        number % loadedAtRandom.count(),
        (segment, household) -> batch.of(segment, DAYS).remove(loaded[household], segment));
    return batch.sliced();
  }

  /// One batch's rows, apart by their days.
  private final class ByDay {
    private final PairBatch lasting = new PairBatch();
    private final PairBatch[] dated = new PairBatch[DAYS + 1];

    ByDay() {
      Arrays.setAll(dated, _ -> new PairBatch());
    }

    PairBatch of(int segment, int day) {
      return segment % 100 < expiringPercent ? dated[day] : lasting;
    }

    Slice sliced() {
      var alone = new Sharding(1, 1);
      List<byte[]> slices = new ArrayList<>(List.of(lasting.slices(alone)));
      int rows = lasting.size();
      for (int day = 0; day <= DAYS; day++) {
        slices.add(dated[day].slices(alone, Change.Pairs.LIVE, FIRST_DAY + day)[0]);
        rows += dated[day].size();
      }
      return new Slice(SliceFormat.join(slices), rows);
    }
  }
}
