package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.api.PlanRequest;
import reach.study.Lab;

/// A family of bands in a crowd that is resold so often that a list holds little but copies. Few
/// catalogs lead a plan there, so this one repeats the draws of the search that found it.
class ResoldCrowdTest {
  /// About an eighth of the usual ones, like the catalog.
  private static final Budgets BUDGETS =
      new Budgets(2_500, 17, 64, 75_000, 2_000_000, 1_800_000, 400_000, 4_000, 25_000);

  private static final int EARLIER_DRAWS = 23;
  private static final int SIZE = 297;
  private static final int BANDS = 18;
  private static final int ORIGINALS = 180;
  private static final int SELLERS = 52;

  /// The smallest original is this share short of the largest.
  private static final double FALL = 0.31613299296043096;

  private final SplittableRandom random = new SplittableRandom(5_034).split();
  private final SetSystem data = new SetSystem();

  @Test
  void dualBoundDoesNotTakeCopiesForACrowd(@TempDir Path dir) throws IOException {
    skip(EARLIER_DRAWS);
    int[] bought = data.fresh(4 * SIZE);
    int[] homes = data.fresh(9_402);
    data.add("bought", bought);
    addBands(drawn(homes, BANDS * (SIZE + 1)), homes.length);
    addCrowd(homes, bought);

    try (Lab lab = new Lab(data.source(), dir)) {
      for (int k : new int[] {12, BANDS}) {
        PlanRequest request = Ask.plan(k).from("m/").noneOf("bought").request();
        assertThat(lab.score(request, lab.plan(request, Ask.seeded(1), BUDGETS)).quality())
            .as("quality of %d picks", k)
            .isGreaterThanOrEqualTo(0.95);
      }
    }
  }

  /// Each is just large enough to be greedy's next pick.
  private void addBands(int[] members, int households) {
    for (int band = 0, at = 0; band < BANDS; band++) {
      double lost = (double) SIZE * at / households;
      int length = (int) (SIZE + 1 - Math.max(0, lost - 4 * Math.sqrt(lost)));
      data.add("m/band/" + band, Arrays.copyOfRange(members, at, at + length));
      at += length;
    }
  }

  private void addCrowd(int[] homes, int[] bought) {
    for (int original = 0; original < ORIGINALS; original++) {
      int[] inside = drawn(homes, (int) (SIZE * (1 - FALL * original / ORIGINALS)));
      int[] outside = drawn(bought, (int) (0.02 * SIZE * random.nextDouble()));
      data.add("m/resold/" + original + "/0", inside, outside);
      for (int seller = 1; seller < SELLERS; seller++) {
        skip(1);
        data.add("m/resold/" + original + "/" + seller, drawn(inside, inside.length), outside);
      }
    }
  }

  private void skip(int draws) {
    for (int i = 0; i < draws; i++) {
      long _ = random.nextLong();
    }
  }

  /// Shuffles them to the front.
  private int[] drawn(int[] households, int count) {
    for (int i = 0; i < count; i++) {
      int other = random.nextInt(i, households.length);
      int household = households[other];
      households[other] = households[i];
      households[i] = household;
    }
    return Arrays.copyOf(households, count);
  }
}
