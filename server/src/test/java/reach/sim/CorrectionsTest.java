package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Test;
import reach.log.BlockParts;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.client.Administration;
import reach.runtime.Versioned;

/// Late adds after removals, replacements and erasures, under random faults. The options of
/// [SimulationTest] apply.
class CorrectionsTest {
  private final AtomicInteger replays = new AtomicInteger();
  private final AtomicInteger lateBatches = new AtomicInteger();

  private void run(long seed, PlantedBug bug) {
    Cluster.simulate(
        seed,
        Cluster.Shape.SMALL,
        bug,
        cluster -> {
          var corrections = new Corrections(cluster);
          Nemesis.run(cluster);
          long erasure = corrections.newestErasure;
          cluster.await("the purge", () -> corrections.purgedThrough >= erasure);
          replays.addAndGet(corrections.replays);
          lateBatches.addAndGet(corrections.lateBatches);
        });
  }

  @Test
  void aRemovedPairStaysRemovedThroughRetriesAndFailovers() {
    long first = Long.getLong("sim.first", 0);
    LongStream.range(first, first + Long.getLong("sim.seeds", 12))
        .parallel()
        .forEach(seed -> run(seed, PlantedBug.NONE));

    assertThat(replays).hasPositiveValue();
    assertThat(lateBatches).hasPositiveValue();
  }

  @Test
  void aVolumesOwnFolderHoldsUpNoPurge() {
    Cluster.simulate(
        1,
        Cluster.Shape.SMALL,
        PlantedBug.NONE,
        cluster -> {
          var corrections = new Corrections(cluster);
          cluster.onGateway(
              _ -> {
                for (SimNode node : cluster.holders(0)) {
                  for (String stray : List.of("lost+found", "2027-10")) {
                    Uncheck.run(() -> node.host.disk().createFolder(SimNode.SHARDS.resolve(stray)));
                  }
                }
                return true;
              });
          long before = corrections.newestErasure;
          cluster.await("an erasure", () -> corrections.newestErasure > before);
          long erasure = corrections.newestErasure;
          cluster.await("the purge", () -> corrections.purgedThrough >= erasure);
        });
  }

  @Test
  void aPurgeWaitsForAnAbsentNodeUntilItReturnsOrIsDrained() {
    Cluster.simulate(
        1,
        Cluster.Shape.SMALL,
        PlantedBug.NONE,
        cluster -> {
          var corrections = new Corrections(cluster);
          cluster.await("an erasure", () -> corrections.newestErasure > 0);
          long erasure = corrections.newestErasure;
          SimNode returning = cluster.node("n5");
          SimNode drained = cluster.node("n4");
          returning.kill();
          cluster.passSeconds(60);
          drained.kill();
          returning.start();
          cluster.passSeconds(150);
          assertThat(corrections.purgedThrough).isZero();

          cluster.onGateway(
              node -> {
                new Administration(node.manifest)
                    .drain("n4", node.process.after(Duration.ofSeconds(5)));
                return node;
              });
          cluster.await("the purge", () -> corrections.purgedThrough >= erasure);
        });
  }

  @Test
  void theLeaderAbandonsALoadThatIsLeftOpen() {
    Cluster.simulate(
        1,
        Cluster.Shape.TIGHT,
        PlantedBug.NONE,
        cluster -> {
          cluster.clients.busy = false;
          cluster.awaitHealthy();
          var opening = new ChangeRequest(null, new ChangeRequest.OpenLoad());
          long load =
              cluster
                  .onGateway(
                      node ->
                          node.writer.append(
                              BlockParts.sharing(1),
                              opening,
                              node.process.after(Duration.ofSeconds(5))))
                  .snapshot();
          long now = cluster.progress().timeMillis();
          var sevenHours =
              new Command.Tick(now, now + Duration.ofHours(7).toMillis(), Cluster.PIN_SECONDS);
          byte[] tick = Versioned.write(new Envelope(0, sevenHours));
          cluster.raft.truth.apply(tick);
          cluster.raft.leader().machine.apply(tick);
          assertThat(cluster.raft.truth.idleLoads()).containsExactly(load);

          cluster.await("the expiry", () -> cluster.raft.truth.idleLoads().isEmpty());
          assertThat(cluster.progress().snapshot()).isEqualTo(load + 1);
        });
  }

  @Test
  void aCatalogThatIgnoresKeysIsNoticed() {
    assertThatThrownBy(() -> run(0, PlantedBug.KEYS_IGNORED))
        .cause()
        .isInstanceOf(Invariant.Broken.class)
        .hasMessageContaining("Corrections: a key");
  }
}
