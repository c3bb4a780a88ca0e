package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.engine.Stores.IDENTITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;

/// Applies every kind of change while other threads flush, merge, scrub, copy and read. All that is
/// read is compared with a model that shares no code with the store. A seed fixes the changes, but
/// not the order of the threads. `-Dseeds=1000` tries more.
class AllAtOnceTest {
  private static final Sharding ONE_GROUP = new Sharding(1, 1);
  private static final int HOUSEHOLDS = 1_500;
  private static final int SEGMENTS = 40;
  private static final int SNAPSHOTS = 200;
  private static final int KEPT_SNAPSHOTS = 60;
  private static final int MOST_GROWTH_SNAPSHOTS = 8;

  /// @param pairs has a bit for each, as [#bit] numbers them
  private record State(BitSet pairs, BitSet erased) {
    boolean has(int segment, int household) {
      return pairs.get(bit(segment, household));
    }

    int size(int segment) {
      return pairs.get(bit(segment, 0), bit(segment + 1, 0)).cardinality();
    }

    int[] row(int household) {
      return IntStream.range(0, SEGMENTS).filter(segment -> has(segment, household)).toArray();
    }
  }

  private interface Work {
    void run(Random random) throws IOException;
  }

  @TempDir Path temp;

  /// By snapshot.
  private final List<State> model = new ArrayList<>(List.of(new State(new BitSet(), new BitSet())));

  private volatile long horizon;
  private volatile boolean done;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyReadEqualsTheModel(long seed) throws Exception {
    var random = new Random(seed);
    List<byte[]> slices = IntStream.range(0, SNAPSHOTS).mapToObj(_ -> change(random)).toList();
    var limits =
        new Limits(
            200 << random.nextInt(8),
            2_000L << random.nextInt(6),
            1L << random.nextInt(18),
            1L << random.nextInt(16),
            1 << random.nextInt(8));
    try (LsmStore store = Stores.open(temp.resolve("store"), Disk.REAL, limits, seed);
        var threads = Executors.newCachedThreadPool()) {
      List<Work> others =
          List.of(
              _ -> store.flush(),
              _ -> store.compact(horizon),
              _ -> store.compact(horizon),
              _ -> store.verify(),
              own -> checkCopy(store, own),
              own -> check(store, own),
              own -> check(store, own),
              own -> check(store, own));
      List<Future<Boolean>> running =
          others.stream().map(work -> threads.submit(repeat(work, random.nextLong()))).toList();
      try {
        for (byte[] slice : slices) {
          store.apply(List.<byte[]>of(slice));
          horizon = Math.max(0, store.applied() - KEPT_SNAPSHOTS);
          LockSupport.parkNanos(random.nextInt(5_000_000));
        }
      } finally {
        done = true;
      }
      for (Future<Boolean> each : running) {
        each.get();
      }
    }
  }

  private Callable<Boolean> repeat(Work work, long seed) {
    var random = new Random(seed);
    return () -> {
      do {
        work.run(random);
        LockSupport.parkNanos(random.nextInt(2_000_000));
      } while (!done);
      return true;
    };
  }

  private static int bit(int segment, int household) {
    return segment * HOUSEHOLDS + household;
  }

  /// Adds a snapshot to the model, and returns its slice.
  private byte[] change(Random random) {
    State last = model.getLast();
    var next = new State((BitSet) last.pairs().clone(), (BitSet) last.erased().clone());
    var parts = new ArrayList<byte[]>();
    for (int left = random.nextInt(4); left > 0; left--) {
      parts.add(
          switch (random.nextInt(12)) {
            case 0 -> erase(random, next);
            case 1 -> delete(random, next);
            case 2 -> replace(random, next, model.size() * 10L + left);
            default -> addAndRemove(random, next);
          });
    }
    next.erased().stream()
        .forEach(h -> IntStream.range(0, SEGMENTS).forEach(s -> next.pairs().clear(bit(s, h))));
    model.add(next);
    return SliceFormat.join(parts);
  }

  private static byte[] addAndRemove(Random random, State state) {
    var batch = new PairBatch();
    for (int left = 1 << random.nextInt(12); left > 0; left--) {
      int segment = random.nextInt(1 + random.nextInt(SEGMENTS));
      int household = random.nextInt(HOUSEHOLDS);
      boolean adds = random.nextInt(3) > 0;
      state.pairs().set(bit(segment, household), adds);
      if (adds) {
        batch.add(Stores.household(household), segment);
      } else {
        batch.remove(Stores.household(household), segment);
      }
    }
    return batch.slices(ONE_GROUP)[0];
  }

  private static byte[] erase(Random random, State state) {
    int[] households = random.ints(1 << random.nextInt(6), 0, HOUSEHOLDS).toArray();
    Arrays.stream(households).forEach(state.erased()::set);
    List<Household> erased = Arrays.stream(households).mapToObj(Stores::household).toList();
    return ErasureSlices.of(erased, ONE_GROUP)[0];
  }

  private static byte[] delete(Random random, State state) {
    return SliceFormat.write(new Change.Delete(emptySome(random, state)));
  }

