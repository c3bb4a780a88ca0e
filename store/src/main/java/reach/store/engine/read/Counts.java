package reach.store.engine.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import reach.store.engine.state.Delta;
import reach.store.engine.state.Flushed;
import reach.store.engine.state.Layer;
import reach.store.record.Merge;
import reach.store.record.RecordIndex;
import reach.store.record.Records;
import reach.store.run.SignCounter;
import reach.store.table.Tables;
import reach.store.tree.TreeName;

/// Sizes or degrees at one snapshot: what the tables hold now, less every change since. For one
/// thread.
final class Counts {
  /// A merge copies arrays for one reader, so it leaves out those that are large and shared.
  private static final int LARGEST_COPY = 1 << 15;

  private static final int STAGE = RecordIndex.STAGE;

  private static final int LARGEST_MERGE = 1 << 18;

  /// Later changes in memory. It remembers where it was last asked, as questions often ascend.
  private static final class Cursor {
    final RecordIndex index;
    final long[] records;
    int at;

    Cursor(RecordIndex index) {
      this.index = index;
      records = index.records();
    }

    private void seek(int major) {
      long from = Records.of(major, 0);
      at =
          at > 0 && records[at - 1] >= from
              ? Records.search(records, 0, at, from)
              : Records.gallop(records, at, records.length, from);
    }

    /// Takes its changes out of the counts of consecutive majors.
    void takeBack(int first, int[] counts) {
      seek(first);
      int next = at;
      for (;
          next < records.length && Records.major(records[next]) - first < counts.length;
          next++) {
        counts[Records.major(records[next]) - first] -= Records.sign(records[next]);
      }
      at = next;
    }

    int sum(int major) {
      seek(major);
      int sum = 0;
      for (; at < records.length && Records.major(records[at]) == major; at++) {
        sum += Records.sign(records[at]);
      }
      return sum;
    }
  }

  /// The tables have forgotten some of the later changes, so new counts must be made.
  static final class Outdated extends RuntimeException {
    private static final long serialVersionUID = 1;

    Outdated() {
      super(null, null, false, false);
    }
  }

  private final Tables tables;
  private final long firstSeen;
  private final TreeName order;
  private final boolean sizes;
  private final List<SignCounter> inRuns = new ArrayList<>();
  private final List<Cursor> inMemory = new ArrayList<>();
  private Tables.Update seen;

  /// For a stage of many counts, it wants the first record that each could have.
  private final RecordIndex.Search search = new RecordIndex.Search();

  /// The cursors from this one on are of consecutive times, so they can be merged.
  private int firstMergeable;

  /// The records that a merge would move, and the searches made since the last.
  private long unmerged;

  private long searches;

  /// @param later the changes from the snapshot up to `seen`, oldest first
  Counts(Tables tables, TreeName order, List<Layer> later, Tables.Update seen) {
    this.tables = tables;
    this.order = order;
    this.seen = seen;
    firstSeen = seen.serial();
    sizes = order.equals(TreeName.LISTS);
    for (Layer layer : later) {
      switch (layer) {
        case Delta delta when delta.records() <= LARGEST_COPY -> add(delta.indexOf(order));
        case Delta delta -> {
          inMemory.add(new Cursor(delta.indexOf(order)));
          firstMergeable = inMemory.size();
        }
        case Flushed flushed -> {
          inRuns.add(new SignCounter(flushed.in(order)));
          firstMergeable = inMemory.size();
        }
      }
    }
  }

  int of(int major) {
    int count;
    while ((count = tables.count(sizes, major, seen)) < 0) {
      catchUp();
    }
    if (inMemory.size() > 1 && unmerged > 0 && (searches += inMemory.size()) > unmerged) {
      merge();
    }
    for (int i = 0; i < inMemory.size(); i++) {
      count -= inMemory.get(i).sum(major);
    }
    for (int i = 0; i < inRuns.size(); i++) {
      count -= inRuns.get(i).sum(major);
    }
    return count;
  }

