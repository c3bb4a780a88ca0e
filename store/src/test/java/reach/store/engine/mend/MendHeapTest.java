package reach.store.engine.mend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.PairBatch;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.OwnProcess;
import reach.store.SnapshotReader;
import reach.store.Store;
import reach.store.engine.Stores;
import reach.store.engine.state.Limits;

/// A mend of the tables compares the copies' households a few at a time, in a process of its own.
class MendHeapTest {
  private static final Limits LIMITS = new Limits(100_000, 1 << 20, 1 << 30, 1 << 20, 64);
  private static final Limits NEVER_SAVING = new Limits(100_000, 1 << 20, 1 << 30, 1 << 30, 64);
  private static final int SAVED = 1_500;
  private static final int LOGGED = 240_000;

  @Test
  void tablesAreMendedInASmallHeapThoughTheLogsHaveFarMoreHouseholds(@TempDir Path dir)
      throws Exception {
    ClosedCopy copy = ClosedCopy.in(dir, LIMITS);
    try (Store store = copy.open(1)) {
      add(store, 0, SAVED);
      Stores.settle(store, store.applied());
    }
    try (Store store = new ClosedCopy(copy.dir(), NEVER_SAVING).open(2)) {
      for (int first = SAVED; first < SAVED + LOGGED; first += LOGGED / 8) {
        add(store, first, first + LOGGED / 8);
        store.flush();
      }
    }
    Path tables = copy.index().tables().file().path();
    byte[] bytes = Files.readAllBytes(tables);
    assertThat(bytes.length).isLessThan(20 * SAVED);
    // Without its checksum every draft is tried in vain, and then the copies vote.
    Arrays.fill(bytes, bytes.length - Integer.BYTES, bytes.length, (byte) 0);
    Files.write(tables, bytes);

    OwnProcess.run(
        "-Xmx56m",
        MendHeapTest.class,
        copy.dir().toString(),
        copy.twin().dir().toString(),
        copy.twin().dir().toString());

    try (Store store = copy.open(3);
        SnapshotReader reader = store.read(store.applied())) {
      assertThat(reader.population()).isEqualTo(SAVED + LOGGED);
    }
  }

  public static void main(String[] folders) throws IOException {
    List<Path> all = Stream.of(folders).map(Path::of).toList();
    var donors = new DonorFolders(all.subList(1, all.size()), false);
    assertThat(Mender.mend(all.getFirst(), Stores.IDENTITY, donors)).isTrue();
  }

  private static void add(Store store, int first, int end) {
    var pairs = new PairBatch();
    IntStream.range(first, end).forEach(i -> pairs.add(Household.of("h" + i), i % 10));
    store.apply(List.of(pairs.slices(new Sharding(1, 1))[0]));
  }
}