  private static byte[] replace(Random random, State state, long load) {
    int[] segments = emptySome(random, state);
    var batch = new PairBatch();
    for (int segment : segments) {
      for (int household : random.ints(1 << random.nextInt(11), 0, HOUSEHOLDS).toArray()) {
        batch.add(Stores.household(household), segment);
        state.pairs().set(bit(segment, household));
      }
    }
    return SliceFormat.join(
        List.of(
            SliceFormat.write(new Change.Declare(load, segments)),
            batch.slices(ONE_GROUP, load)[0],
            SliceFormat.write(new Change.Commit(load))));
  }

  private static int[] emptySome(Random random, State state) {
    int[] segments = random.ints(1 << random.nextInt(5), 0, SEGMENTS).distinct().sorted().toArray();
    Arrays.stream(segments).forEach(each -> state.pairs().clear(bit(each, 0), bit(each + 1, 0)));
    return segments;
  }

  /// Opens a checkpoint as a restore or a rebuilt replica would.
  private void checkCopy(Store store, Random random) throws IOException {
    Path folder = Files.createTempDirectory(temp, "copy");
    try (Store.Checkpoint checkpoint = store.checkpoint()) {
      for (Path file : checkpoint.files()) {
        Files.copy(file, folder.resolve(file.getFileName()));
      }
    }
    try (LsmStore copy = LsmStore.open(folder, IDENTITY)) {
      check(copy, random);
    }
    Disk.REAL.delete(folder);
  }

  /// Reads a snapshot that is usually recent.
  private void check(LsmStore store, Random random) throws IOException {
    int snapshot = (int) Math.max(0, store.applied() - random.nextInt(1 << random.nextInt(7)));
    State state = model.get(snapshot);
    try (SnapshotReader reader = store.read(snapshot)) {
      // Stores.household gives each household its own number as its placement.
      assertThat(store.erasedAt(snapshot).map(reader::placement).sorted().toArray())
          .isEqualTo(state.erased().stream().toArray());
      for (int round = 0; round < 3; round++) {
        checkLists(reader, state, random);
        checkRows(reader, state, random);
      }
      checkGrowth(reader, state, random);
    } catch (Refusal refusal) {
      if (refusal.reason() != Reason.SNAPSHOT_EXPIRED
          || snapshot - MOST_GROWTH_SNAPSHOTS >= horizon) {
        throw refusal;
      }
    }
  }

  private static void checkLists(SnapshotReader reader, State state, Random random) {
    int[] segments = random.ints(10, 0, SEGMENTS).distinct().toArray();
    int first = random.nextBoolean() ? 0 : random.nextInt(BUCKETS);
    int end = random.nextBoolean() ? BUCKETS : random.nextInt(first, BUCKETS) + 1;
    var lists = new PairBuffer();
    reader.readLists(segments, first, end, lists);
    for (int place = 0; place < segments.length; place++) {
      int segment = segments[place];
      int[] expected =
          IntStream.range(0, HOUSEHOLDS)
              .filter(
                  each -> state.has(segment, each) && bucket(each) >= first && bucket(each) < end)
              .toArray();
      assertThat(at(lists, place).map(reader::placement).sorted().toArray()).isEqualTo(expected);
    }
    assertThat(reader.sizes(segments))
        .isEqualTo(Arrays.stream(segments).map(state::size).toArray());
  }

  private static void checkRows(SnapshotReader reader, State state, Random random) {
    int[] numbers =
        random
            .ints(1 << random.nextInt(12), 0, HOUSEHOLDS)
            .distinct()
            .map(each -> reader.find(Stores.household(each).position(), each))
            .filter(number -> number != SnapshotReader.ABSENT)
            .toArray();
    var rows = new PairBuffer();
    reader.readRows(numbers, rows);
    int[] degrees = reader.degrees(numbers);
    for (int place = 0; place < numbers.length; place++) {
      int[] expected = state.row(reader.placement(numbers[place]));
      assertThat(at(rows, place).toArray()).isEqualTo(expected);
      assertThat(degrees[place]).isEqualTo(expected.length);
    }
  }

  private void checkGrowth(SnapshotReader reader, State state, Random random) {
    assertThat(reader.population())
        .isEqualTo(state.pairs().stream().map(bit -> bit % HOUSEHOLDS).distinct().count());
    int after = (int) Math.max(0, reader.snapshot() - random.nextInt(MOST_GROWTH_SNAPSHOTS));
    int[] sizes = IntStream.range(0, SEGMENTS).map(model.get(after)::size).toArray();
    reader.sums(after).forEach((segment, growth) -> sizes[segment] += growth);
    assertThat(sizes).isEqualTo(IntStream.range(0, SEGMENTS).map(state::size).toArray());
  }

  private static int bucket(int household) {
    return HouseholdNumbers.bucketAt(Stores.household(household).position());
  }

  private static IntStream at(PairBuffer pairs, int place) {
    return Arrays.stream(pairs.values, pairs.starts[place], pairs.ends[place]);
  }
}
