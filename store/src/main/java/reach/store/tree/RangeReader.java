package reach.store.tree;

import java.util.List;
import reach.store.record.Longs;
import reach.store.record.Merge;
import reach.store.record.Probe;
import reach.store.record.RecordIndex;
import reach.store.record.Records;
import reach.store.run.Run;
import reach.store.run.RunReader;

/// Reads the same part of many lists or rows, and adds up what each place has of them. Places must
/// be added in order of age, newest or oldest first. It is reused, by one thread.
public final class RangeReader {
  private static final int MOST_KEPT_RECORDS = 1 << 19;

  private final RecordIndex.Search search = new RecordIndex.Search();
  private final RunReader reader = new RunReader();
  private final Probe starts = new Probe();
  private final Longs sum = new Longs();
  private final Longs part = new Longs();
  private final Longs spare = new Longs();
  private long span;

  /// Begins with some ascending major numbers, and the minor ones from `first` to `last`.
  public void start(int[] majors, int first, int last) {
    sum.size = 0;
    starts.keys.size = 0;
    for (int major : majors) {
      starts.keys.add(Records.of(major, first));
    }
    starts.start();
    span = 2 * (last + 1L - first);
  }

  public void add(RecordIndex index) {
    part.size = 0;
    for (int first = 0; first < starts.keys.size; first += RecordIndex.STAGE) {
      int count = Math.min(RecordIndex.STAGE, starts.keys.size - first);
      System.arraycopy(starts.keys.values, first, search.wanted, 0, count);
      index.search(search, count);
      addRanges(index.records(), count);
    }
    addPart();
  }

  /// Adds what some records have of the ranges that were just searched for.
  private void addRanges(long[] records, int count) {
    for (int next = 0, filled = search.selectFilled(records, count, span); next < filled; next++) {
      int i = search.selected(next);
      long limit = search.wanted[i] + span;
      int start = search.places[i];
      int stop = start + 1;
      while (stop < records.length && records[stop] < limit) {
        stop++;
      }
      part.addAll(records, start, stop);
    }
  }

  /// Whether its buffers are small enough to keep for another reader.
  public boolean isSmall() {
    return Math.max(sum.values.length + spare.values.length, starts.keys.values.length)
            + part.values.length
        <= MOST_KEPT_RECORDS;
  }

  /// Adds runs whose ranges follow each other.
  public void add(List<Run> disjoint) {
    part.size = 0;
    disjoint.forEach(this::read);
    addPart();
  }

  /// Adds a tree, newest runs first.
  public void add(Tree tree) {
    int count = starts.keys.size;
    if (count == 0) {
      return;
    }
    List<Partition> touched =
        tree.partitions()
            .subList(
                tree.partitionOf(starts.keys.values[0]),
                tree.partitionOf(starts.keys.values[count - 1] + span - 1) + 1);
    int places = 0;
    for (Partition partition : touched) {
      places = Math.max(places, partition.runs().size());
    }
    // Partitions do not overlap, so their runs at one place read as one.
    for (int place = places - 1; place >= 0; place--) {
      part.size = 0;
      for (Partition partition : touched) {
        if (place < partition.runs().size()) {
          read(partition.runs().get(place));
        }
      }
      addPart();
    }
  }

  /// Turns the changes that were added so far into those that undo them.
  public void negate() {
    for (int i = 0; i < sum.size; i++) {
      sum.values[i] ^= Records.REMOVAL;
    }
  }

  /// The changes that were added so far. The list is the caller's until the next [#start].
  public Longs sum() {
    return sum;
  }

  /// The pairs that are present, as additions, once every place is added. The list is the caller's
  /// until the next [#start].
  public Longs present() {
    long any = 0;
    for (int i = 0; i < sum.size; i++) {
      any |= sum.values[i];
    }
    if ((any & Records.REMOVAL) != 0) {
      throw Merge.badSum();
    }
    return sum;
  }

  private void read(Run run) {
    long[] keys = starts.keys.values;
    int from = Records.search(keys, 0, starts.keys.size, firstReaching(run.first()));
    int to = Records.search(keys, from, starts.keys.size, run.last() + 1);
    if (from < to) {
      starts.select(null, from, to);
      reader.read(run, starts, span, part);
    }
  }

  /// The lowest start of a range that ends after a record.
  private long firstReaching(long record) {
    return Math.max(0, record - span + 1);
  }

  private void addPart() {
    if (sum.size == 0) {
      sum.exchange(part);
    } else if (part.size > 0) {
      spare.size = 0;
      spare.reserve(sum.size + part.size);
      spare.size =
          Merge.SUM.merge(sum.values, 0, sum.size, part.values, 0, part.size, spare.values, 0);
      sum.exchange(spare);
    }
  }
}
