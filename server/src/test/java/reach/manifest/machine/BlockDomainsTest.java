package reach.manifest.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.Command;
import reach.manifest.Configs;
import reach.manifest.Envelope;
import reach.manifest.Outcome;
import reach.runtime.Versioned;
import reach.sketch.SketchSpec;

/// Nine log nodes take turns in the failure domains.
class BlockDomainsTest {
  @ParameterizedTest
  @CsvSource({
    "9, 3, n0 n3 n6, false",
    "9, 3, n0 n3 n7, true",
    "9, 2, n0 n2 n4, true",
    "9, 1, n0 n1 n2, true",
    // Logs that release 0.8.0 wrote must replay to the same state.
    "8, 3, n0 n3 n6, true"
  })
  void aBlockNeedsTwoOfThreeDomainsFromTheThirdLevel(
      int level, int domains, String holders, boolean committed) {
    var machine = new ManifestMachine(Configs.of(9, domains, 1));
    apply(machine, new Command.Found("history", SketchSpec.DEFAULT, level));
    var block = new Block(new BlockId(0, 1), 1, 100, List.of(holders.split(" ", -1)));

    Outcome outcome = apply(machine, new Command.Commit(block, List.of()));

    assertThat(outcome.refused()).as("its writer tries again").isNull();
    assertThat(outcome.number() != BlockLog.REJECTED).isEqualTo(committed);
    assertThat(machine.progress().snapshot() > 0).isEqualTo(committed);
  }

  private static Outcome apply(ManifestMachine machine, Command command) {
    return Versioned.read(machine.apply(Versioned.write(new Envelope(0, command))), Outcome.class);
  }
}
