package reach.store.engine.mend;

import static reach.store.HouseholdNumbers.BUCKETS;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.commons.io.function.Uncheck;
import reach.base.Reason;
import reach.base.Refusal;
import reach.sketch.Households;
import reach.store.Donors;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;
import reach.store.days.DayLookup;
import reach.store.days.DayRecords;
import reach.store.days.DaySink;
import reach.store.days.KeyRanges;
import reach.store.engine.Recovery;
import reach.store.engine.read.DatedLists;
import reach.store.engine.read.DayBatches;
import reach.store.engine.read.History;
import reach.store.engine.read.MinorRange;
import reach.store.engine.state.DayLayers;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.engine.write.NewFiles;
import reach.store.record.Longs;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.run.DayScan;
import reach.store.run.Run;
import reach.store.table.HouseholdTable;
import reach.store.table.SizeTable;
import reach.store.table.Tables;
import reach.store.tree.Holes;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Mends the runs of days in a store whose other files are sound.
///
/// Those of a generation that is kept come from its log. Of the others it keeps the sound blocks.
/// It then asks other copies for the day of each pair that a lost block could have decided, as of
/// the oldest snapshot that all can read. Each gives only those that it is certain of.
final class LostDays {
  /// The pairs of one request.
  private static final int MOST_ASKED = 1 << 17;

  private final Folder folder;
  private final Donors donors;
  private final NewFiles created;
  private final Predicate<Run> isDamaged;
  private final Holes holes = new Holes();

  LostDays(Folder folder, Donors donors, NewFiles created, Predicate<Run> isDamaged) {
    this.folder = folder;
    this.donors = donors;
    this.created = created;
    this.isDamaged = isDamaged;
  }

  /// @throws Refusal as `DAMAGED`, if some pair's day is lost in every copy
  Index mended(Index index) throws IOException {
    Index next = index;
    for (TreeName name : index.trees().keySet()) {
      Tree tree = index.tree(name);
      if (name.holdsDays() && tree.runs().anyMatch(isDamaged)) {
        boolean logged = name.number() > index.trimmed();
        next = next.with(name, logged ? fromLogs(index, name.number()) : soundPartOf(tree));
      }
    }
    return holes.meets(0, Records.END) ? withBorrowed(next) : next;
  }

  private Tree fromLogs(Index index, long last) throws IOException {
    Tree tree = Tree.EMPTY;
    for (Flushed flushed : index.history()) {
      if (flushed.last() == last) {
        DayRecords days = DayLayers.loggedIn(flushed.generation(), last);
        tree = tree.with(created.writeDays(List.of(days), flushed.first() - 1));
      }
    }
    return tree;
  }

  private Tree soundPartOf(Tree tree) throws IOException {
    List<Partition> partitions = new ArrayList<>();
    for (Partition partition : mapped(tree, holes).partitions()) {
      List<Run> runs = new ArrayList<>();
      for (Run run : partition.runs()) {
        runs.addAll(isDamaged.test(run) ? soundPartOf(run) : List.of(run));
      }
      partitions.add(new Partition(partition.first(), runs));
    }
    return new Tree(partitions);
  }

  private List<Run> soundPartOf(Run run) throws IOException {
    Run.Summary old = run.summary();
    var content =
        new NewFiles.Content(
            TreeName.DAYS, new DayScan(run, holes), old.records(), old.mask(), old.cleanThrough());
    return created.write(content, new long[0], _ -> null);
  }

  /// Maps a tree's runs. It leaves out those that could not be opened, and notes them as lost.
  static Tree mapped(Tree tree, Holes lost) throws IOException {
    List<Partition> partitions = new ArrayList<>();
    for (Partition partition : tree.partitions()) {
      for (Run run : partition.runs()) {
        if (run.isOpened()) {
          run.map();
        } else {
          lost.add(partition.first(), run.last() + 1);
        }
      }
      List<Run> opened = partition.runs().stream().filter(Run::isOpened).toList();
      partitions.add(new Partition(partition.first(), opened));
    }
    return new Tree(partitions);
  }

  private Index withBorrowed(Index index) throws IOException {
    long snapshot = sharedSnapshot(index);
    var tables = new Tables();
    Views views = Recovery.read(folder, index, tables);
    try (View view = views.open()) {
      var lists = new DatedLists(view, new History(view, views), tables, snapshot, folder.limits());
      var borrower = new Borrower(index.totals().era(), snapshot, tables.households());
      int[] segments = lostSegmentsIn(tables.sizes());
      for (int first = 0; first < BUCKETS; first += LostPairs.MOST_BUCKETS) {
        lists.read(segments, MinorRange.ofBuckets(first, first + LostPairs.MOST_BUCKETS), borrower);
        borrower.ask();
      }
      // They go under the kept generations, whose trees may be made again from their logs. The
      // changes up to that snapshot then apply twice, which is the same as once.
      TreeName name = TreeName.recentDays(index.trimmed());
      return index.with(name, index.tree(name).with(borrower.runs));
    } finally {
      views.close();
    }
  }

  /// No pin is older than a snapshot that some copy has trimmed, so none is affected.
  private long sharedSnapshot(Index index) {
    long own = index.oldest();
    return donors
        .days(new Donors.WantedDays(index.totals().era(), own, Households.NONE, new int[0]))
        .stream()
        .mapToLong(Donors.GivenDays::oldest)
        .filter(oldest -> oldest <= index.totals().snapshot())
        .reduce(own, Math::max);
  }

