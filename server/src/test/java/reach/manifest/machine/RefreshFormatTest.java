package reach.manifest.machine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import reach.base.Json;
import reach.base.Refusal;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.runtime.Versioned;

/// The stored form of a load's prefix, a commit's figure and the pin period.
class RefreshFormatTest {
  private static final Path GOLDEN = Path.of("src/test/resources/reach/manifest/refresh-v4.jsonl");

  private static ManifestMachine replayed() throws IOException {
    var machine = new ManifestMachine(Configs.of(4, 4, 2));
    for (String line : Files.readAllLines(GOLDEN)) {
      Envelope command = Json.read(line.getBytes(UTF_8), Envelope.class);
      assertThat(Json.write(command)).asString(UTF_8).isEqualTo(line);
      assertThat(Versioned.read(machine.apply(Versioned.write(command)), Outcome.class).number())
          .isPositive();
    }
    return machine;
  }

  @Test
  void prefixesAndThePinPeriodKeepTheirFormatInTheLogAndTheCheckpoint() throws IOException {
    ManifestMachine machine = replayed();
    byte[] checkpoint = machine.save();

    assertThat(checkpoint)
        .asString(UTF_8)
        .contains("\"load_prefixes\":{\"1\":\"acme/\"}", "\"pin_seconds\":86400");
    machine.restore(checkpoint);
    assertThat(machine.save()).isEqualTo(checkpoint);
  }

  @Test
  void aCheckpointWithAPrefixIsRefusedIfAnyByteIsDamaged() throws IOException {
    ManifestMachine machine = replayed();
    byte[] whole = machine.save();
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 0x10;
      assertThatThrownBy(() -> machine.restore(damaged))
          .as("byte %d", at)
          .isInstanceOf(Refusal.class);
    }
  }
}
