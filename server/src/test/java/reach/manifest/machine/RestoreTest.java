package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.ManifestReader;
import reach.manifest.Outcome;
import reach.manifest.Progress;
import reach.manifest.Restore;
import reach.manifest.Skip;
import reach.manifest.Slot;
import reach.manifest.View;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;

/// A restore, as the catalog sees it. Every command meets a machine that has just read a
/// checkpoint.
class RestoreTest {
  private static final long ORIGIN = 1L << 40;
  private static final SketchSpec SPEC = new SketchSpec(7, 500, 3, 2_000, 1);

  private final ManifestMachine machine = new ManifestMachine(Configs.of(4, 4, 2));
  private long nonce;

  private Outcome apply(Command command) {
    machine.restore(machine.save());
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }

  private Outcome commit(ChangeRequest request) {
    var block = new Block(new BlockId(0, ++nonce), 1, 100, List.of("n0", "n1", "n2"));
    return apply(new Command.Commit(block, List.of(request)));
  }

  private Outcome commitPart(long origin) {
    return commit(new ChangeRequest(null, new ChangeRequest.Restored(origin)));
  }

  private Command begin(String backup, long snapshot) {
    return new Command.BeginRestore(view().version(), backup, snapshot, 3, SPEC);
  }

  private View view() {
    return machine.state().layout().view();
  }

  @Test
  void aBackupIsRememberedUntilTheCatalogIsRolledBack() {
    apply(new Command.NoteBackup(5));
    byte[] old = machine.save();
    apply(new Command.NoteBackup(9));
    assertThat(apply(new Command.FindBackup(9)).number()).isOne();
    machine.restore(old);
    assertThat(apply(new Command.FindBackup(9)).number()).isZero();
    assertThat(apply(new Command.FindBackup(5)).number()).isOne();
  }

  @Test
  void aBackupIsRememberedAfterTenYearsOfHourlyOnesToOtherPlaces() {
    long first = 1L << 44;
    for (int hour = 0; hour <= 10 * 365 * 24; hour++) {
      machine.apply(Versioned.write(new Envelope(0, new Command.NoteBackup(first + hour))));
    }
    assertThat(apply(new Command.FindBackup(first)).number()).isOne();
  }

  @Test
  void onlyAnEmptyClusterIsRestoredInto() {
    apply(new Command.ActivateSpec(2, SPEC));
    byte[] afterRollout = machine.save();
    assertThat(apply(begin("a", 815)).refused()).isNull();
    machine.restore(afterRollout);
    commit(ChangeRequest.PLAIN);
    assertThat(apply(begin("a", 815)).detail()).contains("not empty");
  }

  @Test
  void noSnapshotOfTheOldClusterOrOfAPartOfTheBackupCanBePinned() {
    Outcome begun = apply(begin("a", ORIGIN + 815));
    assertThat(begun.specs()).containsExactly(new ManifestReader.ActiveSpec(3, 2 * ORIGIN, SPEC));
    assertThat(Restore.isOrigin(begun.progress().truncated())).isTrue();
    apply(new Command.Tick(0, 1_000, 5));
    assertThat(commitPart(2 * ORIGIN).number()).isEqualTo(2 * ORIGIN + 1);
    apply(new Command.FinishRestore(2 * ORIGIN));
    assertThat(apply(new Command.Tick(1_000, 7_000, 5)).progress().horizon())
        .isEqualTo(2 * ORIGIN + 1);
  }

  @Test
  void aRestoreKeepsNoChangesForPinsUntilItIsWhole() {
    apply(new Command.Found("a"));
    apply(begin("a", 815));
    long origin = view().restore().origin();
    long part = commitPart(origin).number();
    assertThat(apply(new Command.Tick(0, 1_000, 3_600)).progress().horizon()).isEqualTo(part);

    apply(new Command.FinishRestore(origin));
    commit(ChangeRequest.PLAIN);
    assertThat(apply(new Command.Tick(1_000, 9_000, 3_600)).progress().horizon()).isEqualTo(part);
  }

  @Test
  void usersWaitForTheEndAndNoPartOfTheBackupComesAfterIt() {
    assertThat(commitPart(ORIGIN).refused()).isEqualTo(Reason.CONFLICT);
    apply(begin("a", 815));
    assertThat(commit(ChangeRequest.PLAIN).refused()).isEqualTo(Reason.UNAVAILABLE);
    assertThat(commitPart(ORIGIN).refused()).isNull();
    apply(new Command.FinishRestore(ORIGIN));
    assertThat(commitPart(ORIGIN).refused()).isEqualTo(Reason.CONFLICT);
    assertThat(commit(ChangeRequest.PLAIN).number()).isEqualTo(ORIGIN + 2);
  }

  @Test
  void aRepeatKeepsWhatIsLoadedAndSucceedsUntilAUserChangesSomething() {
    apply(begin("a", 815));
    commitPart(ORIGIN);
    apply(new Command.AdvanceRestore(ORIGIN, 4));
    assertThat(apply(begin("a", 815)).progress().snapshot()).isEqualTo(ORIGIN + 1);
    assertThat(view().restore().loadedGroups()).containsExactly(4);
    apply(new Command.FinishRestore(ORIGIN));
    assertThat(apply(begin("a", 815)).refused()).isNull();
    assertThat(apply(begin("b", 815)).refused()).isEqualTo(Reason.CONFLICT);
    commit(ChangeRequest.PLAIN);
    assertThat(apply(begin("a", 815)).refused()).isEqualTo(Reason.CONFLICT);
  }

