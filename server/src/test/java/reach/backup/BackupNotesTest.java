package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import reach.archive.ListName;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Versioned;
import reach.wire.FormatLevel;

class BackupNotesTest {
  private static final ListName LOST = new ListName(1, 5, "a", 1, "1".repeat(16));
  private static final ListName ELSEWHERE = new ListName(1, 5, "a", 1, "f".repeat(15) + "0");

  private final ManifestMachine machine = new ManifestMachine(Configs.of(4, 4, 2));
  private final BackupNotes notes = new BackupNotes(this::apply);

  private long apply(Command command) {
    byte[] outcome = machine.apply(Versioned.write(new Envelope(0, command)));
    return Versioned.read(outcome, Outcome.class).number();
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.FIRST, FormatLevel.SECOND})
  void anotherBackupWithTheSameNumberDoesNotHideARollBack(int level) {
    FormatLevel.learn(level);
    byte[] image = machine.save();
    notes.note(5, LOST.digest());
    assertThat(notes.remembers(LOST)).isTrue();

    machine.restore(image);
    notes.note(5, ELSEWHERE.digest());
    assertThat(notes.remembers(LOST)).isFalse();
    assertThat(notes.remembers(ELSEWHERE)).isTrue();
  }

  @Test
  void duringAnUpgradeEachReleaseKnowsTheOthersBackups() {
    apply(new Command.NoteBackup(5));
    notes.note(5, ELSEWHERE.digest());
    notes.note(6, ELSEWHERE.digest());
    assertThat(notes.remembers(LOST)).isTrue();
    assertThat(apply(new Command.FindBackup(6))).isOne();
  }

  @Test
  void aFullCatalogForgetsItsOldestBackupAndNotTheNewest() {
    apply(new Command.Found("a"));
    FormatLevel.learn(FormatLevel.SECOND);
    for (long snapshot = 10; snapshot < 100_010; snapshot++) {
      apply(new Command.NoteBackup(snapshot));
    }
    notes.note(5, LOST.digest());
    machine.restore(machine.save());
    notes.note(5, ELSEWHERE.digest());
    assertThat(notes.remembers(LOST)).isTrue();
    assertThat(apply(new Command.FindBackup(10))).isZero();
  }

  @Test
  @ExpectedToFail("Release 0.7.0 notes only the number, which the catalog has already")
  void theOlderReleasesBackupOfASnapshotThatThisOneSavedFirstIsNoRollBack() {
    notes.note(5, ELSEWHERE.digest());
    apply(new Command.NoteBackup(5));
    assertThat(notes.remembers(LOST)).isTrue();
  }
}
