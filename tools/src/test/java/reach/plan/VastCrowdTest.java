package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.SetSystem.some;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.study.Lab;

/// Disjoint bands among 220,000 like segments. Each is a tenth larger than what greedy would gain
/// at its step without them, so most are smaller than the crowd's segments.
class VastCrowdTest {
  private static final int BANDS = 250;
  private static final PlanRequest REQUEST = Ask.plan(BANDS).request();

  @AutoClose private static Lab lab;

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(60_000);
    for (int i = 0; i < 220_000; i++) {
      data.add("like/" + i, some(homes, random.nextInt(122, 139), random));
    }
    for (int band = 0, start = 0; band < BANDS; band++) {
      int size = Math.min(152, 160 - band / 4);
      data.add("band/" + band, Arrays.copyOfRange(homes, start, start + size));
      start += size;
    }
    lab = new Lab(data.source(), dir);
  }

  @Test
  void familyIsFoundByATrial() {
    assertThat(lab.score(REQUEST, Ask.seeded(0)).quality()).isGreaterThanOrEqualTo(0.95);
  }

  @Test
  void crowdWithNoFamilyIsScannedLessThanTwice() {
    PlanRequest request = Ask.plan(BANDS).from("like/").request();
    assertThat(lab.plan(request, Ask.seeded(0)).sketch().scannedPairs())
        .isLessThan(2 * 220_000 * 130);
  }

  @Test
  void familyIsFoundWhereATrialIsTooDear() {
    assertThat(Untried.score(lab, REQUEST, Ask.seeded(0)).quality()).isGreaterThanOrEqualTo(0.95);
  }
}
