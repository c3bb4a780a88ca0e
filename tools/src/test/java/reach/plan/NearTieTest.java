package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanRequest;
import reach.study.Lab;

/// Three rows cover everyone that is left, and exact greedy takes them. A column that is three
/// households smaller crosses them, and after it two lesser columns beat the rows. The samples are
/// so small a share that no count of them can tell the column from a row.
class NearTieTest {
  private static final int ROW = 90_000;

  @TempDir Path dir;

  /// @param before how many larger segments are picked before the tie
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void planTakesTheBetterSideOfANearTie(int before) throws IOException {
    SetSystem data = new SetSystem();
    int[] bought = data.fresh(ROW);
    data.add("bought", bought);
    for (int i = 0; i < before; i++) {
      int[] first = data.fresh(ROW * (13 + i) / 10);
      for (int copy = 0; copy < 3; copy++) {
        data.add("first/" + i + "/" + copy, first);
      }
    }
    int[] all = data.fresh(3 * ROW);
    for (int row = 0; row < 3; row++) {
      data.add("row/" + row, Arrays.copyOfRange(all, row * ROW, (row + 1) * ROW));
    }
    IntArrays.shuffle(all, new Random(1));
    data.add("lesser", Arrays.copyOfRange(all, 0, 64_500), bought);
    data.add("least", Arrays.copyOfRange(all, 64_500, 106_500), bought);
    data.add("column", Arrays.copyOfRange(all, 106_500, 106_500 + ROW - 3));
    PlanRequest request = Ask.plan(before + 3).noneOf("bought").request();
    try (Lab lab = new Lab(data.source(), dir)) {
      for (long seed = 0; seed < 12; seed++) {
        assertThat(
                lab.score(request, lab.plan(request, Ask.seeded(seed), Ask.SMALL_BUDGETS))
                    .quality())
            .as("quality at seed %d", seed)
            .isGreaterThan(0.98);
      }
    }
  }
}
