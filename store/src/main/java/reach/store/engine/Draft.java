package reach.store.engine;

import static reach.store.SnapshotReader.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.change.Change;
import reach.sketch.Households;
import reach.store.log.LogEntry;
import reach.store.record.Longs;
import reach.store.record.Merge;
import reach.store.record.Probe;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.table.HouseholdTable;
import reach.store.table.Tables;
import reach.store.tree.RangeReader;
import reach.store.tree.TreeName;

/// The snapshot that is being applied. It turns [Change]s into [LogEntry]s, and updates the tables
/// as it goes. Each change sees the view and the changes before it.
final class Draft {
  private static final int MOST_BATCH_PAIRS = 1 << 18;

  /// No household has the highest number, but a segment may.
  private static final int LAST_HOUSEHOLD = Integer.MAX_VALUE - 1;

  private static final int STAGE = 1024;

  private final View view;
  private final Tables tables;
  private final HouseholdTable households;
  private final Workspace work;

  /// Replacing and erasing read about this many pairs at a time.
  private final int batchPairs;

  private final List<LogEntry> entries = new ArrayList<>();
  private final LongArrayList newPositions = new LongArrayList();
  private final IntArrayList newPlacements = new IntArrayList();

  /// This snapshot's changes so far, oldest first.
  private List<Delta> own = List.of();

  Draft(View view, Tables tables, Workspace work, Limits limits) {
    this.view = view;
    this.tables = tables;
    this.work = work;
    batchPairs = Math.min(MOST_BATCH_PAIRS, limits.memtableRecords());
    households = tables.households();
  }

  void apply(Change change) {
    if (change instanceof Change.Pairs pairs && pairs.load() == Change.Pairs.LIVE) {
      offer(pairs, false);
      return;
    }
    resolve();
    switch (change) {
      case Change.Pairs pairs -> stage(pairs);
      case Change.Erase(Households erased) -> erase(erased);
      case Change.Declare(long load, int[] segments) ->
          entries.add(new LogEntry.Staged(load, declarations(segments)));
      case Change.Commit(long load) -> {
        replace(stagedUnder(load));
        entries.add(new LogEntry.Closed(load));
      }
      case Change.Abandon(long load) -> entries.add(new LogEntry.Closed(load));
      case Change.Delete(int[] segments) -> replace(RecordSource.of(declarations(segments)));
    }
  }

  /// Takes live pairs. Those of consecutive changes are looked up together.
  ///
  /// @param allNew whether none of them is in the store
  void offer(Change.Pairs pairs, boolean allNew) {
    int[] starts = pairs.starts();
    int count = pairs.households().size();
    int[] numbers = new int[Math.min(STAGE, count)];
    for (int from = 0; from < count; from += STAGE) {
      int to = Math.min(count, from + STAGE);
      households.findMost(pairs.households(), from, to, numbers);
      for (int i = from; i < to; i++) {
        int number = numbers[i - from] == ABSENT ? numberOf(pairs, i) : numbers[i - from];
        if (number != ABSENT) {
          boolean absent = allNew || households.degree(number) == 0;
          work.net().offer(number, pairs.entries(), starts[i], starts[i + 1], absent);
        }
      }
    }
  }

  /// All the snapshot's entries.
  List<LogEntry> finish() {
    resolve();
    if (!newPositions.isEmpty()) {
      entries.addFirst(
          new LogEntry.Numbered(
              new Households(newPositions.toLongArray(), newPlacements.toIntArray())));
    }
    return entries;
  }

  /// The number of one of these households, or `ABSENT` if its pairs can change nothing.
  private int numberOf(Change.Pairs pairs, int household) {
    Households all = pairs.households();
    int number = households.find(all.positions()[household], all.placements()[household]);
    if (number != ABSENT) {
      return households.isErased(number) ? ABSENT : number;
    }
    for (int i = pairs.starts()[household]; i < pairs.starts()[household + 1]; i++) {
      if (!pairs.removes(i)) {
        return add(all, household);
      }
    }
    return ABSENT;
  }

  private int add(Households all, int household) {
    newPositions.add(all.positions()[household]);
    newPlacements.add(all.placements()[household]);
    return households.add(all.positions()[household], all.placements()[household]);
  }

  private void resolve() {
    if (work.net().size() > 0) {
      NetChanges.Result net = work.net().resolve(this::search);
      change(net.lists(), net.rows());
    }
  }

  private void change(long[] lists, long[] rows) {
    if (lists.length > 0) {
      entries.add(new LogEntry.Changed(lists, rows, tables.update(lists, rows)));
      own = Delta.push(own, new Delta(0, 0, lists, rows, 0));
    }
  }

  private void search(TreeName order, Probe probe) {
    probe.select(null, 0, own.isEmpty() ? 0 : probe.keys.size);
    own.forEach(delta -> probe.search(delta.in(order)));
    view.index().tree(order).search(probe, work.runs());
    // Last, so that the filter's words are still cached when the new pairs are added to them.
    view.memory().memtables().forEach(memtable -> memtable.search(order, probe));
  }

  /// The live pairs of some ascending segments or households, in a range of the other number.
  private Longs read(TreeName order, IntArrayList majors, int first, int last) {
    RangeReader reader = work.ranges();
    reader.start(majors.toIntArray(), first, last);
    own.reversed().forEach(delta -> delta.addTo(reader, order));
    for (Memtable memtable : view.memory().memtables().reversed()) {
      memtable.deltas().reversed().forEach(delta -> delta.addTo(reader, order));
    }
    reader.add(view.index().tree(order));
    return reader.present();
  }

