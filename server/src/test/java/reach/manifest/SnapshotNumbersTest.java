package reach.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;

/// A snapshot's number is not given to other data, so a pin need not name its cluster.
class SnapshotNumbersTest {
  private static final SketchSpec SPEC = new SketchSpec(7, 500, 3, 2_000, 1);

  private long nonce;

  @Test
  @ExpectedToFail(
      value = "a cluster that is rebuilt gives its first batch the number that the old one did",
      withExceptions = AssertionError.class)
  void aRebuiltClusterUsesOtherNumbers() {
    assertThat(commit(founded("rebuilt"))).isNotEqualTo(commit(founded("first")));
  }

  @Test
  void restoresOfOneBackupHaveOverAThousandOriginsToChooseFrom() {
    var origins = new HashSet<Long>();
    for (int random = -500; random < 500; random++) {
      origins.add(Restore.begun("a", Restore.scatter(815, random)).origin());
    }
    assertThat(origins).hasSize(1_000).allMatch(origin -> origin > 815);
  }

  @Test
  void manyGenerationsOfRestoresStayWithinWhatJavaScriptHolds() {
    var random = new Random(1);
    long snapshot = 1;
    for (int generation = 0; generation < 60; generation++) {
      snapshot = restore(founded("new"), Restore.scatter(snapshot, random.nextLong())) + 1;
    }
    assertThat(snapshot).isLessThan(1L << 53);
  }

  @Test
  void theNumbersOfLostSnapshotsAreSkippedOnceAndCannotBePinned() {
    expectSkipAfter(new Command.Fork("next"));
  }

  @Test
  @ExpectedToFail(
      value = "a loss that is accepted by emptying the node that proved it skips no numbers",
      withExceptions = AssertionError.class)
  void soAreThoseOfALossThatIsOnlyRecorded() {
    expectSkipAfter(new Command.RecordLoss(5));
  }

  @Test
  void aRecordedLossDoesNotCarryTheCatalogPastAReplicaThatIsAhead() {
    ManifestMachine machine = founded("first");
    long kept = commit(machine);
    assertThat(apply(machine, new Command.RecordLoss(5)).progress().snapshot()).isEqualTo(kept);
  }

  private void expectSkipAfter(Command loss) {
    ManifestMachine machine = founded("first");
    long kept = commit(machine);
    apply(machine, loss);
    apply(machine, new Command.RecordLoss(6));
    long next = commit(machine);

    assertThat(next).isEqualTo(kept + BlockLog.SKIPPED_AFTER_LOSS + 1);
    assertThat(apply(machine, loss).progress().snapshot()).isEqualTo(next);
    assertThat(machine.progress().horizon()).isEqualTo(next - 1);
  }

  @Test
  @ExpectedToFail(
      value =
          "after a loss of over 100,000 snapshots, the numbers of the later ones are used again",
      withExceptions = AssertionError.class)
  void noNumberIsUsedAgainHoweverManySnapshotsWereLost() {
    ManifestMachine machine = founded("first");
    long lastLost = commit(machine) + 200_000;

    apply(machine, new Command.Fork("next"));

    assertThat(commit(machine)).isGreaterThan(lastLost);
  }

  @Test
  void theCommandsOfEarlierReleasesReplayToTheNumbersThatTheyGave() {
    ManifestMachine machine = founded("first");
    for (Command command : List.of(block(), new Command.Fork("next"), block())) {
      machine.apply(Versioned.write(new Envelope(0, command, null, null)));
    }
    assertThat(machine.progress().snapshot()).isEqualTo(2);
  }

  private static ManifestMachine founded(String history) {
    var machine = new ManifestMachine(Configs.of(4, 4, 2));
    apply(machine, new Command.Found(history));
    return machine;
  }

  private static long restore(ManifestMachine machine, long backup) {
    var begin = new Command.BeginRestore(machine.layout().view().version(), "a", backup, 3, SPEC);
    return apply(machine, begin).progress().snapshot();
  }

  private long commit(ManifestMachine machine) {
    return apply(machine, block()).number();
  }

  private Command block() {
    var block = new Block(new BlockId(0, ++nonce), 1, 100, List.of("n0"));
    return new Command.Commit(block, List.of(ChangeRequest.PLAIN));
  }

  private static Outcome apply(ManifestMachine machine, Command command) {
    machine.restore(machine.save());
    Outcome outcome =
        Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
    assertThat(outcome.refused()).isNull();
    return outcome;
  }
}
