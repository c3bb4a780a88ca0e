package reach.store.record;

import java.util.Iterator;
import java.util.function.LongPredicate;

/// Ascending records, a buffer at a time. The consumer takes `records[at, end)` and advances `at`.
public abstract class RecordSource {
  public static final int BUFFER = 2048;

  public final long[] records = new long[BUFFER];
  public int at;
  public int end;

  /// Appends any number of records at `end`, or returns false if none are left. There is room for
  /// at least half of [#BUFFER].
  protected abstract boolean produce();

  /// Buffers at least `wanted` records, or all that are left, and says whether there are any.
  public final boolean has(int wanted) {
    if (end - at < wanted) {
      moveToFront();
      boolean more = true;
      while (more && end < wanted) {
        more = produce();
      }
    }
    return at < end;
  }

  /// How many older records the buffered ones in `[from, to)` cancel.
  public long removalsIn(int from, int to) {
    long removals = 0;
    for (int i = from; i < to; i++) {
      removals += records[i] & Records.REMOVAL;
    }
    return removals;
  }

  /// Moves the buffered records to the start of the buffer.
  protected void moveToFront() {
    System.arraycopy(records, at, records, 0, end - at);
    end -= at;
    at = 0;
  }

  /// Moves as many of another's records here as fit, and says whether it had any.
  protected final boolean takeFrom(RecordSource other) {
    if (!other.has(1)) {
      return false;
    }
    int count = Math.min(BUFFER - end, other.end - other.at);
    System.arraycopy(other.records, other.at, records, end, count);
    other.at += count;
    end += count;
    return true;
  }

  /// The records that pass a test.
  public final RecordSource filtered(LongPredicate keeps) {
    RecordSource all = this;
    return new RecordSource() {
      @Override
      protected boolean produce() {
        int kept = end;
        boolean more = takeFrom(all);
        for (int i = kept; i < end; i++) {
          records[kept] = records[i];
          kept += keeps.test(records[i]) ? 1 : 0;
        }
        end = kept;
        return more;
      }
    };
  }

  public static RecordSource of(long... array) {
    return new RecordSource() {
      private int next;

      @Override
      protected boolean produce() {
        int count = Math.min(array.length - next, BUFFER - end);
        System.arraycopy(array, next, records, end, count);
        next += count;
        end += count;
        return count > 0;
      }
    };
  }

  /// Sources whose ranges follow each other. Each is asked for when the last has ended.
  public static RecordSource concatenate(Iterator<RecordSource> sources) {
    return new RecordSource() {
      private RecordSource current = of();

      @Override
      protected boolean produce() {
        while (!takeFrom(current)) {
          if (!sources.hasNext()) {
            return false;
          }
          current = sources.next();
        }
        return true;
      }
    };
  }
}
