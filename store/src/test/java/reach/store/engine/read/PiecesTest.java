package reach.store.engine.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.HouseholdNumbers.BUCKETS;
import static reach.store.engine.Stores.randomPairs;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.base.Reason;
import reach.change.PairBatch;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.HouseholdNumbers;
import reach.store.PairBuffer;
import reach.store.PairKeys;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.Stores;
import reach.store.engine.state.Limits;

/// Short ranges of long lists are cached by themselves, and equal what the runs have.
class PiecesTest {
  private static final int HOUSEHOLDS = 4_000;
  private static final int SEGMENTS = 6;

  @TempDir Path dir;

  /// The lists grow eightfold, so they are cut at several depths in turn.
  @ParameterizedTest
  @CsvSource({"1, 60000", "2, 6000", "3, 1500"})
  void piecesEqualPlainReadsAsListsGrow(long seed, int memtable) throws IOException {
    var random = new Random(seed);
    try (Store store = open(memtable)) {
      store.apply(List.of(randomPairs(seed, 1_500, HOUSEHOLDS, SEGMENTS, false)));
      List<SnapshotReader> held = new ArrayList<>();
      for (int turn = 0; turn < 400; turn++) {
        for (int left = random.nextInt(3); left > 0; left--) {
          boolean remove = random.nextInt(3) == 0;
          int pairs = random.nextInt(200);
          store.apply(List.of(randomPairs(random.nextLong(), pairs, HOUSEHOLDS, SEGMENTS, remove)));
        }
        if (store.wantsFlush()) {
          Stores.settle(store, 0);
        }
        held.add(store.read(Math.max(1, store.applied() - random.nextInt(1 << random.nextInt(7)))));
        for (SnapshotReader reader : held) {
          // Samples start at few places, and so meet the same pieces again.
          int first = 333 * random.nextInt(4) + random.nextInt(20);
          int end = Math.min(BUCKETS, first + 1 + random.nextInt(1 << random.nextInt(9)));
          compare(reader, first, end, random.ints(3, 0, SEGMENTS).distinct().toArray());
        }
        if (held.size() > 2) {
          held.remove(random.nextInt(held.size())).close();
        }
      }
      held.forEach(SnapshotReader::close);
    }
  }

  @Test
  void aSampleOfALongListIsReadFromTheRunsOnlyOnce() throws IOException {
    try (Store store = open(4_000)) {
      store.apply(List.of(randomPairs(1, 12_000, HOUSEHOLDS, 3, false)));
      Stores.settle(store, 0);
      try (SnapshotReader reader = store.read(store.applied())) {
        int[] sample = read(reader, 100, 104, 1)[0];
        blankRuns();

        assertThat(read(reader, 100, 104, 1)[0]).isNotEmpty().isEqualTo(sample);
        assertThatThrownBy(() -> read(reader, 600, 604, 1))
            .hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
      }
    }
  }

  @Test
  void aPieceAndAnotherListWithTheSameKeyAreToldApart() throws IOException {
    int depth = Pieces.depthFor(3_000);
    int piece =
        IntStream.range(1 << depth, 2 << depth)
            .reduce((a, b) -> Pieces.key(0, a) < Pieces.key(0, b) ? a : b)
            .orElseThrow();
    int other = Pieces.key(0, piece);
    int bucket = HouseholdNumbers.bucket(Pieces.firstMinor(piece));
    var random = new Random(1);
    try (Store store = open(60_000)) {
      for (int turn = 0; turn < 30; turn++) {
        var batch = new PairBatch();
        for (int i = 0; i < (turn == 0 ? 3_000 : 20); i++) {
          batch.add(Household.of("h" + random.nextLong()), turn > 0 && i < 5 ? other : 0);
        }
        store.apply(List.of(batch.slices(new Sharding(1, 1))[0]));
        try (SnapshotReader reader = store.read(store.applied())) {
          boolean cut = turn / 3 % 2 == 0;
          compare(reader, bucket, bucket + (BUCKETS >> depth), cut ? 0 : other);
        }
      }
    }
  }

  private Store open(int memtable) throws IOException {
    return Stores.open(dir, new Limits(memtable, 100_000, 1 << 20, 1 << 20, 64), 1);
  }

  private void blankRuns() throws IOException {
    try (var files = Files.newDirectoryStream(dir, "*.pairs")) {
      for (Path file : files) {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.allocate((int) channel.size()));
        }
      }
    }
  }

  private static void compare(SnapshotReader reader, int first, int end, int... segments) {
    int[][] lists = read(reader, first, end, segments);
    for (int place = 0; place < segments.length; place++) {
      IntStream.Builder plain = IntStream.builder();
      reader.lists(
          new int[] {segments[place]},
          first,
          end,
          (keys, count) -> Arrays.stream(keys, 0, count).mapToInt(PairKeys::minor).forEach(plain));
      assertThat(lists[place]).isEqualTo(plain.build().toArray());
    }
  }

  private static int[][] read(SnapshotReader reader, int first, int end, int... segments) {
    var buffer = new PairBuffer();
    reader.readLists(segments, first, end, buffer);
    return IntStream.range(0, segments.length)
        .mapToObj(i -> Arrays.copyOfRange(buffer.values, buffer.starts[i], buffer.ends[i]))
        .toArray(int[][]::new);
  }
}
