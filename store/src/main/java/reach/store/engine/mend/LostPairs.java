package reach.store.engine.mend;

import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.SnapshotReader.ABSENT;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.apache.commons.io.function.IOBiFunction;
import org.apache.commons.io.function.IOConsumer;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.Donors.Region;
import reach.store.HouseholdNumbers;
import reach.store.engine.Recovery;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Generation;
import reach.store.engine.state.Index;
import reach.store.engine.state.Totals;
import reach.store.log.LogFile;
import reach.store.log.LogFormat;
import reach.store.record.Longs;
import reach.store.record.RadixSort;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.table.HouseholdTable;
import reach.store.tree.Remains;
import reach.store.tree.TreeName;

/// Takes the pairs that a copy has lost in both orders from other damaged copies.
///
/// Copies of one era have the same pairs at each snapshot, but they number households and flush in
/// their own ways. So pairs go by fingerprint, as of a snapshot that both can read, and each side
/// takes the way between that snapshot and its trees from its own logs. Only certain pairs are
/// given, so the caller can tell by their count whether it has all.
final class LostPairs {
  /// A copy that gives holds the households of this many buckets at a time.
  static final int MOST_BUCKETS = BUCKETS / 16;

  private final Index index;
  private final Remains lists;
  private final Remains rows;
  private final Donors donors;
  private final int mostPairs;
  private final HouseholdTable households;

  /// @param mostPairs about how many may be held at once
  LostPairs(Index index, Remains lists, Remains rows, Donors donors, int mostPairs)
      throws IOException {
    this.index = index;
    this.lists = lists;
    this.rows = rows;
    this.donors = donors;
    this.mostPairs = mostPairs;
    households = Recovery.numbersIn(index, 0, BUCKETS);
  }

  /// Gives batches of records of lists that the trees had, each ascending. They may overlap.
  void borrow(int firstSegment, int lastSegment, IOConsumer<long[]> batches) throws IOException {
    for (int first = 0; first < BUCKETS; first += MOST_BUCKETS) {
      borrow(new Region(firstSegment, lastSegment, first, first + MOST_BUCKETS - 1), batches);
    }
  }

  private void borrow(Region around, IOConsumer<long[]> batches) throws IOException {
    Optional<Remains.Span> segments = lists.lostIn(listsOf(around));
    Optional<Remains.Span> numbers = rows.lostIn(rowsOf(around));
    if (segments.isEmpty() || numbers.isEmpty()) {
      return;
    }
    var region =
        new Region(
            Records.major(segments.get().first()),
            Records.major(segments.get().last()),
            HouseholdNumbers.bucket(Records.major(numbers.get().first())),
            HouseholdNumbers.bucket(Records.major(numbers.get().last())));
    Totals totals = index.totals();
    var wanted =
        new Donors.Lost(totals.era(), index.oldest(), totals.snapshot(), region, mostPairs);
    for (Donors.Pairs given : donors.pairs(wanted)) {
      Optional<long[]> pairs = given.tooMany() ? Optional.empty() : inTrees(given, region);
      if (pairs.isEmpty()) {
        for (Region half : region.halves()) {
          borrow(half, batches);
        }
        return;
      }
      batches.accept(pairs.get());
    }
  }

  /// Empty if the region has too many changes between that snapshot and the trees.
  private Optional<long[]> inTrees(Donors.Pairs given, Region region) throws IOException {
    int most = mostIn(region, mostPairs);
    Long2IntOpenHashMap changes = changesFromTrees(index, given.snapshot(), region, most);
    if (changes.size() > most) {
      return Optional.empty();
    }
    Longs pairs = withSign(changes, -1);
    Households theirs = given.households();
    for (int i = 0; i < theirs.size(); i++) {
      int number = households.find(theirs.positions()[i], theirs.placements()[i]);
      if (number == ABSENT) {
        // What it gave before may be false too, so the count of pairs would prove nothing.
        throw new Refusal(Reason.DAMAGED, "another copy has a household that this one never had");
      }
      long pair = Records.of(given.segments()[i], number);
      if (!changes.containsKey(pair)) {
        pairs.add(pair);
      }
    }
    new RadixSort().sortDistinct(pairs);
    return Optional.of(pairs.toArray());
  }

  private static int mostIn(Region region, int mostPairs) {
    return region.halves().isEmpty() ? Integer.MAX_VALUE : mostPairs;
  }

  /// One copy's part of [Donors#pairs].
  static Optional<Donors.Pairs> lend(Index index, Donors.Lost lost) throws IOException {
    Region region = lost.region();
    return lend(
        index,
        lost,
        (snapshot, pairs) ->
            byFingerprint(
                snapshot,
                pairs,
                Recovery.numbersIn(index, region.firstBucket(), region.lastBucket() + 1)));
  }

  /// One copy's part of [Donors#guessedPairs].
  static Optional<Donors.Pairs> guess(Index index, Donors.Lost lost) throws IOException {
    Region region = lost.region();
    var buckets =
        new Donors.Buckets(region.firstBucket(), region.lastBucket() + 1, index.newestBegun());
    return lend(
        index,
        lost,
        (snapshot, pairs) -> {
          Numbering left = new LeftTables(index, buckets).numbering();
          return byFingerprint(
              snapshot, pairs, number -> left.householdOf(number).orElse(nobodyFor(number)));
        });
  }

