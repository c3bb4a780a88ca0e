package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import reach.base.Deadline;
import reach.cluster.NodeConfig;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.client.ManifestClient;
import reach.manifest.machine.ManifestMachine;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;

class MomentTest {
  private static final long SNAPSHOT = 1L << 40;

  private final NodeConfig config = Configs.ofVoters(3);
  private final ManifestMachine machine = new ManifestMachine(config);
  private final AtomicInteger marks = new AtomicInteger();
  private final ManifestClient manifest =
      new ManifestClient(
          config,
          new MemoryCatalog(machine::apply),
          Hedgers.over(new LocalNetwork().join(config.self().rpc())),
          (_, _, _) -> marks.incrementAndGet());

  /// Otherwise voters on old disks could give the number of a backup's snapshot to other contents.
  @Test
  void aSnapshotIsMarkedBeforeItIsBackedUp() {
    apply(new Command.BeginRestore(0, "a backup", 815, 1, SketchSpec.DEFAULT));
    apply(new Command.FinishRestore(SNAPSHOT));

    Moment moment = Moment.read(manifest, config, Deadline.after(Duration.ofSeconds(60)));

    assertThat(moment.head().snapshot()).isEqualTo(SNAPSHOT);
    assertThat(marks).hasValue(1);
  }

  private void apply(Command command) {
    machine.apply(Versioned.write(new Envelope(0, command)));
  }
}
