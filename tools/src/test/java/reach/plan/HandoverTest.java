package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.study.Lab;

/// Crowds whose largest segments are copies of one, so that the first draft is poor.
class HandoverTest {
  @TempDir Path dir;

  /// Every sample of the whole pool is cut at the same place, and overstates its picks.
  @Test
  void aPlanThatSketchesCannotSettleIsFollowed() throws IOException {
    try (Lab lab = crowd(20_000, 12_000, 100, 3_000)) {
      for (int k : new int[] {350, 650}) {
        Lab.Score score = score(lab, k, 300_000);

        assertThat(score.quality()).as("quality of %d", k).isGreaterThanOrEqualTo(0.97);
        assertThat(score.answer().proved()).isTrue();
        assertThat(score.answer().segments()).hasSize(k);
      }
    }
  }

  /// With screens first, it takes over 30 rounds and reads the pool's 1.4M pairs several times.
  @Test
  void aCrowdThatWillBeFollowedIsNotScreened() throws IOException {
    try (Lab lab = crowd(12_000, 40_000, 30, 6_000)) {
      Lab.Score score = score(lab, 400, 600_000);

      assertThat(score.quality()).isGreaterThanOrEqualTo(0.97);
      assertThat(score.answer().proved()).isTrue();
      assertThat(score.answer().sketch().rounds()).isLessThanOrEqualTo(16);
      assertThat(score.answer().sketch().scannedPairs()).isLessThan(2_000_000);
    }
  }

  private Lab crowd(int households, int segments, int size, int copies) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(households);
    for (int i = 0; i < segments; i++) {
      data.add("s/" + i, some(homes, size - 2 + random.nextInt(6), random));
    }
    int[] resold = some(homes, size + 6, random);
    for (int i = 0; i < copies; i++) {
      data.add("s/copy/" + i, resold, some(homes, 1, random));
    }
    return new Lab(data.source(), dir);
  }

  private static Lab.Score score(Lab lab, int k, int heldPairs) {
    var budgets =
        new Budgets(20_000, 133, 1_024, 60_000, heldPairs, 1_800_000, 300_000, 30_000, 200_000);
    PlanRequest request = Ask.plan(k).request();
    return lab.score(request, lab.plan(request, Ask.seeded(0), budgets));
  }
}