  private int[] lostSegmentsIn(SizeTable sizes) {
    return sizes
        .segmentsFrom(0)
        .filter(
            segment ->
                holes.meets(
                    DayRecords.header(segment), DayRecords.key(segment, KeyRanges.LAST_HOUSEHOLD)))
        .toArray();
  }

  private static boolean isInDoubt(long key, Holes lost) {
    return lost.covers(key) || lost.covers(DayRecords.header(Records.major(key)));
  }

  /// Asks for the days of those of some ascending pairs that are in doubt, and writes them.
  private final class Borrower implements DaySink {
    private final long era;
    private final long snapshot;
    private final HouseholdTable households;
    private final Longs waiting = new Longs();
    private final List<Run> runs = new ArrayList<>();

    Borrower(long era, long snapshot, HouseholdTable households) {
      this.era = era;
      this.snapshot = snapshot;
      this.households = households;
    }

    @Override
    public void accept(int segment, int household, int day) {
      if (isInDoubt(DayRecords.key(segment, household), holes)) {
        waiting.add(DayRecords.key(segment, household));
      }
      if (waiting.size == MOST_ASKED) {
        Uncheck.run(this::ask);
      }
    }

    void ask() throws IOException {
      long[] keys = waiting.toArray();
      waiting.size = 0;
      if (keys.length == 0) {
        return;
      }
      int[] numbers = Arrays.stream(keys).mapToInt(DayRecords::householdOf).toArray();
      var fingerprints =
          new Households(
              Arrays.stream(numbers).mapToLong(households::position).toArray(),
              Arrays.stream(numbers).map(households::placement).toArray());
      int[] segments = Arrays.stream(keys).mapToInt(Records::major).toArray();
      int[] days = new int[keys.length];
      Arrays.fill(days, Donors.GivenDays.UNKNOWN);
      for (var given : donors.days(new Donors.WantedDays(era, snapshot, fingerprints, segments))) {
        Arrays.setAll(days, i -> Math.max(days[i], given.days()[i]));
      }
      if (Arrays.stream(days).anyMatch(day -> day == Donors.GivenDays.UNKNOWN)) {
        throw new Refusal(Reason.DAMAGED, "the day of a pair that expires is lost in every copy");
      }
      var borrowed = new DayRecords(keys, Arrays.stream(days).map(DayRecords::set).toArray());
      runs.addAll(created.writeDays(List.of(borrowed), snapshot));
    }
  }

  /// One copy's part of [Donors#days].
  static Optional<Donors.GivenDays> lend(Index index, Donors.WantedDays lost) throws IOException {
    if (index.totals().era() != lost.era()) {
      return Optional.empty();
    }
    int[] days = new int[lost.segments().length];
    Arrays.fill(days, Donors.GivenDays.UNKNOWN);
    long snapshot = lost.snapshot();
    if (days.length > 0 && snapshot >= index.oldest() && snapshot <= index.totals().snapshot()) {
      long[] keys = ownKeysOf(lost, index);
      Long2IntMap certain = certainDays(index, snapshot, keys);
      Arrays.setAll(days, i -> certain.getOrDefault(keys[i], Donors.GivenDays.UNKNOWN));
    }
    return Optional.of(new Donors.GivenDays(index.oldest(), days));
  }

  private static long[] ownKeysOf(Donors.WantedDays lost, Index index) throws IOException {
    Households all = lost.households();
    var buckets =
        Arrays.stream(all.positions()).mapToInt(HouseholdNumbers::bucketAt).summaryStatistics();
    HouseholdTable table = Recovery.numbersIn(index, buckets.getMin(), buckets.getMax() + 1);
    long[] keys = new long[all.size()];
    for (int i = 0; i < keys.length; i++) {
      int number = table.find(all.positions()[i], all.placements()[i]);
      if (number == SnapshotReader.ABSENT) {
        throw new Refusal(Reason.DAMAGED, "another copy has a household that this one never had");
      }
      keys[i] = DayRecords.key(lost.segments()[i], number);
    }
    return keys;
  }

  private static Long2IntMap certainDays(Index index, long snapshot, long[] keys)
      throws IOException {
    var lost = new Holes();
    Index readable = index;
    for (TreeName name : index.trees().keySet()) {
      readable = name.holdsDays() ? readable.with(name, mapped(index.tree(name), lost)) : readable;
    }
    DayLayers layers = DayLayers.at(snapshot, readable, List.of()).passingOver(lost);
    var households = Arrays.stream(keys).mapToInt(DayRecords::householdOf).summaryStatistics();
    int[] segments = Arrays.stream(keys).mapToInt(Records::major).distinct().sorted().toArray();
    RecordSource wanted = RecordSource.of(Arrays.stream(keys).sorted().toArray());
    var certain = new Long2IntOpenHashMap();
    new DayBatches(_ -> 0, () -> layers, MOST_ASKED)
        .forEach(
            segments,
            households.getMin(),
            households.getMax(),
            (ranges, records) -> {
              var days = new DayLookup(records);
              for (; wanted.has(1) && wanted.records[wanted.at] < ranges.end(); wanted.at++) {
                long key = wanted.records[wanted.at];
                if (!isInDoubt(key, lost)) {
                  certain.put(key, days.dayOf(key));
                }
              }
            });
    return certain;
  }
}
