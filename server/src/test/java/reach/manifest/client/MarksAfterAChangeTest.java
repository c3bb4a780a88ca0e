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
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Layout;
import reach.manifest.machine.ManifestMachine;
import reach.manifest.machine.ViewChanges;
import reach.names.MemoryCatalog;
import reach.rpc.LocalNetwork;
import reach.runtime.Hedgers;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

/// What a mark waits for after the members have changed.
class MarksAfterAChangeTest implements CommitMarker {
  private final Set<String> down = new HashSet<>(Set.of("n2", "n3"));
  private final NodeConfig config = Configs.ofVotersAmong(3, 4);
  private final ManifestMachine machine = new ManifestMachine(config);
  private final ManifestClient manifest =
      new ManifestClient(
          config,
          new MemoryCatalog(machine::apply),
          Hedgers.over(new LocalNetwork().join(new Address("node", 1))),
          this);

  @Test
  void anAddedNodeCountsOnlyOnceThreeEarlierNodesKnowOfIt() {
    found(FormatLevel.THIRD);
    add(4);
    expectNoMarks();

    down.remove("n3");
    manifest.endNotice(Set.of(), soon());
    down.add("n3");
    manifest.markCommits(soon());
    manifest.markAnswered(1, soon());
  }

  @Test
  void aNodeThatHasStoppedStandsInForOneOfTheThreeButNeverForTwo() {
    found(FormatLevel.THIRD);
    add(4);
    assertThatThrownBy(() -> manifest.endNotice(Set.of("n1"), soon())).isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> manifest.endNotice(Set.of("n4"), soon())).isInstanceOf(Refusal.class);
    down.add("n1");
    assertThatThrownBy(() -> manifest.endNotice(Set.of("n2", "n3"), soon()))
        .isInstanceOf(Refusal.class);

    down.remove("n1");
    manifest.endNotice(Set.of("n3"), soon());
    manifest.markCommits(soon());
  }

  @Test
  void aNodeThatIsUndrainedCountsOnlyOnceThreeEarlierNodesKnowOfIt() {
    found(FormatLevel.THIRD);
    add(4);
    submit(new Command.EndNotice(version()));
    submit(new Command.SetDraining(version(), "n4", true));
    assertThat(machine.layout().view().toNotify()).isEmpty();
    submit(new Command.SetDraining(version(), "n4", false));

    expectNoMarks();
  }

  @Test
  void anAnswerDoesWithItsOwnDiskOnlyOnceThreeNodesKnowThatItMay() {
    found(FormatLevel.THIRD);
    submit(new Command.SetDraining(version(), "n3", true));
    expectNoMarks();

    down.remove("n3");
    manifest.markAnswered(1, soon());
  }

  @Test
  void aNoticeOutlastsACheckpointAndALateEndButNotAnAcceptedLoss() {
    found(FormatLevel.THIRD);
    add(4);
    long first = version();
    add(5);
    submit(new Command.EndNotice(first));
    machine.restore(machine.save());
    assertThat(machine.layout().view().toNotify()).containsExactly("n0", "n1", "n2", "n3");

    submit(new Command.Fork("fork", null));
    assertThat(machine.layout().view().toNotify()).isEmpty();
    add(6);
    submit(new Command.Fork("fork", null));
    assertThat(machine.layout().view().toNotify()).as("after a repeat").hasSize(6);
  }

  /// The next change would take it off the list, and leave only the voter that is down.
  @Test
  void aNodeThatCouldEndTheWaitIsNotDrained() {
    found(FormatLevel.THIRD);
    add(4);
    add(5);

    assertThatThrownBy(() -> ViewChanges.requireLiveSuccessors(machine.layout(), "n3", down))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.reason()).isEqualTo(Reason.UNAVAILABLE))
        .hasMessageContaining("three of n0, n1, n2, n3 must hear");
    ViewChanges.requireLiveSuccessors(machine.layout(), "n5", down);
    ViewChanges.requireLiveSuccessors(machine.layout(), "n3", Set.of("n3"));
  }

  @Test
  void belowLevelNineTheViewIsAsTheLastReleaseReadsIt() {
    found(FormatLevel.SECOND);
    add(4);

    assertThat(Versioned.write(machine.layout().view())).asString().doesNotContain("toNotify");
    manifest.markCommits(soon());
  }

  private void expectNoMarks() {
    Duration brief = Duration.ofMillis(300);
    assertThatThrownBy(() -> manifest.markCommits(Deadline.after(brief)))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> manifest.markAnswered(1, Deadline.after(brief)))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> manifest.endNotice(Set.of(), soon()))
        .hasMessageContaining("three of n0, n1, n2, n3 must hear");
  }

  private void found(int level) {
    machine.apply(Versioned.write(new Envelope(0, new Command.Found("history", null, level))));
  }

  private void add(int node) {
    submit(new Command.Boot(Configs.member(node, 9), null));
  }

  private long version() {
    return machine.layout().view().version();
  }

  private void submit(Command command) {
    var _ = manifest.submit(command, soon());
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
  public void giveNotice(List<Member> candidates, Quorum quorum, Layout layout, Deadline deadline) {
    write(candidates, quorum, deadline);
  }
}
