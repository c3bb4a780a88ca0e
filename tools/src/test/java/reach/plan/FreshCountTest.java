package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.change.PairBatch;
import reach.generate.PairSource;
import reach.plan.loop.PlanQuery;
import reach.question.Question;
import reach.question.Reply;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.study.OneProcess;
import reach.study.SourceNames;

/// Picks have more than their share of the households that chose them, so no count may scale those
/// up. The bias reaches an answer only where no race can start, which takes 200M pairs. So this
/// looks at what is counted.
class FreshCountTest {
  @TempDir Path dir;

  /// The crowd is read on a thinner sample than the draft's, and the challenger keeps many picks.
  @Test
  void challengerIsCountedBeyondTheSampleThatChoseTheDraft() throws IOException {
    SetSystem data = new SetSystem();
    PlanRequest request =
        HardCatalog.addOwnersAndRenters(data, 20, 50, 10_000).getFirst().request();
    PairSource source = data.source();
    List<List<Arc>> counted = new ArrayList<>();
    try (OneProcess product = new OneProcess(dir, new Sharding(3, 3))) {
      product.add(List.of(batchOf(source)));
      var query = new PlanQuery(request, new SourceNames(source));
      product.answer(new Watched(query, counted), SketchSpec.DEFAULT);
    }
    List<Long> starts = counted.stream().flatMap(arcs -> startOf(arcs).stream()).toList();
    assertThat(starts).as("where the second samples start").hasSizeGreaterThan(1).isSorted();
  }

  /// Where the stretch begins that one round's counts scale up, in millionths of the circle. Its
  /// teeth are spread evenly from there to the circle's end.
  private static Optional<Long> startOf(List<Arc> arcs) {
    Arc circle = Arc.whole(SketchSpec.DEFAULT.seed());
    double[] teeth =
        arcs.stream()
            .mapToDouble(arc -> (double) circle.hashOf(arc.start()) / Arc.CIRCLE)
            .filter(at -> at > 0)
            .distinct()
            .sorted()
            .toArray();
    if (teeth.length == 0) {
      return Optional.empty();
    }
    double start = teeth.length == 1 ? teeth[0] : 1 - (teeth[1] - teeth[0]) * teeth.length;
    return Optional.of(Math.round(1e6 * start));
  }

  private static PairBatch batchOf(PairSource source) {
    PairBatch batch = new PairBatch();
    IntArrayList row = new IntArrayList();
    for (int number = 0; number < source.households(); number++) {
      Household household = Household.of("h" + number);
      source.segmentsOf(number, row);
      row.forEach(segment -> batch.add(household, segment));
    }
    return batch;
  }

  private record Watched(PlanQuery query, List<List<Arc>> counted) implements Query<PlanAnswer> {
    @Override
    public RoaringBitmap segments() {
      return query.segments();
    }

    @Override
    public Job<PlanAnswer> survey(SizeTable sizes) {
      Job<PlanAnswer> job = query.survey(sizes);
      return usual -> {
        Shards shards = new Noting(usual.shards(), counted);
        return job.run(
            new Setting(usual.snapshot(), usual.specNumber(), usual.spec(), shards, usual.limit()));
      };
    }
  }

  private record Noting(Shards shards, List<List<Arc>> counted) implements Shards.Filter {
    @Override
    public List<Reply> ask(List<Question> questions) {
      counted.add(new ArrayList<>());
      for (Question question : questions) {
        if (question instanceof Question.Count count) {
          counted.getLast().add(count.arc());
        }
      }
      return shards.ask(questions);
    }
  }
}
