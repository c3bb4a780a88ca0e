package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.study.Lab;

/// Most picks add three households, so a rival that adds four is a third better. A sample of the
/// target's rows seldom shows all four, and thousands tie with it there.
class TinyGainsTest {
  @Test
  void rivalsThatLeadByOneHouseholdAreFound(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] target = data.fresh(36_000);
    int[] others = data.fresh(40_000);
    data.add("target", target);
    for (int i = 0; i < 37; i++) {
      data.add("unoffered/" + i, target, others);
    }
    for (int i = 0; i < 210_000; i++) {
      int inside = i % 900 == 0 ? 4 : i % 130 == 1 ? 3 : i % 14 == 2 ? 2 : 1;
      data.add(
          "s/" + (1_000_000 + i),
          random.ints(0, target.length).distinct().limit(inside).map(at -> target[at]).toArray(),
          random
              .ints(0, others.length)
              .distinct()
              .limit(6 - inside)
              .map(at -> others[at])
              .toArray());
    }
    try (Lab lab = new Lab(data.source(), dir)) {
      for (int seed = 0; seed < 4; seed++) {
        Lab.Score score =
            lab.score(Ask.plan(300).from("s/").allOf("target").request(), Ask.seeded(seed));
        assertThat(score.quality()).as("seed %d", seed).isGreaterThanOrEqualTo(0.97);
      }
    }
  }
}