  private void stage(Change.Pairs pairs) {
    Longs records = new Longs();
    for (int i = 0; i < pairs.households().size(); i++) {
      int number = numberOf(pairs, i);
      for (int at = pairs.starts()[i]; number != ABSENT && at < pairs.starts()[i + 1]; at++) {
        if (!pairs.removes(at)) {
          records.add(Records.of(pairs.segment(at), number));
        }
      }
    }
    entries.add(new LogEntry.Staged(pairs.load(), distinct(records)));
  }

  /// A staged list has no removals, so one such record marks its segment as declared.
  private long[] declarations(int[] segments) {
    Longs records = new Longs();
    for (int segment : segments) {
      records.add(Records.of(segment, 0) | Records.REMOVAL);
    }
    return distinct(records);
  }

  private long[] distinct(Longs records) {
    work.sorter().sortDistinct(records);
    return records.toArray();
  }

  private RecordSource stagedUnder(long load) {
    TreeName name = TreeName.staged(load);
    RecordSource newer = RecordSource.of();
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Staged staged && staged.load() == load) {
        newer = Merge.UNION.of(newer, RecordSource.of(staged.records()));
      }
    }
    if (!view.memory().loads().contains(load)) {
      return newer;
    }
    for (Memtable memtable : view.memory().memtables()) {
      newer = Merge.UNION.of(newer, memtable.merged(name));
    }
    return Merge.UNION.of(view.index().tree(name).merged(Merge.UNION), newer);
  }

  /// Makes each declared segment of some staged lists hold exactly its staged households. Only the
  /// difference is kept in memory.
  private void replace(RecordSource staged) {
    long[] lists = differenceFrom(staged);
    change(lists, work.sorter().swapped(lists));
  }

  private long[] differenceFrom(RecordSource staged) {
    List<long[]> parts = new ArrayList<>();
    while (staged.has(1)) {
      if (isLong(nextSegment(staged))) {
        compareLongList(staged, parts);
      } else {
        parts.add(compareShortLists(staged));
      }
    }
    return Longs.join(parts);
  }

  private static int nextSegment(RecordSource staged) {
    return Records.major(staged.records[staged.at]);
  }

  private boolean isLong(int segment) {
    return tables.sizes().of(segment) >= batchPairs;
  }

  /// The difference for the next few segments.
  private long[] compareShortLists(RecordSource staged) {
    Longs wanted = new Longs();
    var segments = new IntArrayList();
    long live = 0;
    while (live + wanted.size + segments.size() < batchPairs
        && staged.has(1)
        && !isLong(nextSegment(staged))) {
      int segment = nextSegment(staged);
      int before = wanted.size;
      if (takeList(staged, segment, LAST_HOUSEHOLD, wanted)) {
        segments.add(segment);
        live += tables.sizes().of(segment);
      } else {
        wanted.size = before;
      }
    }
    return difference(read(TreeName.LISTS, segments, 0, LAST_HOUSEHOLD), wanted);
  }

  /// Adds the difference for the next segment, a range of households at a time.
  private void compareLongList(RecordSource staged, List<long[]> parts) {
    int segment = nextSegment(staged);
    int ranges = Math.ceilDiv(tables.sizes().of(segment), batchPairs);
    boolean declared = false;
    for (int range = 1, last = -1; range <= ranges; range++) {
      int first = last + 1;
      last = (int) ((long) LAST_HOUSEHOLD * range / ranges);
      Longs wanted = new Longs();
      declared |= takeList(staged, segment, last, wanted);
      if (declared) {
        parts.add(difference(read(TreeName.LISTS, IntArrayList.of(segment), first, last), wanted));
      }
    }
  }

  private static long[] difference(Longs live, Longs wanted) {
    long[] changes = new long[live.size + wanted.size];
    int size =
        Merge.SUM.merge(
            asRemovals(live).values, 0, live.size, wanted.values, 0, wanted.size, changes, 0);
    return size == changes.length ? changes : Arrays.copyOf(changes, size);
  }

  /// Consumes a segment's staged records through a household, and adds those whose households have
  /// not been erased. Says whether the declaration was among them; it has the lowest household.
  private boolean takeList(RecordSource staged, int segment, int last, Longs wanted) {
    boolean declared = false;
    long end = Records.of(segment, last) | Records.REMOVAL;
    while (staged.has(1) && staged.records[staged.at] <= end) {
      long record = staged.records[staged.at++];
      if (Records.sign(record) < 0) {
        declared = true;
      } else if (!households.isErased(Records.minor(record))) {
        wanted.add(record);
      }
    }
    return declared;
  }

  private void erase(Households erased) {
    var numbers = new IntArrayList();
    for (int i = 0; i < erased.size(); i++) {
      int number = households.find(erased.positions()[i], erased.placements()[i]);
      numbers.add(number == ABSENT ? add(erased, i) : number);
    }
    int[] fresh =
        numbers
            .intStream()
            .filter(each -> !households.isErased(each))
            .sorted()
            .distinct()
            .toArray();
    Longs removals = new Longs();
    for (int next = 0; next < fresh.length; ) {
      numbers.clear();
      for (long pairs = 0; next < fresh.length && pairs < batchPairs; next++) {
        numbers.add(fresh[next]);
        pairs += households.degree(fresh[next]);
      }
      Longs rows = asRemovals(read(TreeName.ROWS, numbers, 0, Integer.MAX_VALUE));
      removals.addAll(rows.values, 0, rows.size);
    }
    long[] rows = removals.toArray();
    change(work.sorter().swapped(rows), rows);
    if (fresh.length > 0) {
      households.markErased(fresh);
      entries.add(new LogEntry.Erased(fresh));
    }
  }

  private static Longs asRemovals(Longs pairs) {
    for (int i = 0; i < pairs.size; i++) {
      pairs.values[i] |= Records.REMOVAL;
    }
    return pairs;
  }
}
