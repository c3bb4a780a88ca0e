package reach.store.record;

import java.util.Arrays;
import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.Simd;

/// The ways to merge two sorted sequences of records.
public enum Merge {
  /// For the net changes of consecutive times. An addition and a removal of one pair cancel. Two of
  /// one sign mean that a change was lost or applied twice, and are refused as `DAMAGED`.
  SUM,

  /// For a load's staged pairs, which are written without look-ups. Equal records become one.
  UNION;

  /// One side is this many times the other when a merge becomes an insertion.
  private static final int UNEVEN = 4;

  /// The refusal for a pair whose records add up to neither 0 nor 1.
  public static Refusal badSum() {
    return new Refusal(Reason.DAMAGED, "a store holds a change twice, or has lost one");
  }

  public long[] of(long[] a, long[] b) {
    long[] both = new long[a.length + b.length];
    int length = merge(a, 0, a.length, b, 0, b.length, both, 0);
    return length == both.length ? both : Arrays.copyOf(both, length);
  }

  /// Merges sources, oldest first. Neighbours are paired so that each side has about half of the
  /// records, and a large source therefore passes through few merges.
  ///
  /// @param sizes about how many records each has
  public RecordSource of(List<RecordSource> sources, long[] sizes) {
    if (sources.size() <= 1) {
      return sources.isEmpty() ? RecordSource.of() : sources.getFirst();
    }
    int middle = middleOf(sizes);
    return of(
        of(sources.subList(0, middle), Arrays.copyOf(sizes, middle)),
        of(sources.subList(middle, sizes.length), Arrays.copyOfRange(sizes, middle, sizes.length)));
  }

  public RecordSource of(RecordSource left, RecordSource right) {
    return new RecordSource() {
      @Override
      protected boolean produce() {
        if (!left.has(1) || !right.has(1)) {
          return takeFrom(left) || takeFrom(right);
        }
        // Both buffers are cut at one pair, so that they can be merged to their ends.
        int room = (BUFFER - end) / 2;
        int leftEnd = Math.min(left.end, left.at + room);
        int rightEnd = Math.min(right.end, right.at + room);
        long last = Math.min(left.records[leftEnd - 1], right.records[rightEnd - 1]);
        long bound = (last | signBit()) + 1;
        leftEnd = Records.search(left.records, left.at, leftEnd, bound);
        rightEnd = Records.search(right.records, right.at, rightEnd, bound);
        end =
            merge(left.records, left.at, leftEnd, right.records, right.at, rightEnd, records, end);
        left.at = leftEnd;
        right.at = rightEnd;
        return true;
      }
    };
  }

  /// Writes to `out` from `start`, and returns the end there.
  public int merge(
      long[] a, int aFrom, int aTo, long[] b, int bFrom, int bTo, long[] out, int start) {
    if (aTo - aFrom > UNEVEN * (long) (bTo - bFrom)) {
      return insert(b, bFrom, bTo, a, aFrom, aTo, out, start);
    }
    if (bTo - bFrom > UNEVEN * (long) (aTo - aFrom)) {
      return insert(a, aFrom, aTo, b, bFrom, bTo, out, start);
    }
    int end = start + aTo - aFrom + bTo - bFrom;
    // A load by segment gives sequences that hardly overlap.
    int lead = bFrom < bTo ? Records.gallop(a, aFrom, aTo, b[bFrom]) - aFrom : 0;
    System.arraycopy(a, aFrom, out, start, lead);
    if (Simd.inUse()) {
      VectorMerge.interleave(a, aFrom + lead, aTo, b, bFrom, bTo, out, start + lead);
      return VectorMerge.combineTwins(this, out, start, end);
    }
    interleave(a, aFrom + lead, aTo, b, bFrom, bTo, out, start + lead);
    return combineTwins(out, start, end, start);
  }

  /// Writes all the records of both in order. It works from both ends at once, without branches,
  /// which gives the processor two independent chains.
  static void interleave(
      long[] a, int aFrom, int aTo, long[] b, int bFrom, int bTo, long[] out, int start) {
    int i = aFrom;
    int j = bFrom;
    int aEnd = aTo;
    int bEnd = bTo;
    int at = start;
    int back = start + aTo - aFrom + bTo - bFrom;
    for (int steps; (steps = Math.min(aEnd - i, bEnd - j) / 2) > 0; ) {
      for (int stop = at + steps; at < stop; at++) {
        long lowB = b[j];
        long low = a[i] - lowB;
        out[at] = lowB + (low & (low >> 63));
        i -= (int) (low >> 63);
        j += 1 + (int) (low >> 63);
        long highA = a[aEnd - 1];
        long high = highA - b[bEnd - 1];
        out[--back] = highA - (high & (high >> 63));
        bEnd += (int) (high >> 63);
        aEnd -= 1 + (int) (high >> 63);
      }
    }
    while (i < aEnd && j < bEnd) {
      out[at++] = a[i] < b[j] ? a[i++] : b[j++];
    }
    System.arraycopy(a, i, out, at, aEnd - i);
    System.arraycopy(b, j, out, at, bEnd - j);
  }

  /// Where to cut two or more sources, so that each side has about half of the records.
  public static int middleOf(long[] sizes) {
    int middle = 1;
    long excess = Arrays.stream(sizes).sum() - 2 * sizes[0];
    for (; middle < sizes.length - 1 && excess > sizes[middle]; middle++) {
      excess -= 2 * sizes[middle];
    }
    return middle;
  }

  /// Merges a few records into many. Copying the stretches between them is quicker than a merge
  /// without branches.
  private int insert(
      long[] few, int fewFrom, int fewTo, long[] many, int from, int to, long[] out, int start) {
    long signBit = signBit();
    int next = from;
    int at = start;
    for (int i = fewFrom; i < fewTo; i++) {
      long record = few[i];
      long pair = record & ~signBit;
      int copied = Simd.inUse() ? VectorRecords.copyBelow(many, next, to, pair, out, at) : 0;
      next += copied;
      at += copied;
      while (next < to && many[next] < pair) {
        out[at++] = many[next++];
      }
      if (next == to || (many[next] ^ record) > signBit) {
        out[at++] = record;
      } else if (this == SUM && many[next++] == record) {
        throw badSum();
      }
    }
    System.arraycopy(many, next, out, at, to - next);
    return at + to - next;
  }

  /// The bit in which two records of one pair may differ.
  long signBit() {
    return this == SUM ? Records.REMOVAL : 0;
  }

  /// Moves the ascending records in `[from, end)` down to `start`, with each two of one pair
  /// combined, and returns their end.
  int combineTwins(long[] records, int from, int end, int start) {
    long signBit = signBit();
    int kept = start;
    for (int i = from; i < end; i++) {
      if (i + 1 == end || (records[i] ^ records[i + 1]) > signBit) {
        records[kept++] = records[i];
      } else if (this == SUM) {
        if (records[i] == records[i + 1]) {
          throw badSum();
        }
        i++;
      }
    }
    return kept;
  }
}
