package reach.store.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Says which pairs may have a record, of either sign. It is never stored.
///
/// A pair sets up to five bits of one word. A run's filter is cut by key range into pieces that fit
/// the processor's cache, so building it in order takes no cache misses. The pieces are kept in
/// chunks, since a heap that is half full may need a full collection to find room for one array.
///
/// With 10 bits a record it passes 2% of absent pairs, with 5 it passes 10%, and with 1, 63%.
public final class BloomFilter {
  /// What budgets are reckoned in.
  public static final int BITS_PER_RECORD = 10;

  /// More would spare fewer than one look-up in 200.
  public static final int MOST_BITS_PER_RECORD = 16;

  /// About this many more bits a record halve the false positives.
  public static final double HALVING_BITS = 1.5;

  private static final int PIECE_RECORDS = 1 << 15;

  /// Just under whole regions of the heap, so that the collector neither copies a chunk nor wastes
  /// much beside it.
  private static final int CHUNK_WORDS = (2 << 20) / Long.BYTES - 8;

  private static final int STAGE = 512;
  private static final int MOST_BITS_SET = 5;

  /// Random words with one bit set, with two, and so on. Rotating one takes a fifth of the
  /// instructions of setting each bit by itself.
  private static final long[][] PATTERNS =
      IntStream.rangeClosed(1, MOST_BITS_SET)
          .mapToObj(BloomFilter::patterns)
          .toArray(long[][]::new);

  private final long bits;
  private final int pieces;
  private final int pieceRecords;
  private final int pieceWords;
  private final int chunkPieces;
  private final long[] patterns;
  private final long[] hashes;
  private final Longs firsts = new Longs();

  /// The share of its records that it tells apart. It passes every pair in the range of the rest.
  private final double covered;

  private final List<long[]> chunks = new ArrayList<>();
  private int room;

  private BloomFilter(long records, int pieceRecords, long bits) {
    this.bits = bits;
    covered = 1;
    this.pieceRecords = pieceRecords;
    pieces = Math.toIntExact(Math.ceilDiv(records, pieceRecords));
    pieceWords = Math.toIntExact(Math.ceilDiv(bits, (long) pieces * Long.SIZE));
    chunkPieces = Math.max(1, CHUNK_WORDS / pieceWords);
    // A filter passes fewest when about half its bits are set.
    patterns =
        PATTERNS[
            Math.clamp(Math.round(0.6 * (double) bits / (double) records), 1, MOST_BITS_SET) - 1];
    hashes = new long[Math.min(STAGE, pieceRecords)];
  }

  /// The first pieces of another, and then one that passes everything.
  private BloomFilter(BloomFilter source, int kept) {
    pieces = kept + 1;
    pieceRecords = source.pieceRecords;
    pieceWords = source.pieceWords;
    chunkPieces = source.chunkPieces;
    patterns = source.patterns;
    hashes = source.hashes;
    bits = (long) pieces * pieceWords * Long.SIZE;
    covered = source.covered * kept / (source.firsts.size - (source.covered < 1 ? 1 : 0));
    firsts.addAll(source.firsts.values, 0, pieces);
    chunks.addAll(source.chunks.subList(0, kept / chunkPieces));
    int start = kept % chunkPieces * pieceWords;
    long[] last = Arrays.copyOf(source.chunks.get(kept / chunkPieces), start + pieceWords);
    Arrays.fill(last, start, last.length, -1);
    chunks.add(last);
  }

  /// For [#addAscending]. It grows if it gets more records than expected.
  public static BloomFilter ofAscending(long expected, long bits) {
    long pieces = Math.ceilDiv(expected, PIECE_RECORDS);
    return new BloomFilter(expected, (int) Math.ceilDiv(expected, pieces), bits);
  }

  /// For [#addInAnyOrder]. It passes more pairs if it gets more records than expected.
  public static BloomFilter ofAnyOrder(int expected) {
    var filter = new BloomFilter(expected, expected, (long) MOST_BITS_PER_RECORD * expected);
    filter.beginPiece(0);
    return filter;
  }

  /// Its size with the records that it expected, and more if it has grown.
  public long bits() {
    return bits + (long) Math.max(0, firsts.size - pieces) * pieceWords * Long.SIZE;
  }

  /// A copy of a complete filter that fits fewer bits by leaving out the end of its key range, or
  /// null if nothing would be left. That takes far less time than building a sparser one.
  public @Nullable BloomFilter truncatedTo(long mostBits) {
    long kept = Math.min(mostBits / Long.SIZE / pieceWords, firsts.size) - 1;
    return kept > 0 ? new BloomFilter(this, (int) kept) : null;
  }

