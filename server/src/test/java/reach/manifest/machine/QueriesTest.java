package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.IdempotencyKey;
import reach.manifest.Outcome;
import reach.runtime.Versioned;

class QueriesTest {
  @Test
  void questionsNeedNoEntryInTheLogAndReplayWithoutEffect() {
    var machine = new ManifestMachine(Configs.of(5, 4, 3));
    byte[] before = machine.save();
    for (Command question :
        List.of(
            new Command.Judge(new ChangeRequest(new IdempotencyKey(1, 2, 3), null)),
            new Command.ReadPurged(),
            new Command.ReadLastErasure(),
            new Command.ReadFeed("feed", List.of("")),
            new Command.FindBackup(1),
            new Command.ReadBackupPlaces(),
            new Command.FindBackupFolder(List.of("folder")))) {
      byte[] sent = Versioned.write(new Envelope(0, question));
      assertThat(machine.isRead(sent)).as("%s", question).isTrue();
      assertThat(Versioned.read(machine.apply(sent), Outcome.class).refused()).isNull();
    }
    assertThat(machine.save()).isEqualTo(before);
  }
}
