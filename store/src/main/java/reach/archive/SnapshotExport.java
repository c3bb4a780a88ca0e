package reach.archive;

import static reach.store.HouseholdNumbers.BUCKETS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.HouseholdNumbers;
import reach.store.PairKeys;
import reach.store.SnapshotReader;
import reach.store.days.DaySink;
import reach.store.engine.LsmStore;
import reach.store.engine.state.SharedHeap;
import reach.store.file.StoreFile;

/// Turns one snapshot of a saved store into ordinary changes for another cluster. They only erase
/// and add, and no erased household has a pair, so they may be applied in any order and many times.
///
/// @param segments gives a saved segment's number in the other cluster
/// @param sharding the other cluster's
/// @param heapBytes the most that this node has
/// @param mostPairs in one change, for the sake of the other nodes
/// @param changes takes one change at a time, as a slice for each group
public record SnapshotExport(
    IntUnaryOperator segments,
    Sharding sharding,
    long heapBytes,
    int mostPairs,
    Consumer<byte[][]> changes) {
  private static final int MOST_BATCH_PAIRS = 500_000;

  /// A batch is in the heap several times over as it is built, logged and applied, and a node that
  /// is past its limit has little to spare.
  private static final int HEAP_BYTES_A_BATCH_PAIR = 2_048;

  /// A household's fingerprint takes this much of some file.
  private static final int STORED_BYTES_A_HOUSEHOLD = 12;

  public SnapshotExport(IntUnaryOperator segments, Sharding sharding, Consumer<byte[][]> changes) {
    this(segments, sharding, Runtime.getRuntime().maxMemory(), MOST_BATCH_PAIRS, changes);
  }

  /// The node's own replicas may have all the room that it has for households. So the store is
  /// opened for a range of buckets at a time, whose households take about a 16th of the heap.
  ///
  /// @param withPairs false for the erasures alone
  /// @return how many pairs it has added
  public long run(Path folder, String identity, long snapshot, boolean withPairs)
      throws IOException {
    long atOnce = heapBytes / 16 / SharedHeap.HOUSEHOLD_BYTES;
    return run(folder, identity, snapshot, withPairs, atOnce);
  }

  public long run(
      Path folder, String identity, long snapshot, boolean withPairs, long householdsAtOnce)
      throws IOException {
    long eachBucket = mostHouseholdsIn(folder) / BUCKETS;
    var dated = new RoaringBitmap();
    var pairs = new LongAdder();
    for (int first = 0, end; first < BUCKETS; first = end) {
      end = first + Math.clamp(householdsAtOnce / (eachBucket + 1), 1, BUCKETS - first);
      try (LsmStore store = LsmStore.openBuckets(folder, identity, first, end);
          SnapshotReader reader = store.read(snapshot)) {
        SavedErasures.pages(store.erased(snapshot)).forEachOrdered(this::erase);
        if (withPairs) {
          dated = first == 0 ? store.datedSegments(snapshot) : dated;
          addAll(reader, dated, pairs);
          // Days are kept in the order of lists.
          var export = new DatedExport(sharding, batchPairs(), changes);
          DaySink sink =
              (segment, number, day) -> {
                pairs.increment();
                export.add(household(reader, number), segments.applyAsInt(segment), day);
              };
          store.readDays(snapshot, dated.toArray(), first, end, DaySink.recovering(sink));
          export.flush();
        }
        eachBucket = store.householdNumbers() / (end - first);
      }
    }
    return pairs.sum();
  }

  private static long mostHouseholdsIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
              .flatMap(path -> StoreFile.at(path).stream())
              .filter(
                  file -> file.kind() == StoreFile.Kind.LOG || file.kind() == StoreFile.Kind.TABLES)
              .mapToLong(file -> file.path().toFile().length())
              .sum()
          / STORED_BYTES_A_HOUSEHOLD;
    }
  }

  private int batchPairs() {
    return Math.clamp(
        heapBytes / HEAP_BYTES_A_BATCH_PAIR, 1, Math.min(mostPairs, MOST_BATCH_PAIRS));
  }

  private void erase(List<Household> households) {
    changes.accept(ErasureSlices.of(households, sharding));
  }

  /// Adds the pairs of all segments but the dated ones.
  private void addAll(SnapshotReader reader, RoaringBitmap dated, LongAdder added) {
    var households = new IntArrayList();
    long pairs = 0;
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      for (int ordinal = 0; ordinal < reader.numbersIn(bucket); ordinal++) {
        int household = HouseholdNumbers.of(bucket, ordinal);
        int degree = reader.degree(household);
        if (pairs + degree > batchPairs()) {
          add(reader, households.toIntArray(), dated, added);
          households.clear();
          pairs = 0;
        }
        households.add(household);
        pairs += degree;
      }
    }
    add(reader, households.toIntArray(), dated, added);
  }

  private void add(SnapshotReader reader, int[] households, RoaringBitmap dated, LongAdder added) {
    reader.rows(
        households,
        (keys, all) -> {
          int count = 0;
          for (int i = 0; i < all; i++) {
            keys[count] = keys[i];
            count += dated.contains(PairKeys.minor(keys[i])) ? 0 : 1;
          }
          added.add(count);
          // One household's row can be longer than the log's largest batch.
          for (int from = 0; from < count; from += batchPairs()) {
            add(reader, keys, from, Math.min(count, from + batchPairs()));
          }
        });
  }

  private void add(SnapshotReader reader, long[] keys, int from, int to) {
    var batch = new PairBatch();
    for (int i = from; i < to; ) {
      int number = PairKeys.major(keys[i]);
      Household household = household(reader, number);
      for (; i < to && PairKeys.major(keys[i]) == number; i++) {
        batch.add(household, segments.applyAsInt(PairKeys.minor(keys[i])));
      }
    }
    changes.accept(batch.slices(sharding));
  }

  private static Household household(SnapshotReader reader, int number) {
    return new Household(reader.position(number), reader.placement(number));
  }
}
