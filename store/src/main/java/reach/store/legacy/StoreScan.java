package reach.store.legacy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.HouseholdNumbers;
import reach.store.PairKeys;
import reach.store.SnapshotReader;

/// Reads all of a store back, a batch at a time.
final class StoreScan {
  private static final int BATCH_PAIRS = 1 << 20;

  private final SnapshotReader reader;

  StoreScan(SnapshotReader reader) {
    this.reader = reader;
  }

  /// How many pairs the table of households counts. It reads no row.
  long pairs() {
    return households().mapToLong(reader::degree).sum();
  }

  /// Refuses as `DAMAGED` unless the rows and the lists each hold just the expected pairs, and the
  /// degrees and sizes add up to their count.
  void requireExactly(PairDigest expected) {
    long[][] hashes = new long[HouseholdNumbers.BUCKETS][];
    Arrays.setAll(hashes, bucket -> numbersIn(bucket).mapToLong(this::hashOf).toArray());

    var rows = new PairDigest.Builder();
    SnapshotReader.Sink rowSink =
        (keys, count) -> {
          for (int i = 0; i < count; i++) {
            rows.add(lookUp(hashes, PairKeys.major(keys[i])), PairKeys.minor(keys[i]));
          }
        };
    var households = new Batches(batch -> reader.rows(batch, rowSink));
    households().forEach(household -> households.add(household, reader.degree(household)));
    long degrees = households.finish();
    requireEqual("rows", rows.build(), expected);
    requireEqual("degrees", degrees, expected.pairs());

    var lists = new PairDigest.Builder();
    SnapshotReader.Sink listSink =
        (keys, count) -> {
          for (int i = 0; i < count; i++) {
            lists.add(lookUp(hashes, PairKeys.minor(keys[i])), PairKeys.major(keys[i]));
          }
        };
    var segments = new Batches(batch -> reader.lists(batch, 0, HouseholdNumbers.BUCKETS, listSink));
    reader.sums(0).forEach(segments::add);
    long sizes = segments.finish();
    requireEqual("lists", lists.build(), expected);
    requireEqual("sizes", sizes, expected.pairs());
  }

  private static void requireEqual(String part, Object found, Object expected) {
    if (!found.equals(expected)) {
      throw new Refusal(
          Reason.DAMAGED,
          "the converted %s come to %s, but the old files to %s".formatted(part, found, expected));
    }
  }

  private IntStream households() {
    return IntStream.range(0, HouseholdNumbers.BUCKETS).flatMap(this::numbersIn);
  }

  private IntStream numbersIn(int bucket) {
    return IntStream.range(0, reader.numbersIn(bucket))
        .map(ordinal -> HouseholdNumbers.of(bucket, ordinal));
  }

  private long hashOf(int household) {
    return PairDigest.hashOfHousehold(reader.position(household), reader.placement(household));
  }

  private static long lookUp(long[][] hashes, int household) {
    return hashes[HouseholdNumbers.bucket(household)][HouseholdNumbers.ordinal(household)];
  }

  /// Gathers the numbers of rows or lists until they hold enough pairs to be read together.
  private static final class Batches {
    private final Consumer<int[]> read;
    private final IntArrayList numbers = new IntArrayList();
    private long pairsRead;
    private long pairsWaiting;

    Batches(Consumer<int[]> read) {
      this.read = read;
    }

    void add(int number, int pairs) {
      numbers.add(number);
      pairsWaiting += pairs;
      if (pairsWaiting >= BATCH_PAIRS) {
        finish();
      }
    }

    /// Reads what waits, and returns the sum of all the pairs that were announced.
    long finish() {
      read.accept(numbers.toIntArray());
      numbers.clear();
      pairsRead += pairsWaiting;
      pairsWaiting = 0;
      return pairsRead;
    }
  }
}
