package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.machine.ManifestMachine;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// What an answer waits for when too few log nodes can mark its snapshot. The voters keep the log.
class MarksWithoutLogNodesTest implements CommitMarker {
  private final Set<String> down = new HashSet<>(Set.of("n2"));
  private boolean markedOwn;

  @Test
  void withThreeVotersAndAFourthNodeItWaitsForAnyThreeNodes() {
    ManifestClient manifest = cluster(3, FormatLevel.THIRD, 1);
    down.add("other0");
    assertThatThrownBy(() -> manifest.markAnswered(1, Deadline.after(Duration.ofMillis(300))))
        .isInstanceOf(Refusal.class);

    down.remove("other0");
    manifest.markAnswered(1, soon());
    assertThat(markedOwn).isFalse();

    down.add("other0");
    manifest.markAnswered(1, soon());
  }

  @Test
  void elsewhereItsOwnDiskWillDo() {
    down.addAll(Set.of("n3", "n4", "other0"));
    for (ManifestClient manifest :
        List.of(
            cluster(3, FormatLevel.THIRD, 0),
            cluster(3, FormatLevel.SECOND, 1),
            cluster(5, FormatLevel.THIRD, 1))) {
      markedOwn = false;
      manifest.markAnswered(1, soon());
      assertThat(markedOwn).isTrue();
    }
  }

  private ManifestClient cluster(int voters, int level, int others) {
    NodeConfig config = Configs.ofVoters(voters);
    var machine = new ManifestMachine(config);
    machine.apply(Versioned.write(new Envelope(0, new Command.Found("history", null, level))));
    for (int other = 0; other < others; other++) {
      var node = new Member("other" + other, List.of(Role.SHARD), "rack", "localhost", 99);
      machine.apply(Versioned.write(new Envelope(0, new Command.Boot(node, null))));
    }
    var manifest =
        new ManifestClient(
            config,
            new MemoryCatalog(machine::apply),
            Hedgers.over(new LocalNetwork().join(new Address("node", 1))),
            this);
    var _ = manifest.head(soon());
    return manifest;
  }

  private static Deadline soon() {
    return Deadline.after(Duration.ofSeconds(60));
  }

  @Override
  public void write(List<Member> candidates, Quorum quorum, Deadline deadline) {
    if (!quorum.isMetBy(candidates.stream().filter(node -> !down.contains(node.name())).toList())) {
      throw new Refusal(Reason.UNAVAILABLE, "too few answer");
    }
  }

  @Override
  public void writeOwn(Deadline deadline) {
    markedOwn = true;
  }
}
