package reach.store.engine.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import reach.store.log.LogEntry;
import reach.store.record.Merge;
import reach.store.record.RecordIndex;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.tree.RangeReader;
import reach.store.tree.TreeName;

/// A [Layer] in memory.
public record Delta(long first, long last, RecordIndex listIndex, RecordIndex rowIndex, long gained)
    implements Layer {
  /// Merges in memory delay the next snapshot, so they stay small.
  private static final int LARGEST_MERGE = reach.store.Tried.or("delta", 1 << 20);

  private static final long[] NONE = {};

  public Delta(long first, long last, long[] lists, long[] rows, long gained) {
    this(first, last, new RecordIndex(lists), new RecordIndex(rows), gained);
  }

  /// What one snapshot's entries did to the live pairs.
  public static Delta of(long snapshot, List<LogEntry> entries) {
    Delta sum = new Delta(snapshot, snapshot, NONE, NONE, 0);
    for (LogEntry entry : entries) {
      if (entry instanceof LogEntry.Changed(long[] lists, long[] rows, int gained)) {
        var next = new Delta(snapshot, snapshot, lists, rows, gained);
        sum = sum.records() == 0 ? next : sum.then(next);
      }
    }
    return sum;
  }

  /// Some deltas, oldest first, and then a newer one. The newest are merged while they are of a
  /// similar size, so they stay few.
  public static List<Delta> push(List<Delta> older, Delta newest) {
    List<Delta> deltas = new ArrayList<>(older);
    Delta top = newest;
    while (!deltas.isEmpty() && mergesWith(deltas.getLast().records(), top.records())) {
      top = deltas.removeLast().then(top);
    }
    deltas.add(top);
    return deltas;
  }

  /// One delta in place of several consecutive ones, oldest first.
  public static Delta sum(List<Delta> deltas) {
    int half = deltas.size() / 2;
    return half == 0
        ? deltas.getFirst()
        : sum(deltas.subList(0, half)).then(sum(deltas.subList(half, deltas.size())));
  }

  /// Whether a sorted array should take in a newer one.
  static boolean mergesWith(long older, long newer) {
    return 2 * older <= 3 * newer && older + newer <= LARGEST_MERGE;
  }

  private Delta then(Delta next) {
    return new Delta(
        first,
        next.last,
        Merge.SUM.of(lists(), next.lists()),
        Merge.SUM.of(rows(), next.rows()),
        gained + next.gained);
  }

  /// The changes that take these back.
  public Delta inverse() {
    return new Delta(first, last, negated(lists()), negated(rows()), -gained);
  }

  private static long[] negated(long[] records) {
    return Arrays.stream(records).map(record -> record ^ Records.REMOVAL).toArray();
  }

  public long[] lists() {
    return listIndex.records();
  }

  public long[] rows() {
    return rowIndex.records();
  }

  public long[] in(TreeName order) {
    return indexOf(order).records();
  }

  public RecordIndex indexOf(TreeName order) {
    return order.equals(TreeName.LISTS) ? listIndex : rowIndex;
  }

  @Override
  public long records() {
    return lists().length;
  }

  @Override
  public void addTo(RangeReader reader, TreeName order) {
    reader.add(indexOf(order));
  }

  @Override
  public RecordSource scanLists() {
    return RecordSource.of(lists());
  }
}
