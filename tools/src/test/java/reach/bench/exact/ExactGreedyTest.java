package reach.bench.exact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.PlanAnswer.Pick;
import reach.api.PlanRequest;
import reach.bench.PlainModel;
import reach.bench.workload.QueryClass;
import reach.bench.workload.Workload;
import reach.generate.ChangeSink;
import reach.generate.Generator;
import reach.generate.LiveFeed;
import reach.generate.Order;
import reach.generate.Recipe;
import reach.generate.market.Shape;

class ExactGreedyTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void matchesPlainGreedyOnEveryClassAsBatchesArriveOutOfOrder(int k) {
    Recipe recipe = new Recipe(Shape.WIDE, 11, 30_000).withRemovals();
    Generator data = recipe.generator();
    LiveFeed feed = recipe.feed(data, 5_000);
    PairIndex index = new PairIndex(data);
    ExactGreedy exact = new ExactGreedy(index, new LivePairs(index, feed, 300));
    PlainModel model = new PlainModel();
    var sink =
        new ChangeSink() {
          @Override
          public void add(int segment, int household) {
            model.add(data.name(segment), Generator.householdId(household));
          }

          @Override
          public void remove(int segment, int household) {
            model.remove(data.name(segment), Generator.householdId(household));
            assertThat(model.has(data.name(segment))).as("no segment is emptied").isTrue();
          }
        };
    data.chunks(Order.HOUSEHOLD, 1_000_000).write(0, sink);
    Workload workload = new Workload(data, k);
    BitSet arrived = new BitSet();
    for (int batch : List.of(299, 0, 150)) {
      feed.changes(batch, sink);
      arrived.set(batch);
      for (QueryClass kind : QueryClass.values()) {
        PlanRequest request = workload.question(kind, batch).request();
        List<Pick> expected = model.plan(request);
        ExactGreedy.Plan plan = exact.at(arrived).plan(request);
        assertThat(plan.picks().intStream().mapToObj(data::name))
            .as(kind.label())
            .isEqualTo(expected.stream().map(Pick::id).toList());
        assertThat(plan.reach()).isEqualTo(expected.stream().mapToLong(Pick::gain).sum());
      }
    }
  }
}
