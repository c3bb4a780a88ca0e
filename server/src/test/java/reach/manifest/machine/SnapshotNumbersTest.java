package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.BlockPage;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.Skip;
import reach.manifest.Slot;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;

/// A snapshot's number is not given to other data, so a pin need not name its cluster.
class SnapshotNumbersTest {
  private static final SketchSpec SPEC = new SketchSpec(7, 500, 3, 2_000, 1);

  private long nonce;

  @Test
  void aRebuiltClusterUsesOtherNumbers() {
    assertThat(commit(founded("rebuilt"))).isNotEqualTo(commit(founded("first")));
  }

  @Test
  void restoresOfOneBackupUseOtherNumbers() {
    var numbers = new HashSet<Long>();
    for (int cluster = 0; cluster < 1_000; cluster++) {
      numbers.add(restore(founded("new-" + cluster), 815) >>> 20);
    }
    assertThat(numbers).hasSize(1_000).allMatch(million -> million > 0);
  }

  @Test
  void thousandsOfRestoresInALineStayWithinWhatJavaScriptHolds() {
    long snapshot = 1;
    for (int generation = 0; generation < 2_000; generation++) {
      long restored = restore(founded("new-" + generation), snapshot);
      long least = snapshot < 1L << 52 ? snapshot + 1 : 1;
      assertThat(restored).as("generation %d", generation).isBetween(least, (1L << 53) - 1);
      snapshot = restored + 1;
    }
  }

  @Test
  void aBackupWhoseNumbersHaveRunOutIsRestoredAtALowOne() {
    assertThat(restore(founded("new"), (1L << 53) - 1)).isLessThan(1L << 45);
  }

  @Test
  void aHighRestoreOfAnEarlierReleaseReplaysToTheNumberThatItGave() {
    ManifestMachine machine = founded("new");
    var begin = new Command.BeginRestore(machine.layout().view().version(), "a", 1L << 52, 3, SPEC);
    machine.apply(Versioned.write(new Envelope(0, begin, 2, null)));
    assertThat(machine.progress().snapshot()).isGreaterThan(1L << 52);
  }

  @Test
  void theNumbersOfLostSnapshotsAreSkippedOnceAndCannotBePinned() {
    expectSkipAfter(new Command.Fork("next"));
  }

  @Test
  void snapshotNumbersAreSkippedAfterALossThatIsOnlyRecorded() {
    expectSkipAfter(new Command.RecordLoss(5));
  }

  @Test
  void anEmptyClusterIsAtZeroAndItsFirstChangeTellsWhichNumbersItNeverHad() {
    ManifestMachine machine = founded("first");
    assertThat(apply(machine, new Command.Read()).progress().snapshot()).isZero();
    long first = commit(machine);

    Outcome read = apply(machine, new Command.Read());
    assertThat(read.progress().horizon()).isZero();
    assertThat(read.unusedThrough()).isEqualTo(first - 1 - Skip.RUN_UP).isGreaterThan(1 << 30);
  }

  @Test
  void aClusterThatGoesBackToEmptyUnseenDoesNotSeemToBeAheadOfItsBackups() {
    ManifestMachine machine = founded("first");
    byte[] installed = machine.save();
    commit(machine);
    long backedUp = commit(machine);
    for (int era = 1; era < 20; era++) {
      machine.restore(installed);
      machine.enter(era);
      assertThat(commit(machine)).isLessThan(backedUp);
    }
  }

  @Test
  void restoresOfOneBackupAtOneOriginUseOtherNumbers() {
    var numbers = new HashSet<Long>();
    for (int cluster = 0; cluster < 1_000; cluster++) {
      numbers.add(restore(founded("cluster " + cluster), 815) >> 16);
    }
    assertThat(numbers).hasSize(1_000);
  }

  @Test
  void aClusterThatHasOnlyRolledOutASpecCanBeRestoredInto() {
    ManifestMachine machine = founded("first");
    long rolledOut = apply(machine, new Command.ActivateSpec(2, SPEC)).number();
    assertThat(restore(machine, 815)).isGreaterThan(rolledOut);
    assertThat(apply(machine, new Command.Read()).unusedThrough()).isZero();
  }