  /// Many counts, at a fraction of the cost of each alone.
  int[] of(int[] majors) {
    long records = 0;
    for (Cursor later : inMemory) {
      records += later.records.length;
    }
    Optional<DegreeWindow> window =
        sizes || inMemory.isEmpty()
            ? Optional.empty()
            : DegreeWindow.over(majors, inMemory.size(), records);
    return window.isPresent() ? byPassing(majors, window.get()) : bySearching(majors);
  }

  /// The degrees of consecutive numbers in one bucket.
  int[] degreesFrom(int household, int count) {
    int[] degrees = new int[count];
    while (!tables.degreesFrom(household, seen, degrees)) {
      catchUp();
    }
    for (Cursor later : inMemory) {
      later.takeBack(household, degrees);
    }
    for (SignCounter later : inRuns) {
      for (int i = 0; i < count; i++) {
        degrees[i] -= later.sum(household + i);
      }
    }
    return degrees;
  }

  private int[] byPassing(int[] households, DegreeWindow window) {
    int[] counts = new int[households.length];
    int passed = 0;
    for (int first = 0; first < households.length; first += STAGE) {
      int count = Math.min(STAGE, households.length - first);
      readNewest(households, first, count, counts);
      for (; passed < inMemory.size(); passed++) {
        window.add(inMemory.get(passed).records);
      }
      for (int i = first; i < first + count; i++) {
        counts[i] -= window.sumOf(households[i]);
      }
      takeBackRuns(households, first, count, counts);
    }
    return counts;
  }

  private int[] bySearching(int[] majors) {
    int[] counts = new int[majors.length];
    for (int first = 0; first < majors.length; first += STAGE) {
      int count = Math.min(STAGE, majors.length - first);
      readNewest(majors, first, count, counts);
      for (int i = 0; i < count; i++) {
        search.wanted[i] = Records.of(majors[first + i], 0);
      }
      if (inMemory.size() > 1
          && unmerged > 0
          && (searches += (long) count * inMemory.size()) > unmerged) {
        merge();
      }
      for (Cursor later : inMemory) {
        takeBack(later.index, count, counts, first);
      }
      takeBackRuns(majors, first, count, counts);
    }
    return counts;
  }

  private void takeBackRuns(int[] majors, int first, int count, int[] counts) {
    for (SignCounter later : inRuns) {
      for (int i = first; i < first + count; i++) {
        counts[i] -= later.sum(majors[i]);
      }
    }
  }

  /// Begins a stage.
  private void readNewest(int[] majors, int first, int count, int[] counts) {
    while (!tables.counts(sizes, majors, first, first + count, seen, counts)) {
      catchUp();
    }
  }

  /// Takes some later changes out of the stage's counts.
  private void takeBack(RecordIndex later, int count, int[] counts, int first) {
    long[] records = later.records();
    later.search(search, count);
    int filled = search.selectFilled(records, count, Records.of(1, 0));
    for (int next = 0; next < filled; next++) {
      int i = search.selected(next);
      int at = search.places[i];
      int sum = 0;
      do {
        sum += Records.sign(records[at++]);
      } while (at < records.length && (records[at] & Records.MAJOR) == search.wanted[i]);
      counts[first + i] -= sum;
    }
  }

  private void catchUp() {
    for (Tables.Update next; (next = seen.next()) != null; seen = next) {
      add(new RecordIndex(next.records(order)));
    }
    if (!tables.remembersAfter(firstSeen)) {
      throw new Outdated();
    }
  }

  private void add(RecordIndex index) {
    inMemory.add(new Cursor(index));
    unmerged += index.records().length;
  }

  /// Merges neighbours in rounds, so that many questions search few arrays.
  private void merge() {
    List<Cursor> cursors = inMemory.subList(firstMergeable, inMemory.size());
    for (int before = Integer.MAX_VALUE; cursors.size() < before; ) {
      before = cursors.size();
      for (int i = 0; i + 1 < cursors.size(); i++) {
        long[] older = cursors.get(i).records;
        long[] newer = cursors.get(i + 1).records;
        if ((long) older.length + newer.length <= LARGEST_MERGE) {
          cursors.set(i, new Cursor(new RecordIndex(Merge.SUM.of(older, newer))));
          cursors.remove(i + 1);
        }
      }
    }
    unmerged = 0;
    searches = 0;
  }
}
