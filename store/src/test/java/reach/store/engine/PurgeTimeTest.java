package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.store.StoreContract.rowsAt;
import static reach.store.engine.Stores.household;
import static reach.store.engine.Stores.randomPairs;
import static reach.store.engine.Stores.settle;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.change.ErasureSlices;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.Store;
import reach.store.engine.state.Limits;
import reach.store.file.Disk;
import reach.store.file.StoreFile;
import reach.store.log.LogFile;
import reach.store.log.LogFormat;

/// Time is counted in snapshots, and changes never stop.
class PurgeTimeTest {
  private static final Limits LIMITS = new Limits(100_000, 1 << 20, 0, 1 << 20, 64);
  private static final int PIN = 12;
  private static final Set<Long> ERASURES = Set.of(2L, 9L, 10L, 30L);

  @TempDir Path dir;

  @Test
  void anErasureIsPurgedAsSoonAsTheHorizonReachesIt() throws IOException {
    Map<Long, Map<Household, Set<Integer>>> rows = new HashMap<>();
    try (Store store = Stores.open(dir, LIMITS, 1)) {
      for (long snapshot = 1; snapshot <= 45; snapshot++) {
        store.apply(List.of(change(snapshot)));
        rows.put(snapshot, rowsAt(store, snapshot));
        long horizon = Math.max(1, snapshot - PIN);
        settle(store, horizon);
        for (long erasure : ERASURES) {
          if (erasure <= snapshot) {
            assertThat(store.cleanThrough() >= erasure)
                .as("%d is purged at %d", erasure, snapshot)
                .isEqualTo(erasure <= horizon);
          }
        }
        for (long pin = horizon; pin <= snapshot; pin += 4) {
          assertThat(rowsAt(store, pin)).isEqualTo(rows.get(pin));
        }
      }
    }
    try (Store store = Stores.open(dir, LIMITS, 2)) {
      store.verify();
      assertThat(rowsAt(store, 45 - PIN)).isEqualTo(rows.get(45L - PIN));
    }
  }

  @Test
  void aReaderOfALogThatWasCutMeanwhileFindsItsRest() throws IOException {
    var whole = new LogFile(new StoreFile(dir, StoreFile.Kind.LOG, 1), 0);
    var rest = new LogFile(new StoreFile(dir, StoreFile.Kind.LOG, 2), 0);
    var format = new LogFormat();
    whole.append(1, format.write(1, List.of()));
    whole.sync(Disk.REAL, whole.append(2, format.write(2, List.of())));
    rest.sync(Disk.REAL, rest.append(2, format.write(2, List.of())));
    whole.continueIn(rest, 1);
    Disk.REAL.delete(whole.file().path());

    List<Long> read = new ArrayList<>();
    whole.read(1, (snapshot, _) -> read.add(snapshot));
    assertThat(read).containsExactly(2L);
  }

  private static byte[] change(long snapshot) {
    return ERASURES.contains(snapshot)
        ? ErasureSlices.of(List.of(household((int) snapshot)), new Sharding(1, 1))[0]
        : randomPairs(snapshot, 200, 40, 500, false);
  }
}
