package reach.solver;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.plan.Ask.plan;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import reach.plan.Ask;

class RunTimesTest {
  private final RunTimes times = new RunTimes();

  @Test
  void aPlanLikeDearOnesPassesCheapPlansThatCameShortlyBefore() {
    arriving(plan(1_000).from("a/"), 0).ran().accept(Duration.ofMillis(400));
    arriving(plan(10).from("a/"), 0).ran().accept(Duration.ofMillis(20));

    long dear = arriving(plan(900).from("b/"), 300).nanos();
    assertThat(dear).isLessThan(arriving(plan(12).from("b/"), 0).nanos());
  }

  @Test
  void noPlanIsPassedByThoseThatCameMuchLater() {
    arriving(plan(1_000), 0).ran().accept(Duration.ofMinutes(1));
    arriving(plan(10), 0).ran().accept(Duration.ofMillis(1));

    long later = arriving(plan(1_000), 2 * RunTimes.LONGEST.toMillis()).nanos();
    assertThat(later).isGreaterThan(arriving(plan(10), 0).nanos());
  }

  @Test
  void aNewShapeIsTakenForAUsualOne() {
    arriving(plan(300), 0).ran().accept(Duration.ofMillis(100));

    assertThat(arriving(plan(5).including("a"), 0).nanos())
        .isEqualTo(arriving(plan(300), 0).nanos());
  }

  private Arrival arriving(Ask ask, long millis) {
    return new Arrival("token", Duration.ofMillis(millis).toNanos())
        .expecting(times.of(ask.request()));
  }
}
