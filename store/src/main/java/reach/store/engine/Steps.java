package reach.store.engine;

import static reach.store.HouseholdNumbers.BUCKETS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import reach.question.Step;
import reach.sketch.Arc;
import reach.store.HouseholdNumbers;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.table.HouseholdTable;
import reach.store.tree.TreeName;

/// Builds one reply to [reach.store.Store#steps].
final class Steps {
  /// The least that a pair adds to [Step#pairBytes].
  private static final int PAIR_BYTES = 4;

  private final HouseholdTable households;
  private final Arc arc;
  private final int firstBucket;
  private final int maxBytes;
  private final List<Step> steps = new ArrayList<>();
  private long snapshot;
  private long bytes;

  private Steps(HouseholdTable households, long after, Arc arc, int maxBytes) {
    this.households = households;
    this.arc = arc;
    this.maxBytes = maxBytes;
    firstBucket = HouseholdNumbers.bucketAt(arc.start());
    snapshot = after;
  }

  static List<Step> between(
      History history, HouseholdTable households, long after, long through, Arc arc, int maxBytes) {
    history.requireKept(after);
    var reply = new Steps(households, after, arc, maxBytes);
    for (long apart : history.apart(after, through)) {
      if (!reply.addThrough(history, apart - 1) || !reply.add(history.between(apart - 1, apart))) {
        return reply.steps;
      }
    }
    boolean _ = reply.addThrough(history, through);
    return reply.steps;
  }

  /// Says whether there is room for more.
  private boolean addThrough(History history, long through) {
    history.forEach(snapshot, through, delta -> padTo(delta.last() - 1) && add(delta));
    return padTo(through);
  }

  /// Adds steps for snapshots that changed no pair, and says whether there is room for more.
  private boolean padTo(long through) {
    boolean room = bytes <= maxBytes;
    while (room && snapshot < through) {
      room = add(Delta.of(snapshot + 1, List.of()));
    }
    return room;
  }

  private boolean add(Delta delta) {
    Arc reached = narrowed(delta.rows());
    long buckets = bucketsOf(reached);
    var builder = new Step.Builder(reached);
    for (long record : delta.rows()) {
      if (bucketsBefore(record) <= buckets) {
        addTo(builder, record);
      }
    }
    return add(builder.build(++snapshot, ViewReader.sumsOf(List.of(delta))));
  }

  /// Adds a snapshot that may not fit the heap. It reads rows from the arc's first bucket on, and
  /// cuts the arc before the bucket in which they become too many.
  private boolean add(List<Layer> layers) {
    long start = Records.of(HouseholdNumbers.of(firstBucket, 0), 0);
    var halves = List.of(rowsOf(layers, row -> row >= start), rowsOf(layers, row -> row < start));
    RecordSource rows = RecordSource.concatenate(halves.iterator());
    var builder = new Step.Builder(arc);
    long length = arc.length();
    for (long pairs = 0; rows.has(1) && bucketsBefore(rows.records[rows.at]) <= bucketsOf(arc); ) {
      long record = rows.records[rows.at++];
      pairs += arc.holds(households.position(Records.major(record))) ? 1 : 0;
      if (PAIR_BYTES * pairs > maxBytes) {
        int bucket = HouseholdNumbers.bucket(Records.major(record));
        length = bucket == firstBucket ? 0 : arc.hashOf(HouseholdNumbers.startOf(bucket));
        break;
      }
      addTo(builder, record);
    }
    return add(builder.build(++snapshot, ViewReader.sumsOf(layers)).cutTo(length));
  }

  private boolean add(Step whole) {
    Step step = whole.within(maxBytes);
    steps.add(step);
    bytes += step.bytes();
    return bytes <= maxBytes;
  }

  private static RecordSource rowsOf(List<Layer> layers, LongPredicate wanted) {
    return Merge.SUM.of(
        layers.stream().map(layer -> layer.scan(TreeName.ROWS).filtered(wanted)).toList(),
        layers.stream().mapToLong(Layer::records).toArray());
  }

  private void addTo(Step.Builder builder, long row) {
    int household = Records.major(row);
    builder.add(
        households.position(household),
        households.placement(household),
        Records.minor(row),
        Records.sign(row) > 0);
  }

  /// How many buckets after its first an arc may reach. It may go round into the first again, which
  /// is always read.
  private static long bucketsOf(Arc arc) {
    return arc.length() / HouseholdNumbers.startOf(1) + 1;
  }

  private int bucketsBefore(long row) {
    return (HouseholdNumbers.bucket(Records.major(row)) - firstBucket) & (BUCKETS - 1);
  }

  /// The arc, or a start of it that already has too many pairs. That saves sorting all the pairs of
  /// a large snapshot only to drop most.
  private Arc narrowed(long[] rows) {
    if ((long) PAIR_BYTES * rows.length <= maxBytes) {
      return arc;
    }
    long pairs = 0;
    for (int i = 1; i < BUCKETS; i++) {
      int bucket = (firstBucket + i) % BUCKETS;
      if (PAIR_BYTES * pairs > maxBytes) {
        return arc.withLength(Math.min(arc.length(), arc.hashOf(HouseholdNumbers.startOf(bucket))));
      }
      pairs += startOf(rows, bucket + 1) - startOf(rows, bucket);
    }
    return arc;
  }

  private static int startOf(long[] rows, int bucket) {
    return bucket == BUCKETS
        ? rows.length
        : Records.search(rows, 0, rows.length, Records.of(HouseholdNumbers.of(bucket, 0), 0));
  }
}
