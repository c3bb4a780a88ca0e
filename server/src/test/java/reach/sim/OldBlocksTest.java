package reach.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.manifest.Audit;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Versioned;
import reach.sim.Cluster.Shape;

/// An erasure counts as purged once every log node is rid of the blocks from before it. So nothing
/// that is late may bring such a block back.
class OldBlocksTest {
  @Test
  void aLateWriteIsRefusedByALogNodeThatHasJustRestarted() {
    ScenarioTest.play(
        Shape.SMALL,
        cluster -> {
          Block block = newBlock(cluster);
          SimNode holder = cluster.node(block.holders().getLast());
          byte[] bytes = ((Volume.File) holder.volume.find(file(block))).bytes;
          cluster.pass(Duration.ofMillis(BlockId.COMMIT_WINDOW_MILLIS).plusSeconds(10));

          cluster.network.slowness.put(Audit.METHOD, Duration.ofSeconds(2));
          SimNode restarted = cluster.node("n4");
          restarted.kill();
          restarted.start();

          assertThatThrownBy(() -> cluster.onGateway(gateway -> put(gateway, restarted, bytes)))
              .hasMessageContaining("too old");
          assertThat(restarted.volume.find(file(block))).isNull();
          cluster.network.slowness.clear();
        });
  }

  @Test
  void aDeposedLeadersAuditBringsBackNoBlockThatWasTruncated() {
    ScenarioTest.play(
        Shape.SMALL,
        cluster -> {
          Block block = newBlock(cluster);
          SimNode source = cluster.node(block.holders().getFirst());
          SimNode clean = cluster.node(block.holders().getLast());
          var deposed = new ManifestMachine(source.host.config());
          deposed.restore(cluster.raft.truth.save());
          Set<String> misled = new HashSet<>(Set.of(source.toString()));
          cluster.network.forgery =
              (method, bytes) -> {
                if (!method.equals(Audit.METHOD)) {
                  return null;
                }
                var request = Versioned.read(bytes, Audit.Request.class);
                return misled.contains(request.node())
                    ? Versioned.write(deposed.audit(request))
                    : null;
              };
          cluster.await("the deletion", () -> clean.volume.find(file(block)) == null);

          misled.add(clean.toString());
          cluster.passSeconds(10);

          assertThat(source.volume.find(file(block))).isNotNull();
          assertThat(clean.volume.find(file(block))).isNull();
          misled.clear();
        });
  }

  private static Block newBlock(Cluster cluster) {
    long snapshot = cluster.onGateway(cluster.clients::ingest);
    return cluster.raft.truth.page(snapshot - 1).blocks().getFirst();
  }

  private static Path file(Block block) {
    return SimNode.LOG.resolve(block.id().toString());
  }

  private static byte[] put(SimNode gateway, SimNode log, byte[] block) {
    var deadline = gateway.process.after(Duration.ofSeconds(5));
    var reply = gateway.host.transport().call(log.member.rpc(), "log.put", block, deadline);
    return gateway.process.get(reply, deadline, "a log node");
  }
}
