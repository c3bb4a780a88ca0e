package reach.store.record;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Ascending keys that are being looked up together, and what is known of them so far.
///
/// A cache miss that waits for another costs 30 times as much as one that overlaps with others. So
/// each step of a look-up is taken for all the keys before the next.
public final class Probe {
  /// To look a pair up, give the record that would remove it. The last record that is not above
  /// that is then the pair's own, whatever its sign, if it has one.
  public final Longs keys = new Longs();

  /// For each key, the sum of the signs that were found.
  private byte[] sums = new byte[0];

  /// The indexes of the [#count] keys that the place being searched may have.
  private int[] selected = new int[0];

  private int count;
  private int[] places = new int[0];
  private long[] scratch = new long[0];
  private int[] leaders = new int[0];

  /// For the Bloom filters.
  private long[] hashes = new long[0];

  /// Begins a look-up of the [#keys].
  public void start() {
    if (sums.length < keys.size) {
      int capacity = keys.size + keys.size / 2;
      sums = new byte[capacity];
      selected = new int[capacity];
      places = new int[capacity];
      scratch = new long[capacity];
      leaders = new int[capacity];
      hashes = new long[capacity];
    }
    for (int i = 0; i < keys.size; i++) {
      hashes[i] = BloomFilter.hash(keys.values[i]);
    }
    Arrays.fill(sums, 0, keys.size, (byte) 0);
  }

  /// How many keys are selected.
  public int count() {
    return count;
  }

  public long key(int selection) {
    return keys.values[selected[selection]];
  }

  /// A selected key's index among the [#keys].
  public int index(int selection) {
    return selected[selection];
  }

  /// The result of [#locate].
  public int place(int selection) {
    return places[selection];
  }

  /// Counts a record if it is of the selected key's pair.
  public void offer(int selection, long record) {
    int sign = (record | Records.REMOVAL) == key(selection) ? Records.sign(record) : 0;
    sums[selected[selection]] += (byte) sign;
  }

  /// 1 if the pair of the key at this index is present, and 0 if not, once every place is searched.
  public int sum(int index) {
    if ((sums[index] & ~1) != 0) {
      throw Merge.badSum();
    }
    return sums[index];
  }

  /// Selects the keys in `[from, to)` that pass a filter.
  public void select(@Nullable BloomFilter filter, int from, int to) {
    if (filter != null) {
      count = filter.select(keys.values, hashes, from, to, selected, scratch);
      return;
    }
    count = to - from;
    for (int i = 0; i < count; i++) {
      selected[i] = from + i;
    }
  }

  /// Selects the keys at some ascending indexes.
  public void selectOnly(int[] indexes, int from, int to) {
    count = to - from;
    System.arraycopy(indexes, from, selected, 0, count);
  }

  /// Looks the selected keys up in an array of records.
  public void search(long[] records) {
    if (records.length > 0) {
      locate(records);
      for (int i = 0; i < count; i++) {
        offer(i, records[places[i]]);
      }
    }
  }

  /// Finds the last element of a sorted array that is not above each selected key, or else the
  /// first. The first key of each list or row is found by bisection, all in step, and the others
  /// from the one before.
  public void locate(long[] sorted) {
    long[] wanted = scratch;
    int n = 0;
    for (int i = 0, major = -1; i < count; i++) {
      wanted[n] = key(i);
      leaders[n] = 0;
      int next = Records.major(wanted[n]);
      n += (major - next) >>> 31;
      major = next;
    }
    for (int length = sorted.length; length > 1; length -= length >>> 1) {
      int half = length >>> 1;
      for (int i = 0; i < n; i++) {
        leaders[i] += half & ~(int) ((wanted[i] - sorted[leaders[i] + half]) >> 63);
      }
    }
    for (int i = 0, leader = 0; i < count; i++) {
      long key = key(i);
      places[i] =
          leader < n && wanted[leader] == key
              ? leaders[leader++]
              : Records.gallop(sorted, places[i - 1] + 1, sorted.length, key + 1) - 1;
    }
  }
}
