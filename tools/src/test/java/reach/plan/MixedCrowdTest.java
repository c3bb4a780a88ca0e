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
import reach.study.Lab;

/// A family among 90,000 like segments, beside segments of very different sizes.
class MixedCrowdTest {
  private static final int BANDS = 400;

  @AutoClose private static Lab lab;

  @BeforeAll
  static void load(@TempDir Path dir) throws IOException {
    var random = new SplittableRandom(1);
    var data = new SetSystem();
    int[] homes = data.fresh(60_000);
    for (int i = 0; i < 90_000; i++) {
      data.add("like/" + i, some(homes, random.nextInt(122, 139), random));
    }
    for (int band = 0, start = 0; band < BANDS; band++) {
      int size = Math.min(151, (int) (155 - 0.225 * band));
      data.add("band/" + band, Arrays.copyOfRange(homes, start, start + size));
      start += size;
    }
    for (int i = 0; i < 135_000; i++) {
      data.add("tiny/" + i, some(homes, 2, random));
    }
    int[] shared = data.fresh(50);
    data.add("large", shared, data.fresh(100_000)).add("town", shared, homes);
    for (int i = 0; i < BANDS; i++) {
      data.add("abroad/" + i, data.fresh(1_000));
    }
    lab = new Lab(data.source(), dir);
  }

  @Test
  void tinySegmentsDoNotCancelTheTrial() {
    expectThePromise(Ask.plan(BANDS).from("like/", "band/", "tiny/"));
  }

  @Test
  void norDoesALargeIncludedSegment() {
    expectThePromise(Ask.plan(BANDS + 1).from("like/", "band/").including("large").allOf("town"));
  }

  @Test
  void notEvenIfTheLargestCandidatesLieOutsideTheTarget() {
    expectThePromise(
        Ask.plan(BANDS + 1).from("like/", "band/", "abroad/").including("large").allOf("town"));
  }

  private static void expectThePromise(Ask ask) {
    assertThat(lab.score(ask.request(), Ask.seeded(0)).quality()).isGreaterThanOrEqualTo(0.95);
  }
}
