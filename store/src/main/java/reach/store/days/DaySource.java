package reach.store.days;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import reach.store.record.Merge;
import reach.store.record.RecordSource;
import reach.store.record.Records;

/// [DayRecords], a buffer at a time. The records are their keys, and each one's update is at the
/// same place of `updates`.
public abstract class DaySource extends RecordSource {
  public interface Filter {
    boolean keeps(long key, int update);
  }

  public final int[] updates = new int[BUFFER];
  private IntToLongFunction voided = _ -> 0;

  @Override
  protected final void moveToFront() {
    System.arraycopy(updates, at, updates, 0, end - at);
    super.moveToFront();
  }

  /// Makes each header count as so many removals, by its segment, and returns this source.
  public final DaySource voiding(IntToLongFunction olderRecords) {
    voided = olderRecords;
    return this;
  }

  @Override
  public final long removalsIn(int from, int to) {
    long removals = 0;
    for (int i = from; i < to; i++) {
      removals +=
          DayRecords.isHeader(records[i]) ? voided.applyAsLong(Records.major(records[i])) : 0;
    }
    return removals;
  }

  private DayRecords buffer() {
    return new DayRecords(records, updates);
  }

  public static DaySource of(DayRecords all) {
    return new DaySource() {
      private int next;

      @Override
      protected boolean produce() {
        int count = Math.min(all.size() - next, BUFFER - end);
        System.arraycopy(all.keys(), next, records, end, count);
        System.arraycopy(all.updates(), next, updates, end, count);
        next += count;
        end += count;
        return count > 0;
      }
    };
  }

  /// The same update for the pair of each record of some lists.
  public static DaySource of(RecordSource lists, int update) {
    return new DaySource() {
      @Override
      protected boolean produce() {
        boolean more = lists.has(1);
        for (; lists.at < lists.end && end < BUFFER; end++) {
          records[end] = DayRecords.keyOf(lists.records[lists.at++]);
          updates[end] = update;
        }
        return more;
      }
    };
  }

  /// The effect of several in turn, oldest first.
  ///
  /// @param sizes about how many records each has
  public static DaySource inTurn(List<? extends DaySource> all, long[] sizes) {
    if (all.size() <= 1) {
      return all.isEmpty() ? of(DayRecords.EMPTY) : all.getFirst();
    }
    int middle = Merge.middleOf(sizes);
    long[] newerSizes = Arrays.copyOfRange(sizes, middle, sizes.length);
    return inTurn(all.subList(0, middle), Arrays.copyOf(sizes, middle))
        .then(inTurn(all.subList(middle, sizes.length), newerSizes));
  }

  private DaySource then(DaySource newer) {
    return new Merged(this, newer);
  }

  /// Consumes up to this many records.
  public final DayRecords take(int most) {
    var keys = new LongArrayList();
    var taken = new IntArrayList();
    while (keys.size() < most && has(1)) {
      int count = Math.min(end - at, most - keys.size());
      keys.addElements(keys.size(), records, at, count);
      taken.addElements(taken.size(), updates, at, count);
      at += count;
    }
    return new DayRecords(keys.toLongArray(), taken.toIntArray());
  }

  /// The records that pass a test.
  public final DaySource keeping(Filter filter) {
    DaySource all = this;
    return new DaySource() {
      @Override
      protected boolean produce() {
        boolean more = all.has(1);
        for (; all.at < all.end && end < BUFFER; all.at++) {
          records[end] = all.records[all.at];
          updates[end] = all.updates[all.at];
          end += filter.keeps(records[end], updates[end]) ? 1 : 0;
        }
        return more;
      }
    };
  }

  /// Records with the same effect, provided that none are older. Nothing is left to clear then. A
  /// raise counts only over a record that sets, so those whose header goes become sets.
  public final DaySource asOldest() {
    DaySource all = this;
    return new DaySource() {
      private int clearedSegment = -1;

      @Override
      protected boolean produce() {
        boolean more = all.has(1);
        for (; all.at < all.end && end < BUFFER; all.at++) {
          long key = all.records[all.at];
          int update = all.updates[all.at];
          if (update != DayRecords.CLEAR) {
            boolean cleared = Records.major(key) == clearedSegment;
            records[end] = key;
            updates[end++] = cleared ? DayRecords.then(DayRecords.CLEAR, update) : update;
          } else if (DayRecords.isHeader(key)) {
            clearedSegment = Records.major(key);
          }
        }
        return more;
      }
    };
  }

  private static final class Merged extends DaySource {
    private final DaySource older;
    private final DaySource newer;
    private final DayMerge merge;

    Merged(DaySource older, DaySource newer) {
      this.older = older;
      this.newer = newer;
      merge = new DayMerge(older.buffer(), newer.buffer(), super.buffer());
    }

    /// Both buffers are cut at one key, so that they can be merged to their ends.
    @Override
    protected boolean produce() {
      int room = (BUFFER - end) / 2;
      long last = Math.min(lastWithin(older, room), lastWithin(newer, room));
      if (last == Records.END) {
        return false;
      }
      int oldEnd = Records.search(older.records, older.at, older.end, last + 1);
      int newEnd = Records.search(newer.records, newer.at, newer.end, last + 1);
      end = merge.merge(older.at, oldEnd, newer.at, newEnd, end);
      older.at = oldEnd;
      newer.at = newEnd;
      return true;
    }

    private static long lastWithin(DaySource source, int count) {
      return source.has(1)
          ? source.records[Math.min(source.end, source.at + count) - 1]
          : Records.END;
    }
  }
}
