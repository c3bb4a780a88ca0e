package reach.density;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.bench.workload.Mix;
import reach.bench.workload.Workload;
import reach.change.PairBatch;
import reach.generate.Generator;
import reach.generate.Recipe;
import reach.generate.market.Shape;
import reach.plan.SizeTable;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Marked;
import reach.sketch.Sharding;
import reach.solver.Gather;
import reach.store.Store;
import reach.store.engine.LsmStore;
import reach.study.SourceNames;
import reach.tools.Tools;

class DensityTest {
  @TempDir Path folder;
  private final StringWriter output = new StringWriter();

  @Test
  void copiesAnswerAsThatManyShardsOfDifferentHouseholds() throws IOException {
    PairBatch batch = new PairBatch();
    for (int household = 0; household < 10_000; household++) {
      batch.add(Household.of("hh" + household), 7);
    }
    try (Store store = LsmStore.open(folder, "test/0")) {
      store.apply(List.of(batch.slices(new Sharding(1, 1))));
      Sharding sharding = new Sharding(12, 4);
      Copies copies = new Copies(store, sharding, Runnable::run);
      Segments segment = new Segments.Ranked(new int[] {7});
      Arc sample = Arc.whole(0).atRate(0.05);

      List<Reply> replies =
          new Gather(sharding, copies, 1, Deadline.after(Duration.ofMinutes(1)))
              .ask(
                  List.of(
                      new Question.Count(Audience.EVERYONE, segment, Arc.whole(0)),
                      new Question.ColumnsOf(Audience.EVERYONE, new int[] {7}, sample, 9_999)));

      long[] counted = new long[1];
      replies.forEach(reply -> reply.tallies().getFirst().forEach((_, n) -> counted[0] += n));
      assertThat(counted[0]).isEqualTo(120_000);
      List<Marked> parts = replies.stream().map(r -> (Marked) r.sketches().getFirst()).toList();
      assertThat(Marked.mergeColumns(parts)[0].length).isBetween(5_700, 6_300);
      assertThat(copies.work()).hasSize(8);
    }
  }

  @Test
  void measuresOnlyAStoreThatIsFull() throws IOException {
    assertThat(run("plans")).isEqualTo(1);
    assertThat(output.toString()).contains("run the step `load` first");

    int exitCode = run("load", "plans", "live", "replica");
    assertThat(exitCode).as(output::toString).isZero();
    assertThat(output.toString())
        .contains("ns a pair", "all sizes", "most MB held", "columns", "in all: ", "blocks read")
        .containsPattern("[0-9] plans a second");
    assertThat(run("plans")).as(output::toString).isZero();
    try (Store store = LsmStore.open(folder.resolve("deep-1000000-1"), "density/0")) {
      assertThat(store.hasDays()).isTrue();
    }
  }

  @Test
  void aRefusalEndsTheStudyUnlessTheStoreHasChangedUnderIt() throws IOException {
    Generator data = new Recipe(Shape.DEEP, 1, 1_000_000).generator();
    var workload = new Workload(data, Mix.STANDARD);
    try (Store store = LsmStore.open(folder, "test/0")) {
      var costs =
          new PlanCosts(store, new Sharding(3, 1), new SourceNames(data), new SizeTable(), 0);
      assertThatThrownBy(() -> costs.ofMix(workload, 0, n -> n < 20)).isInstanceOf(Refusal.class);

      store.apply(List.of(new byte[0]));

      assertThat(costs.ofMix(workload, 0, n -> n < 20)).hasSize(20 - costs.refused());
      assertThat(costs.refused()).isPositive();
    }
  }

  private int run(String... steps) {
    String options = "density --pairs 1M --groups 2 --plans 1 --live-seconds 1 --expiring 50 ";
    List<String> words = List.of((options + String.join(" ", steps) + " --dir").split(" ", -1));
    String[] args = words.toArray(new String[words.size() + 1]);
    args[words.size()] = folder.toString();
    PrintWriter writer = new PrintWriter(output, true);
    return Tools.commandLine().setOut(writer).setErr(writer).execute(args);
  }
}
