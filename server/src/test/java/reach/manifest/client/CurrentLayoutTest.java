package reach.manifest.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.manifest.Bulletin;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Layout;
import reach.manifest.Progress;
import reach.manifest.machine.ManifestMachine;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.runtime.Versioned;

class CurrentLayoutTest {
  @Test
  void aWriterThatHasOnlyHeardHeartbeatsCountsTheLogNodesThatWereAdded() {
    NodeConfig config = Configs.ofVoters(1);
    var machine = new ManifestMachine(config);
    var manifest =
        new ManifestClient(
            config,
            new MemoryCatalog(machine::apply),
            Hedgers.over(new LocalNetwork().join(new Address("node", 1))),
            (_, _, _) -> {});
    for (int added = 1; added <= 2; added++) {
      var node = new Member("n" + added, List.of(Role.LOG), "rack", "localhost", 10 * added);
      machine.apply(Versioned.write(new Envelope(0, new Command.Boot(node, null))));
      manifest.hear(new Bulletin("n0", Progress.START, added, List.of(), false, null, null));

      Layout layout = manifest.currentLayout(Deadline.after(Duration.ofSeconds(60)));

      assertThat(layout.copies(Role.LOG)).isEqualTo(added + 1);
    }
  }
}
