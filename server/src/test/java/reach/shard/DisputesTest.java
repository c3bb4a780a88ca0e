package reach.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.change.PairBatch;
import reach.cluster.NodeConfig;
import reach.manifest.Configs;
import reach.rpc.LocalNetwork;
import reach.runtime.Host;
import reach.runtime.Versioned;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.store.LookUps;
import reach.store.MemoryStore;

class DisputesTest {
  private static final LookUps.Pair PAIR = new LookUps.Pair(Household.of("a"), 7);

  /// The store has the pair in snapshot 1. A verdict may come late, or twice, and find the copy
  /// that has replaced the wrong one.
  @ParameterizedTest
  @CsvSource({"0, true, true", "1, true, true", "2, true, false", "2, false, true"})
  void aVerdictRetiresAReplicaThatWasOpenedSinceOnlyIfThatIsWrongToo(
      long openedAt, boolean othersHoldIt, boolean retired) {
    NodeConfig config = Configs.of(3, 3, 1);
    Host host =
        Host.of(config, new LocalNetwork().join(config.self().rpc()), new SimpleMeterRegistry());
    var batch = new PairBatch();
    batch.add(PAIR.household(), PAIR.segment());
    var pairs = new MemoryStore();
    pairs.apply(List.of(batch.slices(new Sharding(1, 1))[0], new byte[0]));
    var store = new GuardedStore(pairs, "shards");
    var scrubs = new ScrubSchedule(host.scheduler(), store, new DiskHealth(host.scheduler()));
    var disputes = new Disputes(host, 0, config::founders, store, scrubs, openedAt);
    Disputes.serve(host, _ -> disputes);

    byte[] verdict = Versioned.write(new Disputes.Finding(0, 1, PAIR, othersHoldIt));
    var deadline = host.scheduler().after(Duration.ofMinutes(1));
    host.transport().call(config.self().rpc(), Disputes.OUTVOTED, verdict, deadline).join();
    assertThat(store.isRetired()).isEqualTo(retired);
  }
}
