package reach.study;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.api.PlanAnswer;
import reach.bench.report.Spread;
import reach.bench.workload.Mix;
import reach.bench.workload.Workload;
import reach.change.PairBatch;
import reach.generate.Chunks;
import reach.generate.Generator;
import reach.generate.Order;
import reach.generate.Recipe;
import reach.generate.market.PairSink;
import reach.generate.market.Shape;
import reach.plan.Names;
import reach.plan.loop.PlanQuery;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;
import reach.store.engine.LsmStore;

/// Counts what the benchmark's questions cost on every shape, and fails if that has risen.
///
/// It reads only the effort that each answer reports, so it holds for any planner. It prints the
/// table that it measured, which can replace `work-budgets.txt`. See journal/test-of-work.md.
class WorkTest {
  private static final long DATA_SEED = 1;
  private static final int BATCH_ROWS = 1_000_000;
  private static final int BATCHES_AT_ONCE = 4;
  private static final Sharding SHARDING = new Sharding(600, 6);

  /// The default, but with half the sample, so that half the data is enough to be sampled.
  private static final SketchSpec SPEC =
      new SketchSpec(
          SketchSpec.DEFAULT.seed(),
          SketchSpec.DEFAULT.coveredHouseholds() / 2,
          SketchSpec.DEFAULT.degreeCap(),
          SketchSpec.DEFAULT.sketchPairs(),
          SketchSpec.SOLVER_VERSION);

  /// How far a figure may pass its budget. The counts repeat exactly, but any change in what is
  /// sampled moves them a little.
  private static final double SLACK = 1.05;

  private static final List<String> FIGURES =
      List.of("mean rounds", "p99 rounds", "mean pairs", "p99 pairs", "mean bytes", "p99 bytes");
  private static final String LAYOUT = "%-25s" + "%13s".repeat(FIGURES.size());
  private static final List<String> TABLE = new ArrayList<>(List.of(line("shape/mix", FIGURES)));

  /// @param liveMillions pairs that arrive after the load, as in the benchmark. They bring new
  ///   segments, and households with short rows, which make plans much harder.
  private record Size(int loadedMillions, int liveMillions) {}

  @AfterAll
  static void printTable() {
    System.out.println(String.join("\n", TABLE));
  }

  @ParameterizedTest
  @EnumSource
  void plansTakeNoMoreWorkThanTheirBudgets(Shape shape, @TempDir Path dir) throws IOException {
    assertWithinBudgets(recipeOf(shape), dir);
  }

  /// These are the shapes on which plans lose their challenges, and the quickest to load.
  @ParameterizedTest
  @EnumSource(names = {"SPARSE", "SMALL"})
  void plansAmongBandsTakeNoMoreWorkThanTheirBudgets(Shape shape, @TempDir Path dir)
      throws IOException {
    assertWithinBudgets(recipeOf(shape).withBands(), dir);
  }

  private static Recipe recipeOf(Shape shape) {
    return new Recipe(shape, DATA_SEED, (long) sizeOf(shape).loadedMillions() * BATCH_ROWS);
  }

  private static void assertWithinBudgets(Recipe recipe, Path dir) throws IOException {
    Shape shape = recipe.shape();
    Size size = sizeOf(shape);
    Generator data = recipe.generator();
    var softly = new SoftAssertions();
    try (var product = new OneProcess(dir, SHARDING, LsmStore::openRepeatable)) {
      Chunks loaded = data.chunks(Order.HOUSEHOLD, BATCH_ROWS);
      add(product, loaded.count(), loaded::write);
      Order live = shape.isClassic() ? Order.HOUSEHOLD : Order.SCATTERED;
      add(product, size.liveMillions(), data.feed(live, BATCH_ROWS)::batch);
      product.flush();
      for (Mix mix :
          shape.isClassic() ? List.of(Mix.CLASSIC) : List.of(Mix.STANDARD, Mix.NEW_TARGETS)) {
        String name = shape + (recipe.bands() ? "+bands/" : "/") + mix;
        List<PlanAnswer> answers = ask(product, data, mix);
        if (mix == Mix.usualFor(shape)) {
          softly
              .assertThat(answers.stream().filter(WorkTest::isSampled).count())
              .as("plans of %s that were picked on a sample", name)
              .isPositive();
        }
        List<String> figures = figuresOf(answers);
        TABLE.add(line(name, figures));
        List<String> budgets = budgetsOf(name);
        softly.assertThat(budgets).as("the budgets of %s", name).hasSameSizeAs(figures);
        for (int i = 0; i < budgets.size(); i++) {
          softly
              .assertThat(Double.parseDouble(figures.get(i)))
              .as("%s, %s, with a budget of %s", name, FIGURES.get(i), budgets.get(i))
              .isLessThanOrEqualTo(SLACK * Double.parseDouble(budgets.get(i)));
        }
      }
    }
    softly.assertAll();
  }

