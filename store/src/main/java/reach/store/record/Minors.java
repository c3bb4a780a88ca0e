package reach.store.record;

/// Turns records into the minor numbers of the pairs that they leave present.
public final class Minors {
  private Minors() {}

  /// Writes them to `out` from `start`. It refuses a pair whose records add up to neither 0 nor 1.
  ///
  /// @param changes later than the oldest records, and best if they are few
  /// @param out has room for all the records
  public static void write(Longs oldest, Longs changes, int[] out, int start) {
    long[] pairs = oldest.values;
    int end = oldest.size;
    int next = 0;
    int at = start;
    for (int i = 0; i < changes.size; i++) {
      long change = changes.values[i];
      long pair = change & ~Records.REMOVAL;
      int copied = copyBelow(pairs, next, end, pair, out, at);
      next += copied;
      at += copied;
      int removal = (int) (change & Records.REMOVAL);
      if (removal != (next < end && pairs[next] == pair ? 1 : 0)) {
        throw Merge.badSum();
      }
      out[at] = Records.minor(change);
      at += 1 - removal;
      next += removal;
    }
    int _ = copyBelow(pairs, next, end, Records.END, out, at);
  }

  private static int copyBelow(long[] pairs, int from, int to, long limit, int[] out, int start) {
    int count = Simd.ENABLED ? VectorRecords.copyMinorsBelow(pairs, from, to, limit, out, start) : 0;
    if (count < 0) {
      throw Merge.badSum();
    }
    for (; from + count < to && pairs[from + count] < limit; count++) {
      if (Records.sign(pairs[from + count]) < 0) {
        throw Merge.badSum();
      }
      out[start + count] = Records.minor(pairs[from + count]);
    }
    return count;
  }
}
