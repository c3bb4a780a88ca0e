package reach.store.engine;

import static reach.store.SnapshotReader.ABSENT;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import reach.base.Refusal;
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
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// The snapshot that is being applied. It turns [Change]s into [LogEntry]s, and updates the tables
/// as it goes. Each change sees the view and the changes before it.
///
/// A snapshot may change more pairs than the heap holds. So once the draft has a memtable's worth,
/// it gives up its entries as a *part* of the snapshot, and goes on from there. After a crash the
/// whole snapshot is applied again over the parts that were saved. That ends in the same state,
/// since each change sets pairs whatever they were, and only the last part closes loads.
final class Draft implements AutoCloseable {
  private static final int MOST_BATCH_PAIRS = 1 << 18;

  private static final int STAGE = 1024;

  private final Views views;
  private final Tables tables;
  private final HouseholdTable households;
  private final Workspace work;
  private final Consumer<List<LogEntry>> parts;
  private final int partRecords;

  /// Replacing and erasing read about this many pairs at a time.
  private final int batchPairs;

  private final List<LogEntry> entries = new ArrayList<>();
  private final List<LogEntry.Closed> closed = new ArrayList<>();
  private final LongArrayList newPositions = new LongArrayList();
  private final IntArrayList newPlacements = new IntArrayList();

  /// Ascending batches of changes that the tables have yet to count.
  private final List<long[]> found = new ArrayList<>();

  /// This part's changes so far, oldest first.
  private List<Delta> own = List.of();

  /// The records of this part, with those that are only found.
  private long records;

  private View view;

  /// @param parts publishes each part but the last
  Draft(Views views, Tables tables, Workspace work, Limits limits, Consumer<List<LogEntry>> parts) {
    this.views = views;
    this.tables = tables;
    this.work = work;
    this.parts = parts;
    partRecords = limits.memtableRecords();
    batchPairs = Math.min(MOST_BATCH_PAIRS, partRecords);
    households = tables.households();
    view = views.open();
  }