  @Test
  void aClusterWithANameSkipsPastItsOriginAndEmptyReplicasCanStillFollow() {
    Progress begun = beginInNamedCluster("a");
    assertThat(begun.truncated()).isEqualTo(view().restore().origin());
    assertThat(begun.snapshot()).isGreaterThanOrEqualTo(begun.truncated() + Skip.SHORTEST);
    assertThat(Restore.isOrigin(begun.truncated())).isTrue();

    long part = commitPart(begun.truncated()).number();
    assertThat(part).isEqualTo(begun.snapshot() + 1);
    assertThat(machine.page(begun.truncated()).slots())
        .containsExactly(new Slot(begun.snapshot(), 7), new Slot(part, 7));
    assertThat(Restore.isOrigin(apply(new Command.Truncate(0, part)).progress().truncated()))
        .isFalse();
  }

  @Test
  void aRepeatSkipsNoFurtherAndNoSkippedNumberCanBePinned() {
    long origin = beginInNamedCluster("a").truncated();
    long part = commitPart(origin).number();
    assertThat(apply(begin("a", 815)).progress().snapshot()).isEqualTo(part);
    assertThat(apply(new Command.FinishRestore(origin)).progress().horizon()).isEqualTo(part);
    assertThat(apply(begin("a", 815)).refused()).isNull();
    assertThat(apply(begin("b", 815)).detail()).contains("not empty");
    assertThat(commit(ChangeRequest.PLAIN).number()).isEqualTo(part + 1);
    assertThat(apply(begin("a", 815)).detail()).contains("not empty");
  }

  @Test
  void anotherBackupBeginsPastTheSkipOfAnUnfinishedRestore() {
    long origin = beginInNamedCluster("a").truncated();
    long part = commitPart(origin).number();
    Progress next = apply(begin("b", 700)).progress();
    assertThat(next.truncated()).isGreaterThan(part);
    assertThat(Restore.isOrigin(next.truncated())).isTrue();
    assertThat(commitPart(origin).refused()).isEqualTo(Reason.CONFLICT);
    assertThat(apply(new Command.FindSlot(new Slot(part, 7))).number()).as("no stray").isOne();
    assertThat(commitPart(next.truncated()).number()).isEqualTo(next.snapshot() + 1);
  }

  @Test
  void skipsNeitherHideAChangeNorPassForOne() {
    apply(new Command.Found("first"));
    apply(new Command.ActivateSpec(2, SPEC));
    apply(new Command.RecordLoss(5));
    byte[] unchanged = machine.save();
    assertThat(apply(begin("a", 815)).refused()).isNull();
    machine.restore(unchanged);
    commit(ChangeRequest.PLAIN);
    assertThat(apply(begin("a", 815)).detail()).contains("not empty");
  }

  @Test
  void aLossDuringARestoreSkipsAgainAndTheRestoreEnds() {
    long origin = beginInNamedCluster("a").truncated();
    long part = commitPart(origin).number();
    apply(new Command.RecordLoss(5));
    long later = commitPart(origin).number();
    assertThat(later).isGreaterThan(part + Skip.SHORTEST);
    assertThat(apply(new Command.FinishRestore(origin)).progress().horizon()).isEqualTo(later);
    assertThat(commit(ChangeRequest.PLAIN).number()).isEqualTo(later + 1);
  }

  private Progress beginInNamedCluster(String backup) {
    machine.enter(7);
    apply(new Command.Found("first"));
    return apply(begin(backup, 815)).progress();
  }

  @Test
  void anotherBackupReplacesAnUnfinishedRestoreForGood() {
    Command first = begin("a", 815);
    apply(first);
    commitPart(ORIGIN);
    apply(new Command.AdvanceRestore(ORIGIN, 0));
    assertThat(apply(begin("b", 700)).progress().truncated()).isEqualTo(2 * ORIGIN);
    assertThat(apply(first).refused()).isEqualTo(Reason.STALE);
    assertThat(commitPart(ORIGIN).refused()).isEqualTo(Reason.CONFLICT);
    assertThat(apply(new Command.FinishRestore(ORIGIN)).refused()).isEqualTo(Reason.CONFLICT);
    assertThat(view().restore()).isEqualTo(new Restore("b", 2 * ORIGIN, List.of(), 0));
  }

  @Test
  void aSlowerRunAddsNoPairsOnceAllAreCounted() {
    apply(new Command.Found("first"));
    apply(begin("a", 815));
    assertThat(commitPart(ORIGIN).number()).isPositive();
    apply(new Command.AdvanceRestore(ORIGIN, Restore.COUNTED));

    assertThat(commitPart(ORIGIN).refused()).isEqualTo(Reason.CONFLICT);
    assertThat(commit(Restore.erasing(ORIGIN)).number()).isPositive();
  }

  @Test
  void settingsBarNoRestoreAndAPinPeriodThatWasSetStays() {
    apply(new Command.Found("first"));
    assertThat(commit(new ChangeRequest(null, new ChangeRequest.SetPinPeriod(60))).number())
        .isPositive();
    assertThat(apply(begin("a", 815)).refused()).isNull();
    apply(new Command.FinishRestore(view().restore().origin(), 86_400));
    assertThat(apply(new Command.ReadPinPeriod()).number()).isEqualTo(60);
    assertThat(apply(begin("b", 815)).refused()).isEqualTo(Reason.CONFLICT);
  }

  @Test
  void aChangeAmongSettingsStillBarsARestore() {
    apply(new Command.Found("first"));
    commit(new ChangeRequest(null, new ChangeRequest.SetPinPeriod(60)));
    commit(ChangeRequest.PLAIN);
    commit(new ChangeRequest(null, new ChangeRequest.SetPinPeriod(90)));
    assertThat(apply(begin("a", 815)).refused()).isEqualTo(Reason.CONFLICT);
  }
}
