package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.cluster.Member;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// Hedges and retries deliver one request for a boot number several times, and in any order.
class BootTest {
  private ManifestMachine machine = new ManifestMachine(Configs.of(4, 4, 2));

  @Test
  void copiesOfARequestVoidNothingAndMakeNoRepairStale() {
    long first = boot(7, 1);
    assertThat(boot(7, 1)).isEqualTo(first);
    long second = boot(7, 2);
    assertThat(second).isGreaterThan(first);

    byte[] checkpoint = machine.save();
    machine = new ManifestMachine(Configs.of(4, 4, 2));
    machine.restore(checkpoint);

    assertThat(boot(7, 1)).isEqualTo(second);
    assertThat(boot(7, 2)).isEqualTo(second);
    assertThat(apply(new Command.Truncate(second, 0)).refused()).isNull();
  }

  @Test
  void aRestartedNodeNeverInheritsANumber() {
    long before = boot(7, 5);
    assertThat(boot(8, 1)).isGreaterThan(before);
  }

  @Test
  void everyBootInAnOlderReleasesLogGivesANumber() {
    var boot = new Command.Boot(Configs.member(0, 4), null);
    assertThat(apply(boot).number()).isLessThan(apply(boot).number());
  }

  @Test
  void theLimitOfTheLastBootOutlastsALateCopyAndACheckpoint() {
    var first = new Command.Boot(Configs.member(0, 4), new Command.BootRequest(7, 1), 900L);
    apply(first);
    apply(new Command.Boot(Configs.member(0, 4), new Command.BootRequest(7, 2), 500L));
    apply(first);

    var restarted = new ManifestMachine(Configs.of(4, 4, 2));
    restarted.restore(machine.save());
    assertThat(restarted.state().householdLimits()).isEqualTo(Map.of("n0", 500L));
  }

  private long boot(long process, long count) {
    var request = new Command.BootRequest(process, count);
    return apply(new Command.Boot(Configs.member(0, 4), request)).number();
  }

  private Outcome apply(Command command) {
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }

  @Test
  void theLevelRisesOnlyWhileEveryNodesLastBootHasIt() {
    int next = FormatLevel.FIRST + 1;
    List<Member> nodes = machine.layout().members();
    nodes.forEach(node -> apply(new Command.Boot(node, null, null, next)));
    apply(new Command.Boot(nodes.get(1), null, null, FormatLevel.FIRST));

    Outcome early = apply(new Command.RaiseLevel(next));
    assertThat(early.refused()).isEqualTo(Reason.CONFLICT);
    assertThat(early.detail()).contains("release: n1.");

    apply(new Command.Boot(nodes.get(1), null, null, next));
    machine.restore(machine.save());
    apply(new Command.RaiseLevel(next));
    apply(new Command.RaiseLevel(FormatLevel.FIRST));
    assertThat(machine.layout().view().level()).isEqualTo(next);
  }
}