  /// @throws IOException if a load's files cannot be opened. The change has then done nothing.
  void apply(Change change) throws IOException {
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
      case Change.Commit(long load) -> commit(load);
      case Change.Abandon _, Change.Describe _ -> {}
      case Change.Delete delete -> {
        int[] present = delete.listed().stream().filter(at -> tables.sizes().of(at) > 0).toArray();
        replace(RecordSource.of(declarations(present)));
      }
    }
    closeLoadOf(change);
  }

  /// All that is left to do for a change that an earlier part has.
  void closeLoadOf(Change change) {
    if (change instanceof Change.Commit(long load)) {
      closed.add(new LogEntry.Closed(load));
    } else if (change instanceof Change.Abandon(long load)) {
      closed.add(new LogEntry.Closed(load));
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
          offer(number, pairs.entries(), starts[i], starts[i + 1], allNew);
        }
      }
    }
  }

  private void offer(int number, int[] entries, int from, int to, boolean allNew) {
    for (int at = from, end; at < to; at = end) {
      // A look-up takes five times the heap that its changes take in a memtable.
      if (work.net().size() >= partRecords) {
        resolve();
        // An import is cut into calls by its caller.
        if (2 * records >= partRecords && !allNew) {
          endPart();
        }
      }
      end = at + Math.min(to - at, partRecords);
      boolean idle = households.degree(number) == 0;
      if (idle) {
        households.unmark(number);
      }
      work.net().offer(number, entries, at, end, allNew || idle);
    }
  }

  /// The entries of the snapshot, or of its last part.
  List<LogEntry> finish() {
    resolve();
    entries.addAll(closed);
    return takeEntries();
  }

  @Override
  public void close() {
    view.close();
  }

  /// Gives up the entries so far, as a part.
  List<LogEntry> takeEntries() {
    if (!newPositions.isEmpty()) {
      entries.addFirst(
          new LogEntry.Numbered(
              new Households(newPositions.toLongArray(), newPlacements.toIntArray())));
    }
    List<LogEntry> taken = List.copyOf(entries);
    entries.clear();
    newPositions.clear();
    newPlacements.clear();
    own = List.of();
    records = 0;
    return taken;
  }

  /// Takes changes that follow those found before, and first ends the part if it is full.
  private void collect(TreeName order, long[] changes) {
    if (changes.length == 0) {
      return;
    }
    if (records >= partRecords) {
      changeFound(order);
      endPart();
    }
    found.add(changes);
    records += changes.length;
  }

  private void endPart() {
    parts.accept(takeEntries());
    renewView();
  }

  private void renewView() {
    View next = views.open();
    view.close();
    view = next;
  }

  private void changeFound(TreeName order) {
    long[] changes = Longs.join(found);
    found.clear();
    long[] swapped = work.sorter().swapped(changes);
    if (order.equals(TreeName.LISTS)) {
      change(changes, swapped);
    } else {
      change(swapped, changes);
    }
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
      records += net.lists().length;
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
  private Longs removalsOf(TreeName order, IntArrayList majors, int first, int last) {
    RangeReader reader = work.ranges();
    reader.start(majors.toIntArray(), first, last);
    own.reversed().forEach(delta -> delta.addTo(reader, order));
    for (Memtable memtable : view.memory().memtables().reversed()) {
      memtable.deltas().reversed().forEach(delta -> delta.addTo(reader, order));
    }
    reader.add(view.index().tree(order));
    Longs pairs = reader.present();
    for (int i = 0; i < pairs.size; i++) {
      pairs.values[i] |= Records.REMOVAL;
    }
    return pairs;
  }

  private void stage(Change.Pairs pairs) {
    Longs staged = new Longs();
    for (int i = 0; i < pairs.households().size(); i++) {
      int number = numberOf(pairs, i);
      if (number != ABSENT) {
        households.unmark(number);
      }
      for (int at = pairs.starts()[i]; number != ABSENT && at < pairs.starts()[i + 1]; at++) {
        if (!pairs.removes(at)) {
          staged.add(Records.of(pairs.segment(at), number));
        }
      }
    }
    entries.add(new LogEntry.Staged(pairs.load(), distinct(staged)));
  }

  /// A staged list has no removals, so one such record marks its segment as declared.
  private long[] declarations(int[] segments) {
    Longs staged = new Longs();
    for (int segment : segments) {
      staged.add(Records.of(segment, 0) | Records.REMOVAL);
    }
    return distinct(staged);
  }

  private long[] distinct(Longs staged) {
    work.sorter().sortDistinct(staged);
    return staged.toArray();
  }

  private void commit(long load) throws IOException {
    try (var mappings = new StagedMappings()) {
      replace(stagedUnder(load, stagedRuns(TreeName.staged(load), mappings)));
    }
  }

  /// A merge may have deleted the files of the view's runs. A newer view then has its output.
  private Tree stagedRuns(TreeName name, StagedMappings mappings) throws IOException {
    while (true) {
      Tree tree = view.index().tree(name);
      try {
        return mappings.readable(name, tree);
      } catch (IOException | Refusal failure) {
        renewView();
        if (view.index().tree(name).equals(tree)) {
          throw failure;
        }
      }
    }
  }

  private RecordSource stagedUnder(long load, Tree runs) {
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
    return Merge.UNION.of(runs.merged(Merge.UNION), newer);
  }

  private void replace(RecordSource staged) {
    Replacement.LiveLists live =
        (segments, first, last) -> removalsOf(TreeName.LISTS, segments, first, last);
    new Replacement(staged, tables, live, batchPairs)
        .forEachBatch(changes -> collect(TreeName.LISTS, changes));
    changeFound(TreeName.LISTS);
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
    for (int next = 0; next < fresh.length; ) {
      numbers.clear();
      long pairs = 0;
      do {
        numbers.add(fresh[next]);
        pairs += households.degree(fresh[next++]);
      } while (next < fresh.length && pairs + households.degree(fresh[next]) <= batchPairs);
      removeRows(numbers, pairs);
    }
    changeFound(TreeName.ROWS);
    if (fresh.length > 0) {
      households.markErased(fresh);
      entries.add(new LogEntry.Erased(fresh));
    }
  }

  /// Only one row may have more than a batch of pairs, and it is read a range of segments at a
  /// time.
  private void removeRows(IntArrayList numbers, long pairs) {
    long width = pairs > batchPairs ? MOST_BATCH_PAIRS : 1L << 31;
    for (long first = 0, left = pairs; left > 0 && first <= Integer.MAX_VALUE; first += width) {
      Longs removals = removalsOf(TreeName.ROWS, numbers, (int) first, (int) (first + width - 1));
      left -= removals.size;
      collect(TreeName.ROWS, removals.toArray());
    }
  }
}
