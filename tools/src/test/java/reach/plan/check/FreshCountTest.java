package reach.plan.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.generate.PairSource;
import reach.plan.Ask;
import reach.plan.Budgets;
import reach.plan.Context;
import reach.plan.Counts;
import reach.plan.Outcome;
import reach.plan.ReachCounter;
import reach.plan.SetSystem;
import reach.plan.Shards;
import reach.plan.pick.Draft;
import reach.plan.pick.Sampler;
import reach.plan.screen.Doubt;
import reach.question.Question;
import reach.question.Reply;
import reach.sketch.Arc;
import reach.sketch.SketchSpec;
import reach.study.OneProcess;
import reach.study.SourceNames;

/// Picks have more than their share of the households that chose them, so no count may scale those
/// up. The bias reaches an answer only where no race can start, which takes 200M pairs. So this
/// runs a [Guard] by itself, and looks at what is counted.
class FreshCountTest {
  private static final int REGIONS = 10;
  private static final int HALF = 25_000;
  private static final int MODELS = 6;

  private final List<Arc> counted = new ArrayList<>();

  @TempDir Path dir;

  @Test
  void challengerIsCountedBeyondTheSampleThatChoseTheDraft() throws IOException {
    PairSource source = halvesAmongModels();
    try (OneProcess product = RaceTest.load(source, dir)) {
      var query =
          new RaceTest.Raced<>(
              Ask.plan(2 * REGIONS).from("s/").request(),
              new SourceNames(source),
              Budgets.of(SketchSpec.DEFAULT),
              this::challengeOnAThinnerSample,
              shards -> new Noting(shards, counted));
      Arc chosenOn = product.answer(query, SketchSpec.DEFAULT).outcome();

      assertThat(counted)
          .as("the arcs whose counts are scaled up")
          .filteredOn(arc -> arc.start() != chosenOn.start())
          .isNotEmpty()
          .allSatisfy(
              arc ->
                  assertThat(chosenOn.hashOf(arc.start()))
                      .isBetween(chosenOn.length(), Arc.CIRCLE - arc.length()));
      assertThat(counted).as("the choosers count once each").contains(chosenOn);
    }
  }

  /// Picks among the models on a wide sample, and has those picks challenged on a thin one that
  /// also lists the halves. Returns the wide one, and leaves only the guard's counts noted.
  private Arc challengeOnAThinnerSample(Context context, ReachCounter counter) {
    int[] all = context.problem.pool().all().toArray();
    int[] models = Arrays.copyOf(all, REGIONS * MODELS);
    Sampler sampler = Sampler.of(context);
    long budget = context.budgets.heldPairs();
    Draft wide = sampler.columns(models, 0.25, budget).greedy();
    Draft thin = sampler.columns(all, 0.03, budget).followSegments(wide.ownPicks());
    Counts counts = wide.count(counter, wide.sample().arc(), wide.reach()).get();
    counted.clear();

    var guard = new Guard(context, counter, new Likes(context), thin, new Doubt(0, 0, 0, 0));
    Outcome best = guard.best(wide.outcome(wide.picks(), counts));

    assertThat(best.beaten()).isTrue();
    assertThat(best.picks()).isNotEqualTo(wide.picks());
    assertThat(best.counts().deviation()).as("the challenger's reach is estimated").isPositive();
    return wide.sample().arc();
  }

  /// Two models reach three quarters of their region, and its two halves all of it.
  private static PairSource halvesAmongModels() {
    var data = new SetSystem();
    var random = new Random(15);
    var regions = new ArrayList<int[]>();
    for (int region = 0; region < REGIONS; region++) {
      regions.add(data.fresh(2 * HALF));
      for (int model = 0; model < MODELS; model++) {
        data.add(
            "s/model/" + region + "/" + model, SetSystem.some(regions.getLast(), HALF, random));
      }
    }
    for (int region = 0; region < REGIONS; region++) {
      data.add("s/owners/" + region, Arrays.copyOf(regions.get(region), HALF));
      data.add("s/renters/" + region, Arrays.copyOfRange(regions.get(region), HALF, 2 * HALF));
    }
    return data.source();
  }

  private record Noting(Shards shards, List<Arc> counted) implements Shards.Filter {
    @Override
    public List<Reply> ask(List<Question> questions) {
      for (Question question : questions) {
        if (question instanceof Question.Count count) {
          counted.add(count.arc());
        }
      }
      return shards.ask(questions);
    }
  }
}