  /// About what share of absent pairs it passes.
  public double falsePositives() {
    return 1 - covered + covered * falsePositives((double) pieceWords * Long.SIZE / pieceRecords);
  }

  /// The same for a filter with so many bits a record.
  public static double falsePositives(double bitsPerRecord) {
    return Math.pow(2, -bitsPerRecord / HALVING_BITS);
  }

  public void addAscending(long[] records, int from, int to) {
    for (int at = from, count; at < to; at += count) {
      if (room == 0) {
        room = pieceRecords;
        beginPiece(records[at]);
      }
      count = Math.min(hashes.length, Math.min(to - at, room));
      room -= count;
      add(records, at, count, (firsts.size - 1) % chunkPieces * pieceWords);
    }
  }

  private void beginPiece(long first) {
    int place = firsts.size % chunkPieces;
    int coming = firsts.size < pieces ? pieces - firsts.size : 1 + firsts.size / 8;
    int length = Math.min(chunkPieces, place + coming) * pieceWords;
    if (place == 0) {
      chunks.add(new long[length]);
    } else if (place * pieceWords == chunks.getLast().length) {
      chunks.add(Arrays.copyOf(chunks.removeLast(), length));
    }
    firsts.add(first);
  }

  /// The words are found first, so that the loop which misses the cache is as short as can be.
  public void addInAnyOrder(long[] records) {
    long[] words = chunks.getFirst();
    int[] places = new int[Math.min(records.length, hashes.length)];
    for (int from = 0; from < records.length; from += places.length) {
      int count = Math.min(places.length, records.length - from);
      for (int i = 0; i < count; i++) {
        long hash = hash(records[from + i]);
        places[i] = wordOf(hash);
        hashes[i] = patternOf(hash);
      }
      for (int i = 0; i < count; i++) {
        words[places[i]] |= hashes[i];
      }
    }
  }

  /// The compiler vectorises the hashing.
  private void add(long[] records, int from, int count, int firstWord) {
    long[] staged = hashes;
    System.arraycopy(records, from, staged, 0, count);
    for (int i = 0; i < count; i++) {
      staged[i] = hash(staged[i]);
    }
    long[] all = chunks.getLast();
    for (int i = 0; i < count; i++) {
      all[firstWord + wordOf(staged[i])] |= patternOf(staged[i]);
    }
  }

  /// Lists the indexes in `[from, to)` of the ascending [probes][Probe#keys] that may have been
  /// added, and counts them.
  ///
  /// @param keyHashes each key's [#hash]
  int select(long[] keys, long[] keyHashes, int from, int to, int[] selected, long[] scratch) {
    long[] starts = firsts.values;
    for (int start = from, end; start < to; start = end) {
      int chunk = (Records.search(starts, 1, firsts.size, keys[start] + 1) - 1) / chunkPieces;
      int first = chunk * chunkPieces;
      int last = Math.min(first + chunkPieces, firsts.size) - 1;
      end = last + 1 == firsts.size ? to : Records.gallop(keys, start, to, starts[last + 1]);
      for (int i = start, piece = first; i < end; i++) {
        if (piece < last && starts[piece + 1] <= keys[i]) {
          piece = Records.gallop(starts, piece + 2, last + 1, keys[i] + 1) - 1;
        }
        selected[i] = (piece - first) * pieceWords + wordOf(keyHashes[i]);
      }
      long[] words = chunks.get(chunk);
      for (int i = start; i < end; i++) {
        scratch[i] = words[selected[i]];
      }
    }
    int count = 0;
    for (int i = from; i < to; i++) {
      selected[count] = i;
      count += (Long.bitCount(patternOf(keyHashes[i]) & ~scratch[i]) - 1) >>> 31;
    }
    return count;
  }

  private int wordOf(long hash) {
    return (int) (((hash >>> 32) * pieceWords) >>> 32);
  }

  static long hash(long record) {
    long mixed = (record >>> 1) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
  }

  private long patternOf(long hash) {
    return Long.rotateLeft(patterns[(int) hash >>> 24], (int) hash >>> 18);
  }

  private static long[] patterns(int bitsSet) {
    var random = new SplittableRandom(0);
    return LongStream.generate(
            () ->
                random
                    .ints(0, Long.SIZE)
                    .distinct()
                    .limit(bitsSet)
                    .mapToLong(bit -> 1L << bit)
                    .sum())
        .limit(1 << Byte.SIZE)
        .toArray();
  }
}
