package reach.store.engine.read;

import java.util.ArrayList;
import java.util.List;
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

  /// A search takes as long as passing over this many records.
  private static final int RECORDS_PER_SEARCH = 16;

  private static final int FEWEST_PASSED = 32;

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

    /// Goes to the lowest of some majors, and says whether at most so many records have any from
    /// there to the highest.
    boolean hasFew(int lowest, int highest, int most) {
      seek(lowest);
      return records.length - at <= most || Records.major(records[at + most]) > highest;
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
    searches += inMemory.size();
    mergeIfRepaid();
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
    int[] counts = new int[majors.length];
    for (int first = 0; first < majors.length; first += MajorFinder.MOST) {
      int count = Math.min(MajorFinder.MOST, majors.length - first);
      readNewest(majors, first, count, counts);
      mergeIfRepaid();
      takeBackMemory(majors, first, count, counts);
      takeBackRuns(majors, first, count, counts);
    }
    return counts;
  }

  private void takeBackMemory(int[] majors, int first, int count, int[] counts) {
    int end = first + count;
    boolean passable =
        !inMemory.isEmpty() && count >= FEWEST_PASSED && MajorFinder.ascend(majors, first, end);
    MajorFinder finder = null;
    for (Cursor later : inMemory) {
      if (passable && later.hasFew(majors[first], majors[end - 1], RECORDS_PER_SEARCH * count)) {
        finder = finder == null ? new MajorFinder(majors, first, end) : finder;
        later.at = finder.takeBack(later.records, later.at, counts);
      } else {
        searches += count;
        for (int from = first; from < end; from += STAGE) {
          takeBack(later.index, majors, from, Math.min(STAGE, end - from), counts);
        }
      }
    }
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
  private void takeBack(RecordIndex later, int[] majors, int first, int count, int[] counts) {
    long[] records = later.records();
    for (int i = 0; i < count; i++) {
      search.wanted[i] = Records.of(majors[first + i], 0);
    }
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

  private void mergeIfRepaid() {
    if (inMemory.size() > 1 && unmerged > 0 && searches > unmerged) {
      merge();
    }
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
