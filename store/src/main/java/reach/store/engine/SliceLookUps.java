package reach.store.engine;

import static reach.store.SnapshotReader.ABSENT;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import reach.change.Change;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.store.LookUps;
import reach.store.record.Longs;
import reach.store.record.Probe;
import reach.store.record.Records;
import reach.store.table.HouseholdTable;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// The [LookUps] of one slice in a view. The places are in the order of share, segment, and row of
/// the slice.
final class SliceLookUps implements LookUps {
  /// Telling two peers takes as much CPU as 75 to 150 look-ups from the disk, and spares two thirds
  /// of them at best. `journal/look-up-once.md` has the measurements.
  static final int FEWEST_CHANGES = 200;

  /// Neighbouring segments' lists share pages, so runs of two to this power have one share.
  private static final int RUN_BITS = 6;

  private static final int SHARE_SHIFT = 62;

  /// A change takes 31 bits for its segment, below the share, and 31 for its row of the slice.
  private static final int ROW_BITS = 31;

  private final View view;
  private final Tables tables;
  private final Workspace work;
  private final long digest;
  private final List<Change.Pairs> live;

  /// By place.
  private final Longs changes = new Longs();

  /// By row of the slice, the household's number or `ABSENT`.
  private final int[] numbers;

  private final int[] starts = new int[SHARES + 1];

  SliceLookUps(
      String identity, byte[] slice, List<Change> all, View view, Tables tables, Workspace work) {
    this.view = view;
    this.tables = tables;
    this.work = work;
    digest = digestOf(identity, view.memory().totals(), slice);
    live = liveIn(all);
    numbers = new int[live.stream().mapToInt(pairs -> pairs.entries().length).sum()];
    changes.reserve(numbers.length);
    live.forEach(this::add);
    work.sorter().sort(changes, -1L << ROW_BITS);
    Arrays.parallelPrefix(starts, Integer::sum);
  }

  /// Whether a slice has enough scattered changes to repay the calls, and few enough for the heap.
  /// Changes that come by household or by segment find many pairs in each page that they read.
  static boolean areWorthSharing(List<Change> changes, Limits limits) {
    long all = 0;
    long scattered = 0;
    for (Change.Pairs pairs : liveIn(changes)) {
      all += pairs.entries().length;
      int[] starts = pairs.starts();
      for (int i = 0; i + 1 < starts.length; i++) {
        boolean few = starts[i + 1] - starts[i] < NetChanges.ROW_CHANGES;
        for (int at = starts[i]; few && at < starts[i + 1]; at++) {
          scattered += at == 0 || pairs.segment(at) != pairs.segment(at - 1) ? 1 : 0;
        }
      }
    }
    return scattered >= FEWEST_CHANGES && 2 * scattered >= all && all <= limits.memtableRecords();
  }

  private static List<Change.Pairs> liveIn(List<Change> changes) {
    List<Change.Pairs> live = new ArrayList<>();
    for (Change change : changes) {
      if (change instanceof Change.Pairs pairs && pairs.load() == Change.Pairs.LIVE) {
        live.add(pairs);
      }
    }
    return live;
  }

  private static long digestOf(String identity, Totals before, byte[] slice) {
    return Hashing.xxh3_64()
        .hashStream()
        .putString(identity)
        .putLong(before.snapshot())
        .putLong(before.era())
        .putLong(before.pairs())
        .putLong(before.population())
        .putByteArray(slice)
        .getAsLong();
  }

  private void add(Change.Pairs pairs) {
    Households households = pairs.households();
    int[] found = new int[households.size()];
    tables.households().findMost(households, 0, found.length, found);
    for (int i = 0; i < found.length; i++) {
      int number =
          found[i] != ABSENT
              ? found[i]
              : tables.households().find(households.positions()[i], households.placements()[i]);
      for (int at = pairs.starts()[i]; at < pairs.starts()[i + 1]; at++) {
        int segment = pairs.segment(at);
        int share = shareOf(segment);
        starts[share + 1]++;
        numbers[changes.size] = number;
        changes.add((long) share << SHARE_SHIFT | (long) segment << ROW_BITS | changes.size);
      }
    }
  }

  /// Fibonacci hashing, which deals any stretch of runs out evenly.
  private static int shareOf(int segment) {
    return (int) Math.unsignedMultiplyHigh((segment >>> RUN_BITS) * 0x9E3779B97F4A7C15L, SHARES);
  }

  private int segmentAt(int place) {
    return (int) (changes.values[place] >>> ROW_BITS) & Integer.MAX_VALUE;
  }

  private int rowAt(int place) {
    return (int) changes.values[place] & Integer.MAX_VALUE;
  }

  /// The record that adds a place's pair, if its household has a number.
  private long recordAt(int place) {
    return Records.of(segmentAt(place), numbers[rowAt(place)]);
  }

  private boolean mayBePresent(int place) {
    HouseholdTable households = tables.households();
    int number = numbers[rowAt(place)];
    return number != ABSENT
        && households.degree(number) > 0
        && tables.sizes().of(segmentAt(place)) > 0;
  }

  @Override
  public long digest() {
    return digest;
  }

  @Override
  public int startOf(int share) {
    return starts[share];
  }

  @Override
  public void search(int[] places, BitSet present) {
    int[] asked = new int[places.length];
    int count = 0;
    Probe probe = work.probe();
    Longs keys = probe.keys;
    keys.size = 0;
    for (int place : places) {
      if (mayBePresent(place)) {
        asked[count++] = place;
        keys.add(recordAt(place) | Records.REMOVAL);
      }
    }
    work.sorter().sortDistinct(keys);
    probe.start();
    view.search(TreeName.LISTS, probe, work.runs());
    for (int i = 0; i < count; i++) {
      if (probe.sum(Records.search(keys.values, 0, keys.size, recordAt(asked[i]))) > 0) {
        present.set(asked[i]);
      }
    }
  }

  @Override
  public Pair pairAt(int place) {
    int row = rowAt(place);
    int record = 0;
    while (row >= live.get(record).entries().length) {
      row -= live.get(record++).entries().length;
    }
    Change.Pairs pairs = live.get(record);
    int i = 0;
    while (pairs.starts()[i + 1] <= row) {
      i++;
    }
    Households households = pairs.households();
    return new Pair(
        new Household(households.positions()[i], households.placements()[i]), pairs.segment(row));
  }

  /// The pairs at these places. For the slice's look-ups, that stands for the whole view.
  Delta pairsAt(BitSet present) {
    Longs pairs = new Longs();
    present.stream().filter(this::mayBePresent).forEach(place -> pairs.add(recordAt(place)));
    work.sorter().sortDistinct(pairs);
    long[] lists = pairs.toArray();
    return new Delta(0, 0, lists, work.sorter().swapped(lists), 0);
  }
}
