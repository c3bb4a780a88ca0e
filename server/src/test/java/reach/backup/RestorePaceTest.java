package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.archive.Archive;
import reach.archive.Backup;
import reach.archive.BackupGeneration;
import reach.archive.Chunk;
import reach.archive.ChunkWriter;
import reach.archive.Location;
import reach.archive.SavedStore;
import reach.base.Clock;
import reach.change.Change;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.cluster.NodeConfig;
import reach.log.Saved;
import reach.manifest.Bulletin;
import reach.manifest.Configs;
import reach.manifest.Progress;
import reach.manifest.client.ManifestClient;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.shard.DiskStores;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.Store;

class RestorePaceTest {
  /// The limits of gateways with heaps of 160 MB and of 2 GiB.
  private static final long SMALL = 1_310_720;

  private static final long DEFAULT = 32_000_000;

  private static final Sharding ONE_GROUP = new Sharding(1, 1);

  private final NodeConfig config = Configs.of(1, 1, 1);
  private final Host host =
      Host.of(config, new LocalNetwork().join(config.self().rpc()), new SimpleMeterRegistry());
  private final ManifestClient manifest =
      new ManifestClient(
          config, new MemoryCatalog(command -> command), host.hedger(), (_, _, _) -> {});
  private final Scheduler scheduler = new CountingWaits();
  private final RestorePace pace = new RestorePace(manifest, scheduler);
  private int waits;

  /// Every wait for a bulletin runs out at once.
  private final class CountingWaits implements Scheduler {
    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
      if (!timeout.equals(Timing.MAX_HEARTBEAT_GAP)) {
        return host.scheduler().await(future, timeout);
      }
      waits += future.isDone() ? 0 : 1;
      return future.isDone();
    }

    @Override
    public Clock clock() {
      return host.scheduler().clock();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return host.scheduler().schedule(delay, task);
    }

    @Override
    public Executor pool(String name, int threads) {
      return host.scheduler().pool(name, threads);
    }

    @Override
    public int cores() {
      return 1;
    }

    @Override
    public long randomLong() {
      return host.scheduler().randomLong();
    }
  }

  @Test
  void besideASmallHeapEachBatchWaitsForTheLeadersNextCount() {
    hear(SMALL);
    assertThat(pace.mostInARound()).isLessThan(50_000);
    send(40_000);
    assertThat(waits).isZero();
    send(40_000);
    assertThat(waits).isOne();

    hear(SMALL);
    send(40_000);
    assertThat(waits).isOne();
  }

  @Test
  void withDefaultHeapsARoundTakesTwoOfTheLargestBatches() {
    hear(DEFAULT);
    send(500_000);
    send(500_000);
    assertThat(waits).isZero();
  }

  @Test
  void aBatchThatIsLargerThanARoundStillGoes() {
    hear(SMALL);
    send(100_000);
    assertThat(waits).isZero();
  }

  /// A round is then 1,000 households.
  @Test
  void aRestoreSendsARoundAndThenWaitsForTheNextCount(@TempDir Path dir) throws IOException {
    hear(32_000);
    var place = new Location(dir.resolve("place").toString(), null);
    var group =
        new Backup.Group("n0", saved(5_000, dir.resolve("store"), place), 5_000, 1, List.of());
    var segments = new Renumbering(_ -> new int[] {0});
    segments.add(List.of("a"));
    var byRound = new TreeMap<Integer, Integer>();
    GroupRestore.Log log =
        (parts, _, _) -> {
          for (Change change : SliceFormat.read(parts.slices()[0])) {
            byRound.merge(waits, ((Change.Pairs) change).households().size(), Integer::sum);
          }
          return new Saved(1, false);
        };
    var own =
        new NodeConfig(
            "test",
            config.self(),
            List.of(config.self()),
            ONE_GROUP,
            "",
            false,
            dir,
            dir,
            3_600,
            60);
    var node = new Host(own, host.transport(), host.meters(), scheduler, host.disk());
    try (var jobs = new Jobs(node)) {
      GroupRestore.serve(node, jobs, manifest, log, () -> false);
      var request = new GroupRestore.Request(place, group, 1, 1, segments.toBytes());
      var _ = jobs.call(own.self(), GroupRestore.METHOD, request, Boolean.class, () -> {});
    }
    assertThat(byRound.values()).containsExactly(1_000, 1_000, 1_000, 1_000, 1_000);
  }

  private static Chunk saved(int households, Path folder, Location place) throws IOException {
    var pairs = new PairBatch();
    for (int number = 0; number < households; number++) {
      pairs.add(new Household((number * 0x9E3779B97F4A7C15L) >>> 2, number), 0);
    }
    try (Archive archive = place.open();
        Store store = new DiskStores().open(folder, "saved")) {
      store.apply(List.<byte[]>of(pairs.slices(ONE_GROUP)[0]));
      store.flush();
      var writer = new ChunkWriter(archive, BackupGeneration.join(archive), List.of());
      try (Store.Checkpoint checkpoint = store.checkpoint()) {
        return SavedStore.send(checkpoint, "saved", writer, () -> {}).save(writer);
      }
    }
  }

  private void send(long households) {
    pace.awaitTurn(12 * households);
  }

  private void hear(long limit) {
    var room = new Bulletin.Room(0, 0, limit);
    manifest.hear(
        new Bulletin(
            "n0",
            new Progress(0, 0, 0, 0, 0),
            0,
            List.of(),
            false,
            null,
            null,
            false,
            room,
            0,
            null));
  }
}
