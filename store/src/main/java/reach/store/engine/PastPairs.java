package reach.store.engine;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Comparator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.question.Question;
import reach.sketch.Households;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;
import reach.store.days.DaySink;

/// Answers a [Question.PastPairs].
final class PastPairs {
  /// The pairs of one day, in the order of lists.
  private static final class Dated {
    private final IntArrayList segments = new IntArrayList();
    private final IntArrayList households = new IntArrayList();

    Change.Pairs toChange(SnapshotReader reader, long load, int day) {
      int count = households.size();
      var fingerprints = new Households(new long[count], new int[count]);
      for (int i = 0; i < count; i++) {
        fingerprints.positions()[i] = reader.position(households.getInt(i));
        fingerprints.placements()[i] = reader.placement(households.getInt(i));
      }
      int[] starts = IntStream.rangeClosed(0, count).toArray();
      return new Change.Pairs(load, fingerprints, starts, segments.toIntArray(), day);
    }
  }

  private PastPairs() {}

  /// A store would drop an erased household's pairs anyway. They are left out here so that they are
  /// not written to the log's disks again.
  static byte[] slice(Question.PastPairs asked, long snapshot, LsmStore store) throws IOException {
    require(asked.earlier() <= snapshot, "past pairs must be those of an earlier snapshot");
    // Households keep their numbers only while a reader is open.
    try (SnapshotReader reader = store.read(asked.earlier())) {
      RoaringBitmap erased = RoaringBitmap.bitmapOfUnordered(store.erasedAt(snapshot).toArray());
      Int2ObjectMap<Dated> byDay = new Int2ObjectOpenHashMap<>();
      IntFunction<Dated> empty = _ -> new Dated();
      store.readDays(
          asked.earlier(),
          asked.segments(),
          HouseholdNumbers.BUCKETS * asked.part() / asked.parts(),
          HouseholdNumbers.BUCKETS * (asked.part() + 1) / asked.parts(),
          DaySink.recovering(
              (segment, household, day) -> {
                if (!erased.contains(household)) {
                  Dated pairs = byDay.computeIfAbsent(day, empty);
                  pairs.segments.add(segment);
                  pairs.households.add(household);
                }
              }));
      return SliceFormat.write(
          byDay.int2ObjectEntrySet().stream()
              .map(day -> day.getValue().toChange(reader, asked.load(), day.getIntKey()))
              .sorted(Comparator.comparingInt(Change.Pairs::day))
              .toArray(Change[]::new));
    }
  }
}
