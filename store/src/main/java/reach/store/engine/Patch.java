package reach.store.engine;

import reach.store.record.Merge;
import reach.store.record.Records;

/// Applies a few changes to one decoded list or row.
final class Patch {
  private Patch() {}

  /// Writes the ascending minor numbers in `[from, to)`, as the changes leave them, to `out` from
  /// `start`. Returns the end there.
  ///
  /// @param changes ascending records, of which a pair may have several
  static int apply(
      int[] minors, int from, int to, long[] changes, int first, int end, int[] out, int start) {
    int next = from;
    int at = start;
    for (int i = first; i < end; ) {
      int minor = Records.minor(changes[i]);
      int sum = 0;
      do {
        sum += Records.sign(changes[i++]);
      } while (i < end && Records.minor(changes[i]) == minor);
      while (next < to && minors[next] < minor) {
        out[at++] = minors[next++];
      }
      if (next < to && minors[next] == minor) {
        next++;
        sum++;
      }
      if (sum == 1) {
        out[at++] = minor;
      } else if (sum != 0) {
        throw Merge.badSum();
      }
    }
    System.arraycopy(minors, next, out, at, to - next);
    return at + to - next;
  }
}
