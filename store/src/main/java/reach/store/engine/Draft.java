package reach.store.engine;

import static reach.store.SnapshotReader.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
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
  /// Replacing and erasing read about this many pairs at a time.
  private static final int BATCH_PAIRS = 1 << 18;

  private static final int STAGE = 1024;

  private final View view;
  private final Tables tables;
  private final HouseholdTable households;
  private final Workspace work;
  private final List<LogEntry> entries = new ArrayList<>();
  private final LongArrayList newPositions = new LongArrayList();
  private final IntArrayList newPlacements = new IntArrayList();

  /// This snapshot's changes so far, oldest first.
  private List<Delta> own = List.of();

  Draft(View view, Tables tables, Workspace work) {
    this.view = view;
    this.tables = tables;
    this.work = work;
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

  /// The live pairs of some ascending segments or households.
  private Longs read(TreeName order, IntArrayList majors) {
    RangeReader reader = work.ranges();
    // No household has the highest number, but a segment may.
    int last = order.equals(TreeName.LISTS) ? Integer.MAX_VALUE - 1 : Integer.MAX_VALUE;
    reader.start(majors.toIntArray(), 0, last);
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
    Longs difference = new Longs();
    Longs wanted = new Longs();
    var segments = new IntArrayList();
    while (staged.has(1)) {
      wanted.size = 0;
      segments.clear();
      for (long live = 0; live + wanted.size + segments.size() < BATCH_PAIRS && staged.has(1); ) {
        int segment = Records.major(staged.records[staged.at]);
        if (takeList(staged, segment, wanted)) {
          segments.add(segment);
          live += tables.sizes().of(segment);
        }
      }
      Longs old = asRemovals(read(TreeName.LISTS, segments));
      difference.reserve(old.size + wanted.size);
      difference.size =
          Merge.SUM.merge(
              old.values,
              0,
              old.size,
              wanted.values,
              0,
              wanted.size,
              difference.values,
              difference.size);
    }
    long[] lists = difference.toArray();
    change(lists, work.sorter().swapped(lists));
  }

  /// Consumes a segment's staged records, and says whether it was declared. If so, it adds those
  /// whose households have not been erased.
  private boolean takeList(RecordSource staged, int segment, Longs wanted) {
    int before = wanted.size;
    boolean declared = false;
    while (staged.has(1) && Records.major(staged.records[staged.at]) == segment) {
      long record = staged.records[staged.at++];
      if (Records.sign(record) < 0) {
        declared = true;
      } else if (!households.isErased(Records.minor(record))) {
        wanted.add(record);
      }
    }
    wanted.size = declared ? wanted.size : before;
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
      for (long pairs = 0; next < fresh.length && pairs < BATCH_PAIRS; next++) {
        numbers.add(fresh[next]);
        pairs += households.degree(fresh[next]);
      }
      Longs rows = asRemovals(read(TreeName.ROWS, numbers));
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
