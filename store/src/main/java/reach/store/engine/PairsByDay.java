package reach.store.engine;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Comparator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reach.change.Change;
import reach.change.SliceFormat;
import reach.sketch.Households;
import reach.store.SnapshotReader;
import reach.store.days.DaySink;

/// Turns the pairs that [LsmStore#readDays] gives into a slice, with a record for each day.
final class PairsByDay {
  /// The pairs of one day, in the order of lists.
  private record Dated(IntArrayList segments, IntArrayList households) {}

  private final SnapshotReader reader;
  private final IntPredicate wanted;
  private final Int2ObjectMap<Dated> byDay = new Int2ObjectOpenHashMap<>();

  /// @param reader must stay open, since households keep their numbers only that long
  /// @param wanted tells by a household's number whether to keep its pairs
  PairsByDay(SnapshotReader reader, IntPredicate wanted) {
    this.reader = reader;
    this.wanted = wanted;
  }

  DaySink sink() {
    IntFunction<Dated> empty = _ -> new Dated(new IntArrayList(), new IntArrayList());
    return DaySink.recovering(
        (segment, household, day) -> {
          if (wanted.test(household)) {
            Dated pairs = byDay.computeIfAbsent(day, empty);
            pairs.segments.add(segment);
            pairs.households.add(household);
          }
        });
  }

  byte[] toSlice(long load) {
    return SliceFormat.write(
        byDay.int2ObjectEntrySet().stream()
            .map(day -> toChange(day.getValue(), load, day.getIntKey()))
            .sorted(Comparator.comparingInt(Change.Pairs::day))
            .toArray(Change[]::new));
  }

  private Change.Pairs toChange(Dated pairs, long load, int day) {
    int count = pairs.households.size();
    var fingerprints = new Households(new long[count], new int[count]);
    for (int i = 0; i < count; i++) {
      fingerprints.positions()[i] = reader.position(pairs.households.getInt(i));
      fingerprints.placements()[i] = reader.placement(pairs.households.getInt(i));
    }
    int[] starts = IntStream.rangeClosed(0, count).toArray();
    return new Change.Pairs(load, fingerprints, starts, pairs.segments.toIntArray(), day);
  }
}
