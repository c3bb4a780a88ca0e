package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.store.engine.Stores.randomPairs;
import static reach.store.engine.Stores.settle;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Reason;
import reach.store.Scrub;
import reach.store.Store;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;
import reach.store.run.OutgrownCache;

class ScrubTest {
  private static final Limits SMALL = new Limits(5_000, 40_000, 30_000, 20_000, 6);
  private static final Limits LARGE = new Limits(2_000_000, 1 << 30, 0, 1 << 30, 6);

  @TempDir Path dir;

  @Test
  void storeMayChangeAndDeleteFilesBetweenSteps() throws IOException {
    try (Store store = Stores.open(dir, SMALL, 1)) {
      for (int seed = 0; seed < 10; seed++) {
        store.apply(List.of(randomPairs(seed, 3_000, 20, 5_000, false)));
      }
      store.flush();

      Scrub scrub = store.scrub();
      int steps = 0;
      while (scrub.step() != Scrub.Stage.DONE) {
        store.apply(List.of(randomPairs(100 + steps, 3_000, 20, 5_000, steps++ % 2 == 0)));
        settle(store, store.applied());
      }
      assertThat(steps).isGreaterThan(20);
    }
  }

  @Test
  void listOfManyBatchesIsComparedInParts() throws IOException {
    try (Store store = Stores.open(dir, Disk.REAL, LARGE, 1)) {
      store.apply(List.of(randomPairs(1, 700_000, 1 << 30, 2, false)));
      try (var reader = store.read(1)) {
        assertThat(reader.size(0)).isGreaterThan(1 << 18);
      }
      store.verify();
    }
  }

  @Test
  void uncachedReadsFindDamageInEveryPartOfALargeFile() throws IOException {
    try (var _ = new OutgrownCache();
        Store store = Stores.open(dir, Disk.REAL, LARGE, 1)) {
      for (int seed = 0; seed < 25; seed++) {
        store.apply(List.of(randomPairs(seed, 100_000, 1_000, 40_000_000, false)));
      }
      store.flush();
      readFiles(store);

      List<Path> large =
          SimulatedDisk.filesIn(dir).stream().filter(f -> f.toFile().length() > 4 << 20).toList();
      assertThat(large).anyMatch(file -> file.toString().endsWith(".pairs"));
      assertThat(large).anyMatch(file -> file.toString().endsWith(".changes"));
      for (Path file : large) {
        for (long at : new long[] {0, (4 << 20) - 1, 4 << 20, file.toFile().length() - 1}) {
          flip(file, at);
          assertThatThrownBy(() -> readFiles(store))
              .hasFieldOrPropertyWithValue("reason", Reason.DAMAGED);
          flip(file, at);
        }
      }
    }
  }

  private static void readFiles(Store store) throws IOException {
    Scrub scrub = store.scrub();
    for (var stage = Scrub.Stage.FILES; stage == Scrub.Stage.FILES; ) {
      stage = scrub.step();
    }
  }

  private static void flip(Path file, long at) throws IOException {
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(at);
      int value = bytes.read();
      bytes.seek(at);
      bytes.write(value ^ 1);
    }
  }
}
