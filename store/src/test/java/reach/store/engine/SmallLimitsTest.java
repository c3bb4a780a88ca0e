package reach.store.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import reach.store.Store;
import reach.store.StoreContract;
import reach.store.engine.state.Environment;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;

/// The contract, with limits so small that a few pairs fill memtables, split partitions and outgrow
/// the filters. They differ each time a store is opened.
class SmallLimitsTest extends StoreContract {
  private final Random random = new Random(1);

  @Override
  protected Store open(Path dir, String identity) throws IOException {
    var limits =
        new Limits(
            8 << random.nextInt(8),
            200L << random.nextInt(6),
            1L << random.nextInt(16),
            1L << random.nextInt(16),
            1 << random.nextInt(8));
    return LsmStore.open(
        dir, identity, new Environment(Disk.REAL, random::nextLong, () -> 0, () -> limits));
  }
}
