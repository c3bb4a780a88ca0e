package reach.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import reach.api.PlanRequest;
import reach.bench.exact.ExactGreedy;
import reach.bench.exact.PairIndex;
import reach.bench.workload.QueryClass;
import reach.bench.workload.Workload;
import reach.generate.Generator;
import reach.generate.market.Shape;

class PeersTest {
  private final Generator data = Generator.of(Shape.WIDE, 5, 500_000);
  private final PairIndex index = new PairIndex(data);
  private final ExactGreedy exact = new ExactGreedy(index);
  private final Workload workload = new Workload(data, 50);

  @Test
  void rowsAndUnsampledSketchesBothGiveExactGreedysPlan() {
    RowGreedy byRows = new RowGreedy(index, exact);
    ThetaGreedy theta = new ThetaGreedy(index, 13);
    for (QueryClass kind : QueryClass.values()) {
      PlanRequest request = workload.question(kind, 0).request();
      ExactGreedy.Plan expected = exact.plan(request);
      assertThat(byRows.plan(request)).as(kind.label()).isEqualTo(expected);
      ExactGreedy.Plan sketched = theta.plan(request);
      assertThat(sketched.reach()).as(kind.label()).isEqualTo(expected.reach());
      assertThat(sketched.picks().toIntArray()).startsWith(expected.picks().toIntArray());
    }
  }

  @Test
  void sampledSketchesEstimateTheirReach() {
    PlanRequest request = workload.question(QueryClass.ALL, 0).request();
    ExactGreedy.Plan sketched = new ThetaGreedy(index, 9).plan(request);
    double truth = (double) exact.reach(sketched.picks().toIntArray(), request.target());
    assertThat(sketched.reach() / truth).isBetween(0.9, 1.15);
  }
}