  @Test
  void aSlotOfALostLineIsNeverFoundHoweverFarTheLogGoesOn() {
    ManifestMachine machine = founded("first");
    machine.enter(7);
    var kept = new Slot(commit(machine), 7);
    byte[] old = machine.save();
    var lost = new Slot(commit(machine), 7);
    assertThat(has(machine, lost)).isTrue();

    machine.restore(old);
    machine.enter(9);
    assertThat(has(machine, lost)).isFalse();
    assertThat(commit(machine)).isEqualTo(lost.snapshot());
    assertThat(has(machine, lost)).isFalse();
    apply(machine, new Command.RecordLoss(7));
    apply(machine, new Command.Truncate(0, kept.snapshot()));

    assertThat(has(machine, lost)).isFalse();
    assertThat(has(machine, new Slot(lost.snapshot() + 1, 9))).isFalse();
    assertThat(has(machine, kept)).isTrue();
    assertThat(has(machine, new Slot(lost.snapshot(), 9))).isTrue();
    BlockPage page = machine.page(kept.snapshot());
    assertThat(BlockPage.fromBytes(page.toBytes())).isEqualTo(page);
    assertThat(page.last()).isEqualTo(machine.progress().snapshot());
  }

  @Test
  void aLostSlotIsToldFromAKeptOneAfterTheLogIsTruncatedPastBoth() {
    ManifestMachine machine = founded("first");
    machine.enter(7);
    var kept = new Slot(commit(machine), 7);
    machine.enter(9);
    var lost = new Slot(commit(machine), 7);
    apply(machine, new Command.Truncate(0, commit(machine)));

    assertThat(has(machine, lost)).isNotEqualTo(has(machine, kept));
    assertThat(has(machine, kept)).isTrue();
    assertThat(has(machine, new Slot(lost.snapshot(), 9))).isTrue();
    assertThat(has(machine, new Slot(lost.snapshot(), 8))).as("an era lost whole").isFalse();
    assertThat(has(machine, new Slot(0, 0))).as("an empty replica").isTrue();
  }

  @Test
  void noReplicaFromBeforeARestoreOrAnUpgradeIsTakenForAStray() {
    ManifestMachine upgraded = founded("first");
    upgraded.apply(Versioned.write(new Envelope(0, block(), null, null)));
    upgraded.enter(7);
    commit(upgraded);
    apply(upgraded, new Command.Truncate(0, commit(upgraded)));
    assertThat(has(upgraded, new Slot(1, 0))).isTrue();
    assertThat(has(upgraded, new Slot(2, 0))).isFalse();

    ManifestMachine restored = founded("second");
    restored.enter(7);
    var rolledOut = new Slot(apply(restored, new Command.ActivateSpec(2, SPEC)).number(), 7);
    restored.enter(9);
    long landing = restore(restored, 815);
    var origin = new Slot(restored.progress().truncated(), 0);
    apply(restored, new Command.Truncate(0, landing));
    assertThat(has(restored, rolledOut)).isTrue();
    assertThat(has(restored, origin)).isTrue();
  }

  private static boolean has(ManifestMachine machine, Slot slot) {
    return apply(machine, new Command.FindSlot(slot)).number() == 1;
  }

  private void expectSkipAfter(Command loss) {
    ManifestMachine machine = founded("first");
    long kept = commit(machine);
    apply(machine, loss);
    long next = commit(machine);

    assertThat(next).isGreaterThan(kept + Skip.SHORTEST);
    assertThat(apply(machine, loss).progress().snapshot()).isEqualTo(next);
    assertThat(machine.progress().horizon()).isEqualTo(next - 1);
  }

  @Test
  void noNumberIsUsedAgainHoweverManySnapshotsWereLost() {
    ManifestMachine machine = founded("first");
    long lastLost = commit(machine) + 200_000;

    apply(machine, new Command.Fork("next"));

    assertThat(commit(machine)).isGreaterThan(lastLost);
  }

  @Test
  void theCommandsOfEarlierReleasesReplayToTheNumbersThatTheyGave() {
    ManifestMachine machine = founded("first");
    machine.enter(7);
    for (Command command : List.of(block(), new Command.Fork("next"), block())) {
      machine.apply(Versioned.write(new Envelope(0, command, null, null)));
    }
    assertThat(machine.progress().snapshot()).isEqualTo(2);
    assertThat(has(machine, new Slot(2, 0))).isTrue();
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
    var block = new Block(new BlockId(0, ++nonce), 1, 100, List.of("n0", "n1", "n2"));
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
