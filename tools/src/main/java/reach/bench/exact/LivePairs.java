package reach.bench.exact;

import static reach.base.Checks.require;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import reach.generate.ChangeSink;
import reach.generate.LiveFeed;

/// The pairs that live batches add to a [PairIndex] or remove from it, each marked with its batch,
/// so that one index serves every snapshot.
public final class LivePairs {
  private static final long[] NO_PAIRS = {};
  private static final int CHUNK_ROWS = 1 << (32 - Buckets.SEGMENT_BITS);

  private final int households;
  private final int batches;

  /// For each segment, `household << 32 | batch`, ascending, less the pairs that were loaded.
  private final long[][] entries;

  /// The same for the loaded pairs that are removed. No batch adds any of those.
  private final long[][] removals;

  /// No live pairs.
  public LivePairs(PairIndex loaded) {
    this(loaded, loaded.source().households(), 0);
  }

  private LivePairs(PairIndex loaded, int households, int batches) {
    this.households = households;
    this.batches = batches;
    entries = new long[loaded.source().segments()][];
    Arrays.fill(entries, NO_PAIRS);
    removals = entries.clone();
  }

  /// Makes the feed's first `batches` batches again, on every core.
  public LivePairs(PairIndex loaded, LiveFeed feed, int batches) {
    this(loaded, feed.householdsAfter(batches), batches);
    require(feed.rows() <= CHUNK_ROWS, "a batch may have at most " + CHUNK_ROWS + " rows");
    int perChunk = CHUNK_ROWS / feed.rows();
    Buckets[] chunks = new Buckets[Math.ceilDiv(batches, perChunk)];
    IntArrayList[] householdOfRow = new IntArrayList[chunks.length];
    IntStream.range(0, chunks.length)
        .parallel()
        .forEach(
            chunk -> {
              int most = Math.min(perChunk, batches) * feed.rows();
              IntArrayList segments = new IntArrayList(most);
              IntArrayList rows = new IntArrayList(most);
              householdOfRow[chunk] = new IntArrayList(most);
              for (int batch = chunk * perChunk;
                  batch < Math.min(batches, (chunk + 1) * perChunk);
                  batch++) {
                feed.changes(
                    batch,
                    new ChangeSink() {
                      @Override
                      public void add(int segment, int household) {
                        rows.add(segments.size());
                        segments.add(segment);
                        householdOfRow[chunk].add(household);
                      }

                      // Until fill parts them, a complement marks a removal.
                      @Override
                      public void remove(int segment, int household) {
                        add(segment, ~household);
                      }
                    });
              }
              chunks[chunk] = new Buckets(entries.length, segments, rows);
            });
    IntStream.range(0, Buckets.count(entries.length))
        .parallel()
        .forEach(bucket -> fill(bucket, chunks, householdOfRow, feed.rows(), loaded));
  }

  private void fill(
      int bucket, Buckets[] chunks, IntArrayList[] householdOfRow, int rows, PairIndex loaded) {
    int[] left = Buckets.sizes(chunks, bucket);
    long[][] found = Arrays.stream(left).mapToObj(long[]::new).toArray(long[][]::new);
    for (int chunk = 0; chunk < chunks.length; chunk++) {
      int firstBatch = chunk * (CHUNK_ROWS / rows);
      IntArrayList owners = householdOfRow[chunk];
      chunks[chunk].forEach(
          bucket,
          (local, row) ->
              found[local][--left[local]] =
                  ((long) owners.getInt(row) << 32) | (firstBatch + row / rows));
    }
    for (int local = 0; local < found.length; local++) {
      if (found[local].length > 0) {
        int segment = (bucket << Buckets.SEGMENT_BITS) + local;
        Arrays.sort(found[local]);
        removals[segment] = removalsAmong(found[local]);
        entries[segment] = newAmong(found[local], loaded.members(segment));
      }
    }
  }

  private static long[] removalsAmong(long[] sorted) {
    return sorted[0] >= 0
        ? NO_PAIRS
        : Arrays.stream(sorted)
            .takeWhile(entry -> entry < 0)
            .map(entry -> entry ^ (-1L << 32))
            .sorted()
            .toArray();
  }

  private static long[] newAmong(long[] sorted, int[] loaded) {
    int kept = 0;
    for (long entry : sorted) {
      if (entry >= 0 && Arrays.binarySearch(loaded, household(entry)) < 0) {
        sorted[kept++] = entry;
      }
    }
    return Arrays.copyOf(sorted, kept);
  }

  static int household(long entry) {
    return (int) (entry >>> 32);
  }

  static int batch(long entry) {
    return (int) entry;
  }

  int households() {
    return households;
  }

  /// For each batch, 1 if it is among these, and else 0.
  byte[] flags(BitSet among) {
    byte[] flags = new byte[batches];
    among.get(0, batches).stream().forEach(batch -> flags[batch] = 1);
    return flags;
  }

  long[] entries(int segment) {
    return entries[segment];
  }

  long[] removals(int segment) {
    return removals[segment];
  }
}