  /// Plans are sampled only past some 20,000 households, which takes many pairs if rows are long.
  private static Size sizeOf(Shape shape) {
    return switch (shape) {
      case WIDE -> new Size(40, 20);
      case DEEP -> new Size(80, 20);
      case FLAT -> new Size(120, 4);
      case GENTLE -> new Size(60, 4);
      case SPARSE, SMALL -> new Size(12, 4);
      case LIKE -> new Size(30, 1);
      case CROWD -> new Size(30, 1);
      case CLASSIC_WIDE -> new Size(10, 1);
      case CLASSIC_DEEP -> new Size(180, 1);
    };
  }

  private static void add(OneProcess product, int batches, BiConsumer<Integer, PairSink> source) {
    IntStream.range(0, batches)
        .boxed()
        .gather(Gatherers.windowFixed(BATCHES_AT_ONCE))
        .forEach(
            some ->
                product.add(
                    some.parallelStream()
                        .map(number -> batchOf(sink -> source.accept(number, sink)))
                        .toList()));
  }

  private static PairBatch batchOf(Consumer<PairSink> pairs) {
    var batch = new PairBatch(BATCH_ROWS);
    var fingerprints = new Int2ObjectOpenHashMap<Household>();
    pairs.accept(
        (segment, household) ->
            batch.add(
                fingerprints.computeIfAbsent(
                    household, (int number) -> Household.of(Generator.householdId(number))),
                segment));
    return batch;
  }

  /// Each question has a snapshot of its own, as it would during ingest. So none gains from the
  /// targets that the stores found for another, and their order does not matter.
  private static List<PlanAnswer> ask(OneProcess product, Generator data, Mix mix) {
    // A hundred in a row hold a mix's exact shares. New targets have only three classes.
    int questions = mix == Mix.NEW_TARGETS ? 20 : 100;
    long last = product.add(Stream.generate(PairBatch::new).limit(questions).toList());
    var workload = new Workload(data, mix);
    Names names = new SourceNames(data);
    return IntStream.range(0, questions)
        .parallel()
        .mapToObj(
            number ->
                product.answer(
                    new PlanQuery(workload.question(number).request(), names), SPEC, last - number))
        .toList();
  }

  private static boolean isSampled(PlanAnswer answer) {
    return answer.sketch().sampledHouseholds() < answer.reach();
  }

  private static List<String> figuresOf(List<PlanAnswer> answers) {
    List<PlanAnswer.Effort> efforts = answers.stream().map(PlanAnswer::sketch).toList();
    return Stream.<ToDoubleFunction<PlanAnswer.Effort>>of(
            PlanAnswer.Effort::rounds, PlanAnswer.Effort::scannedPairs, PlanAnswer.Effort::bytes)
        .map(measure -> new Spread(efforts, measure))
        .flatMap(spread -> Stream.of(spread.mean(), spread.p99()))
        .map(figure -> String.format(Locale.ROOT, figure < 1_000 ? "%.2f" : "%.0f", figure))
        .toList();
  }

  /// None if the file has no such line.
  private static List<String> budgetsOf(String name) throws IOException {
    try (InputStream file = WorkTest.class.getResourceAsStream("work-budgets.txt")) {
      return new String(Objects.requireNonNull(file).readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .flatMap(line -> Arrays.stream(line.split(" +")).skip(1))
          .toList();
    }
  }

  private static String line(String name, List<String> cells) {
    return LAYOUT.formatted(Stream.concat(Stream.of(name), cells.stream()).toArray());
  }
}
