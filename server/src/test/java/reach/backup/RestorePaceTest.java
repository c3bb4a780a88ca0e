package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import reach.base.Clock;
import reach.cluster.NodeConfig;
import reach.manifest.Bulletin;
import reach.manifest.Configs;
import reach.manifest.ManifestClient;
import reach.manifest.Progress;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.Scheduler;

class RestorePaceTest {
  /// The limits of gateways with heaps of 160 MB and of 2 GiB.
  private static final long SMALL = 1_310_720;

  private static final long DEFAULT = 32_000_000;

  private final NodeConfig config = Configs.of(1, 1, 1);
  private final Host host =
      Host.of(config, new LocalNetwork().join(config.self().rpc()), new SimpleMeterRegistry());
  private final ManifestClient manifest =
      new ManifestClient(
          config, new MemoryCatalog(command -> command), host.hedger(), (_, _, _) -> {});
  private final RestorePace pace = new RestorePace(manifest, new CountingWaits());
  private int waits;

  /// Every wait runs out at once.
  private final class CountingWaits implements Scheduler {
    @Override
    public boolean await(CompletableFuture<?> future, Duration timeout) {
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

  private void send(long households) {
    pace.awaitTurn(12 * households);
  }

  private void hear(long limit) {
    var room = new Bulletin.Room(0, 0, limit);
    manifest.hear(
        new Bulletin(
            "n0", new Progress(0, 0, 0, 0, 0), 0, List.of(), false, null, null, false, room, 0));
  }
}