  private static Household nobodyFor(int number) {
    return new Household(HouseholdNumbers.startOf(HouseholdNumbers.bucket(number)), 0);
  }

  private static Optional<Donors.Pairs> lend(
      Index index, Donors.Lost lost, IOBiFunction<Long, long[], Donors.Pairs> byFingerprint)
      throws IOException {
    long snapshot = Math.min(lost.newest(), index.totals().snapshot());
    if (index.totals().era() != lost.era() || snapshot < Math.max(lost.oldest(), index.oldest())) {
      return Optional.empty();
    }
    Region region = lost.region();
    int most = mostIn(region, lost.mostPairs());
    Long2IntOpenHashMap changes = changesFromTrees(index, snapshot, region, most);
    var tooMany = new Donors.Pairs(snapshot, true, Households.NONE, new int[0]);
    if (changes.size() > most) {
      return Optional.of(tooMany);
    }
    Longs pairs = withSign(changes, 1);
    Remains rows = Remains.within(index.tree(TreeName.ROWS), rowsOf(region));
    LongPredicate wanted = pair -> isIn(region, pair) && !changes.containsKey(pair);
    take(rows.pairs(), Records::swap, wanted, most, pairs);
    if (rows.lostIn(rowsOf(region)).isPresent()) {
      RecordSource lists = Remains.within(index.tree(TreeName.LISTS), listsOf(region)).pairs();
      take(lists, pair -> pair, wanted.and(pair -> rows.lacks(Records.swap(pair))), most, pairs);
    }
    if (pairs.size > most) {
      return Optional.of(tooMany);
    }
    return Optional.of(byFingerprint.apply(snapshot, pairs.toArray()));
  }

  static Donors.Pairs byFingerprint(long snapshot, long[] all, HouseholdTable table) {
    return byFingerprint(
        snapshot, all, number -> new Household(table.position(number), table.placement(number)));
  }

  private static Donors.Pairs byFingerprint(
      long snapshot, long[] all, IntFunction<Household> householdOf) {
    var fingerprints =
        Households.of(Arrays.stream(all).mapToInt(Records::minor).mapToObj(householdOf).toList());
    int[] segments = Arrays.stream(all).mapToInt(Records::major).toArray();
    return new Donors.Pairs(snapshot, false, fingerprints, segments);
  }

  /// Stops once there are more than `most`.
  private static void take(
      RecordSource source, LongUnaryOperator toList, LongPredicate wanted, int most, Longs pairs) {
    for (; pairs.size <= most && source.has(1); source.at++) {
      long pair = toList.applyAsLong(source.records[source.at]);
      if (wanted.test(pair)) {
        pairs.add(pair);
      }
    }
  }

  /// For each pair of a region that differs, 1 if only the snapshot has it, and -1 if only the
  /// trees do. Once it has more than `most`, it takes no further frame and is incomplete.
  private static Long2IntOpenHashMap changesFromTrees(
      Index index, long snapshot, Region region, int most) throws IOException {
    var changes = new Long2IntOpenHashMap();
    for (Flushed flushed : index.history()) {
      if (flushed.last() > snapshot) {
        add(flushed.generation().log(), snapshot, Long.MAX_VALUE, -1, region, most, changes);
      }
    }
    Generation active = index.active();
    if (active != null && active.first() <= snapshot) {
      add(active.log(), 0, snapshot, 1, region, most, changes);
    }
    return changes;
  }

  private static void add(
      LogFile log,
      long after,
      long through,
      int sign,
      Region region,
      int most,
      Long2IntOpenHashMap changes)
      throws IOException {
    var format = new LogFormat();
    log.read(
        after,
        (snapshot, content) -> {
          if (snapshot > through || changes.size() > most) {
            return false;
          }
          for (long record : Delta.of(snapshot, format.read(content)).lists()) {
            long pair = record & ~Records.REMOVAL;
            int change = sign * Records.sign(record);
            if (isIn(region, pair) && changes.addTo(pair, change) == -change) {
              changes.remove(pair);
            }
          }
          return snapshot < through;
        });
  }

  private static Longs withSign(Long2IntOpenHashMap changes, int sign) {
    var pairs = new Longs();
    changes.keySet().longStream().filter(pair -> changes.get(pair) == sign).forEach(pairs::add);
    return pairs;
  }

  private static boolean isIn(Region region, long pair) {
    int segment = Records.major(pair);
    int bucket = HouseholdNumbers.bucket(Records.minor(pair));
    return segment >= region.firstSegment()
        && segment <= region.lastSegment()
        && bucket >= region.firstBucket()
        && bucket <= region.lastBucket();
  }

  private static Remains.Span listsOf(Region region) {
    return spanOf(region.firstSegment(), region.lastSegment());
  }

  private static Remains.Span rowsOf(Region region) {
    // The bucket after the last begins at the lowest int.
    return spanOf(
        HouseholdNumbers.of(region.firstBucket(), 0),
        HouseholdNumbers.of(region.lastBucket() + 1, 0) - 1);
  }

  private static Remains.Span spanOf(int firstMajor, int lastMajor) {
    return new Remains.Span(Records.of(firstMajor, 0), Records.of(lastMajor, Integer.MAX_VALUE));
  }
}
