package reach.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reach.archive.ListName;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.manifest.machine.ManifestMachine;
import reach.runtime.Versioned;

class BackupNotesTest {
  private static final ListName LOST = new ListName(1, 5, "a", 1, "1".repeat(16));
  private static final ListName ELSEWHERE = new ListName(1, 5, "a", 1, "f".repeat(15) + "0");

  private final ManifestMachine machine = new ManifestMachine(Configs.of(4, 4, 2));
  private final BackupNotes notes = new BackupNotes(this::apply);

  private long apply(Command command) {
    byte[] outcome = machine.apply(Versioned.write(new Envelope(0, command)));
    return Versioned.read(outcome, Outcome.class).number();
  }

  @Test
  void anotherBackupWithTheSameNumberDoesNotHideARollBack() {
    byte[] image = machine.save();
    notes.note(LOST.digest());
    assertThat(notes.remembers(LOST)).isTrue();

    machine.restore(image);
    notes.note(ELSEWHERE.digest());
    assertThat(notes.remembers(LOST)).isFalse();
    assertThat(notes.remembers(ELSEWHERE)).isTrue();
  }

  @Test
  void aNumberThatAnEarlierReleaseNotedStandsForItsBackupUnlessItIsMarked() {
    apply(new Command.NoteBackup(5));
    assertThat(notes.remembers(LOST)).isTrue();
    apply(new Command.NoteBackup(~5));
    assertThat(notes.remembers(LOST)).isFalse();
  }

  @Test
  void aFullCatalogForgetsItsOldestBackupAndNotTheNewest() {
    apply(new Command.Found("a"));
    for (long snapshot = 10; snapshot < 100_010; snapshot++) {
      apply(new Command.NoteBackup(snapshot));
    }
    notes.note(LOST.digest());
    machine.restore(machine.save());
    notes.note(ELSEWHERE.digest());
    assertThat(notes.remembers(LOST)).isTrue();
    assertThat(apply(new Command.FindBackup(10))).isZero();
  }
}
