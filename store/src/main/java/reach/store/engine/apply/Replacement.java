package reach.store.engine.apply;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import reach.store.record.Longs;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;
import reach.store.table.Tables;

/// Finds the changes that make each declared segment of some staged lists hold exactly its staged
/// households. It holds about one batch of pairs at a time, however long the lists are.
final class Replacement {
  /// No household has the highest number, but a segment may.
  private static final int LAST_HOUSEHOLD = Integer.MAX_VALUE - 1;

  /// A staged list with this many records is compared by itself.
  private static final int LONG_STAGED = 256;

  interface LiveLists {
    /// The pairs of some ascending segments in a range of households, as removals.
    Longs removalsOf(IntArrayList segments, int first, int last);
  }

  private final RecordSource staged;
  private final Tables tables;
  private final LiveLists live;
  private final int batchPairs;

  Replacement(RecordSource staged, Tables tables, LiveLists live, int batchPairs) {
    this.staged = staged;
    this.tables = tables;
    this.live = live;
    this.batchPairs = batchPairs;
  }

  /// Gives the changes in ascending batches, each of which may be applied before the next is found.
  void forEachBatch(Consumer<long[]> changes) {
    while (skipUndeclared()) {
      if (nextIsLong()) {
        compareLongList(changes);
      } else {
        changes.accept(compareShortLists());
      }
    }
  }

  /// Says whether a declared list is left. A declaration is a removal of the lowest household, so
  /// it is its list's first or second record.
  private boolean skipUndeclared() {
    for (; staged.has(2); staged.at++) {
      long declaration = Records.of(nextSegment(), 0) | Records.REMOVAL;
      if (staged.records[staged.at] == declaration
          || (staged.at + 1 < staged.end && staged.records[staged.at + 1] == declaration)) {
        return true;
      }
    }
    return false;
  }

  private int nextSegment() {
    return Records.major(staged.records[staged.at]);
  }

  private boolean nextIsLong() {
    boolean _ = staged.has(LONG_STAGED);
    int ahead = staged.at + LONG_STAGED - 1;
    return tables.sizes().of(nextSegment()) >= batchPairs
        || (ahead < staged.end && Records.major(staged.records[ahead]) == nextSegment());
  }

  private long[] compareShortLists() {
    Longs wanted = new Longs();
    var segments = new IntArrayList();
    long present = 0;
    do {
      segments.add(nextSegment());
      present += tables.sizes().of(segments.topInt());
      int _ = take(segments.topInt(), LAST_HOUSEHOLD, Integer.MAX_VALUE, wanted);
    } while (present + wanted.size + segments.size() < batchPairs
        && skipUndeclared()
        && !nextIsLong());
    return sum(live.removalsOf(segments, 0, LAST_HOUSEHOLD), wanted);
  }

  /// Goes by ranges of households that each have about a batch of live pairs, or of staged ones.
  private void compareLongList(Consumer<long[]> changes) {
    int segment = nextSegment();
    int ranges = Math.max(1, Math.ceilDiv(tables.sizes().of(segment), batchPairs));
    int width = LAST_HOUSEHOLD / ranges;
    for (int last = -1; last < LAST_HOUSEHOLD; ) {
      int first = last + 1;
      Longs wanted = new Longs();
      last =
          take(segment, (int) Math.min(LAST_HOUSEHOLD, (long) first + width), batchPairs, wanted);
      changes.accept(sum(live.removalsOf(IntArrayList.of(segment), first, last), wanted));
    }
  }

  /// Consumes a segment's staged records through a household, and adds their pairs. It stops early
  /// once `wanted` has `most`, and returns the household reached.
  private int take(int segment, int last, int most, Longs wanted) {
    long end = Records.of(segment, last) | Records.REMOVAL;
    while (staged.has(1) && staged.records[staged.at] <= end) {
      long record = staged.records[staged.at++];
      if (Records.sign(record) > 0) {
        wanted.add(record);
        if (wanted.size >= most) {
          return Records.minor(record);
        }
      }
    }
    return last;
  }

  private long[] sum(Longs removals, Longs wanted) {
    tables.households().dropErased(wanted);
    long[] changes = new long[removals.size + wanted.size];
    int size =
        Merge.SUM.merge(
            removals.values, 0, removals.size, wanted.values, 0, wanted.size, changes, 0);
    return size == changes.length ? changes : Arrays.copyOf(changes, size);
  }
}
