package reach.store.record;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/// Says which pairs may have a record, of either sign. It is never stored.
///
/// A pair sets four bits of one word. A run's filter is cut by key range into pieces that fit the
/// processor's cache, so building it in order takes no cache misses.
///
/// A filter may be *folded* to half its size, and once more. It then passes 11% and 42% of absent
/// pairs, where a whole one passes 2%.
public final class BloomFilter {
  public static final int BITS_PER_RECORD = 10;
  public static final int MOST_FOLDS = 2;

  private static final int PIECE_RECORDS = 1 << 17;
  private static final int STAGE = 512;
  private static final int BITS_PER_PAIR = 4;

  /// Rotating one of these takes a fifth of the instructions of setting each bit by itself.
  private static final long[] PATTERNS = patterns();

  private final int pieceRecords;
  private final int folds;
  private final int pieceWords;
  private final Longs firsts;
  private final long[] hashes;
  private long[] words;
  private int room;

  private BloomFilter(int pieces, int pieceRecords, int folds, Longs firsts) {
    this.pieceRecords = pieceRecords;
    this.folds = folds;
    this.firsts = firsts;
    long fewestWords = Math.ceilDiv((long) pieceRecords * BITS_PER_RECORD, Long.SIZE << MOST_FOLDS);
    pieceWords = (int) fewestWords << (MOST_FOLDS - folds);
    words = new long[Math.multiplyExact(pieces, pieceWords)];
    hashes = new long[Math.min(STAGE, pieceRecords)];
  }

  /// For [#addAscending]. It grows if it gets more records than expected.
  public static BloomFilter ofAscending(long expected, int folds) {
    long records = Math.max(Long.SIZE, expected);
    int pieces = Math.toIntExact(Math.ceilDiv(records, PIECE_RECORDS));
    return new BloomFilter(pieces, (int) Math.ceilDiv(records, pieces), folds, new Longs());
  }

  /// For [#addInAnyOrder]. It passes more pairs if it gets more records than expected.
  public static BloomFilter ofAnyOrder(int expected) {
    var filter = new BloomFilter(1, expected, 0, new Longs());
    filter.firsts.add(0);
    return filter;
  }

  public int folds() {
    return folds;
  }

  /// A smaller copy of a complete filter.
  public BloomFilter foldedTo(int moreFolds) {
    var folded = new BloomFilter(firsts.size, pieceRecords, moreFolds, firsts);
    for (int i = 0; i < firsts.size * pieceWords; i++) {
      folded.words[i >>> (moreFolds - folds)] |= words[i];
    }
    return folded;
  }

  public void addAscending(long[] records, int from, int to) {
    for (int at = from, count; at < to; at += count) {
      if (room == 0) {
        room = pieceRecords;
        firsts.add(records[at]);
        if (firsts.size * pieceWords > words.length) {
          words = Arrays.copyOf(words, (firsts.size + firsts.size / 8) * pieceWords);
        }
      }
      count = Math.min(hashes.length, Math.min(to - at, room));
      room -= count;
      add(records, at, count, (firsts.size - 1) * pieceWords);
    }
  }

  public void addInAnyOrder(long[] records) {
    for (int from = 0; from < records.length; from += hashes.length) {
      add(records, from, Math.min(hashes.length, records.length - from), 0);
    }
  }

  /// The compiler vectorises the hashing, and the second loop is short enough for its cache misses
  /// to overlap.
  private void add(long[] records, int from, int count, int firstWord) {
    long[] staged = hashes;
    System.arraycopy(records, from, staged, 0, count);
    for (int i = 0; i < count; i++) {
      staged[i] = hash(staged[i]);
    }
    long[] all = words;
    for (int i = 0; i < count; i++) {
      all[firstWord + wordOf(staged[i])] |= bits(staged[i]);
    }
  }

  /// Lists the indexes in `[from, to)` of the ascending [probes][Probe#keys] that may have been
  /// added, and counts them.
  int select(long[] keys, int from, int to, int[] selected, long[] scratch) {
    long[] starts = firsts.values;
    int last = firsts.size - 1;
    for (int i = from, piece = 0; i < to; i++) {
      if (piece < last && starts[piece + 1] <= keys[i]) {
        piece = Records.gallop(starts, piece + 2, last + 1, keys[i] + 1) - 1;
      }
      selected[i] = piece * pieceWords + wordOf(hash(keys[i]));
    }
    for (int i = from; i < to; i++) {
      scratch[i] = words[selected[i]];
    }
    int count = 0;
    for (int i = from; i < to; i++) {
      selected[count] = i;
      count += (Long.bitCount(bits(hash(keys[i])) & ~scratch[i]) - 1) >>> 31;
    }
    return count;
  }

  /// With half as many words, it is half as large. So folding joins neighbouring words.
  private int wordOf(long hash) {
    return (int) (((hash >>> 32) * pieceWords) >>> 32);
  }

  private static long hash(long record) {
    long mixed = (record >>> 1) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
  }

  private static long bits(long hash) {
    return Long.rotateLeft(PATTERNS[(int) hash >>> 24], (int) hash >>> 18);
  }

  private static long[] patterns() {
    var random = new SplittableRandom(0);
    return LongStream.generate(
            () ->
                random.ints(0, Long.SIZE).distinct().limit(BITS_PER_PAIR).mapToLong(bit -> 1L << bit).sum())
        .limit(1 << Byte.SIZE)
        .toArray();
  }
}
