package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntFunction;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.api.PlanRequest;
import reach.sketch.Household;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// Under the default settings, no [Trap] costs a plan 3% of its reach or its count 2%.
class TrapTest {
  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void plannerEscapes(Trap trap) throws IOException {
    check(trap, number -> Household.of("hh" + number));
  }

  @ParameterizedTest
  @EnumSource(names = {"SHARED_CORE_SAMPLED", "CAPPED_SUPERSETS"})
  void plannerEscapesWhenAllHouseholdsShareOnePlacement(Trap trap) throws IOException {
    check(trap, number -> new Household(Household.of("hh" + number).position(), 77));
  }

  private void check(Trap trap, IntFunction<Household> fingerprint) throws IOException {
    SetSystem data = new SetSystem();
    PlanRequest request = trap.build(data).request();
    try (Lab lab = new Lab(data.source(), dir, fingerprint)) {
      for (long seed = 0; seed < 3; seed++) {
        Lab.Score score = score(lab, request, Ask.seeded(seed));
        assertThat(score.quality()).as("quality at seed %d", seed).isGreaterThan(0.97);
        if (score.answer().segments().size() < request.k()) {
          assertThat(score.quality()).as("a short plan at seed %d", seed).isGreaterThan(0.995);
        }
        assertThat(score.error()).as("error at seed %d", seed).isBetween(-0.02, 0.02);
      }
    }
  }

  private Lab.Score score(Lab lab, PlanRequest request, SketchSpec spec) {
    return lab.score(request, lab.plan(request, spec, under(Budgets.of(spec))));
  }

  /// As [Untried]. [TrapByDefaultTest] has the same cases with trials.
  Budgets under(Budgets budgets) {
    return budgets.withoutTrials();
  }
}
