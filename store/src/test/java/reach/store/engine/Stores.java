package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import reach.change.PairBatch;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.Store;
import reach.store.engine.state.Environment;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;

/// What the tests of the engine share.
public final class Stores {
  public static final String IDENTITY = "test/0";

  private Stores() {}

  /// A store whose clock stands still.
  static LsmStore open(Path dir, Disk disk, Limits limits, long seed) throws IOException {
    return LsmStore.open(
        dir, IDENTITY, new Environment(disk, new Random(seed)::nextLong, () -> 0, () -> limits));
  }

  public static LsmStore open(Path dir, Limits limits, long seed) throws IOException {
    return open(dir, new SimulatedDisk(dir), limits, seed);
  }

  /// Flushes, and then does every merge that is due.
  public static void settle(Store store, long horizon) throws IOException {
    store.flush();
    for (boolean busy = true; busy; ) {
      busy = store.compact(horizon);
    }
  }

  static Household household(int number) {
    return new Household((number * 0x9E3779B97F4A7C15L) >>> 2, number);
  }

  /// A slice that adds or removes random pairs.
  public static byte[] randomPairs(
      long seed, int count, int households, int segments, boolean remove) {
    var random = new Random(seed);
    var batch = new PairBatch();
    for (int i = 0; i < count; i++) {
      Household household = household(random.nextInt(households));
      if (remove) {
        batch.remove(household, random.nextInt(segments));
      } else {
        batch.add(household, random.nextInt(segments));
      }
    }
    return batch.slices(new Sharding(1, 1))[0];
  }

  /// Only a mend reads it, so damage to it is never refused.
  static void dropSpareIndex(Path dir) throws IOException {
    Path spare = dir.resolve("index.spare");
    assertThat(spare).hasSameBinaryContentAs(dir.resolve("index"));
    Files.delete(spare);
  }
}
