package reach.store.engine.mend;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import reach.sketch.Household;
import reach.store.Donors;
import reach.store.Donors.Region;
import reach.store.engine.state.Index;

/// Confirms which number is whose in mended tables: at one snapshot, each household of a bucket
/// must have the same segments here as in another copy.
record SameRows(Index index, Donors donors) {
  private static final int MOST_PAIRS = 1 << 17;

  private record Pair(Household household, int segment) {}

  boolean confirm(BitSet buckets) throws IOException {
    int most = Math.min(LostPairs.MOST_BUCKETS, LeftTables.bucketsAtOnce(index));
    for (int first = buckets.nextSetBit(0), last;
        first >= 0;
        first = buckets.nextSetBit(last + 1)) {
      last = Math.min(buckets.nextClearBit(first), first + most) - 1;
      if (!confirm(new Region(0, Integer.MAX_VALUE - 1, first, last))) {
        return false;
      }
    }
    return true;
  }

  private boolean confirm(Region region) throws IOException {
    var open = new BitSet();
    open.set(region.firstBucket(), region.lastBucket() + 1);
    for (Donors.Pairs given :
        donors.guessedPairs(wanted(region, index.oldest(), index.totals().snapshot()))) {
      Optional<Donors.Pairs> own =
          LostPairs.lend(index, wanted(region, given.snapshot(), given.snapshot()));
      if (own.isEmpty()) {
        continue;
      }
      if (given.tooMany() || own.get().tooMany()) {
        return confirm(region.halves().getFirst()) && confirm(region.halves().getLast());
      }
      Map<Integer, Set<Pair>> theirs = byBucket(given);
      Map<Integer, Set<Pair>> ours = byBucket(own.get());
      for (int bucket = region.firstBucket(); bucket <= region.lastBucket(); bucket++) {
        if (Objects.equals(ours.get(bucket), theirs.get(bucket))) {
          open.clear(bucket);
        }
      }
    }
    return open.isEmpty();
  }

  private Donors.Lost wanted(Region region, long oldest, long newest) {
    return new Donors.Lost(index.totals().era(), oldest, newest, region, MOST_PAIRS);
  }

  private static Map<Integer, Set<Pair>> byBucket(Donors.Pairs pairs) {
    Map<Integer, Set<Pair>> buckets = new HashMap<>();
    List<Household> households = pairs.households().stream().toList();
    for (int i = 0; i < households.size(); i++) {
      buckets
          .computeIfAbsent(Numbering.bucketOf(households.get(i)), _ -> new HashSet<>())
          .add(new Pair(households.get(i), pairs.segments()[i]));
    }
    return buckets;
  }
}
