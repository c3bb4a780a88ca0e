package reach.plan.check;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanRequest;
import reach.bench.exact.ExactGreedy;
import reach.bench.exact.PairIndex;
import reach.change.PairBatch;
import reach.generate.PairSource;
import reach.plan.Ask;
import reach.plan.Budgets;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Hindsight;
import reach.plan.Memory;
import reach.plan.Named;
import reach.plan.NamedTarget;
import reach.plan.Names;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.Query;
import reach.plan.ReachCounter;
import reach.plan.SetSystem;
import reach.plan.Shards;
import reach.plan.SizeTable;
import reach.plan.Source;
import reach.plan.TinyCatalog;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.question.Tally;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.study.OneProcess;
import reach.study.SourceNames;

/// Runs races by themselves, against a plan that is too poor to end them.
class RaceTest {
  private static final int CATALOGS = Integer.getInteger("catalogs", 20);

  private static final int NO_SPRINTS = 0;

  @TempDir Path dir;

  /// A sprint can hold no contender, a few, or all.
  @ParameterizedTest
  @ValueSource(ints = {0, 2_000, 300_000})
  void aRaceTakesExactGreedysPicksInTheirOrder(int heldPairs) throws IOException {
    for (long seed = 0; seed < CATALOGS; seed++) {
      TinyCatalog catalog = new TinyCatalog(seed);
      ExactGreedy exact = new ExactGreedy(new PairIndex(catalog.source));
      try (OneProcess product = load(catalog.source, dir.resolve("catalog-" + seed))) {
        for (int question = 0; question < 4; question++) {
          PlanRequest request = catalog.ask(150).request();
          var race =
              new Raced<>(
                  request,
                  new SourceNames(catalog.source),
                  holding(heldPairs, TinyCatalog.BUDGETS),
                  RaceTest::toTheEnd);
          Outcome outcome = product.answer(race, Ask.seeded(seed)).outcome();
          ExactGreedy.Plan greedy = exact.plan(request);
          assertThat(outcome.picks())
              .as("catalog %d, %s", seed, request)
              .isEqualTo(greedy.picks().toIntArray());
          assertThat(outcome.counts().reach()).isEqualTo(greedy.reach());
        }
      }
    }
  }

  /// The largest segments set a cutoff that must often be lowered. No bound may be under the truth.
  @ParameterizedTest
  @ValueSource(ints = {0, 2_000, 300_000})
  void soDoesAFollower(int heldPairs) throws IOException {
    Budgets budgets = holding(heldPairs, TinyCatalog.BUDGETS);
    int finished = 0;
    for (long seed = 0; seed < CATALOGS; seed++) {
      TinyCatalog catalog = new TinyCatalog(seed);
      ExactGreedy exact = new ExactGreedy(new PairIndex(catalog.source));
      Names names = new SourceNames(catalog.source);
      try (OneProcess product = load(catalog.source, dir.resolve("catalog-" + seed))) {
        for (int question = 0; question < 4; question++) {
          PlanRequest request = catalog.ask(150).request();
          ExactGreedy.Plan greedy = exact.plan(request);
          for (boolean largest : new boolean[] {false, true}) {
            var follower =
                new Raced<>(
                    request,
                    names,
                    budgets,
                    (context, counter) ->
                        followed(
                            context,
                            counter,
                            largest ? context.problem.largest() : context.problem.include()),
                    shards -> shards);
            Followed found = product.answer(follower, Ask.seeded(seed)).outcome();
            String what = "catalog %d, %s".formatted(seed, request);
            assertThat(found.bound).as(what).isGreaterThanOrEqualTo((double) greedy.reach());
            assertThat(found.plan.counts().reach())
                .as(what)
                .isEqualTo(exact.reach(found.plan.picks(), request.target()));
            int[] picks = found.plan.picks();
            if (!largest
                && picks.length > request.include().size()
                && found.bound <= (double) found.plan.counts().reach()) {
              finished++;
              assertThat(picks).as(what).isEqualTo(greedy.picks().toIntArray());
            }
          }
        }
      }
    }
    assertThat(finished).isGreaterThan(heldPairs == 0 ? CATALOGS : 2 * CATALOGS);
  }

  private record Followed(Outcome plan, double bound) {}

  /// It asks for more than any plan has, so it ends only with greedy or with its allowance.
  private static Followed followed(Context context, ReachCounter counter, int[] picks) {
    Problem problem = context.problem;
    var start = new Outcome(picks, counter.exactly(new Segments.Ranked(picks)), 0, 0);
    Outcome plan =
        problem.slots() == 0 || problem.pool().count() == 0
            ? start
            : Follower.raised(context, start, problem.meanDegree(), 2);
    return new Followed(plan, context.ceiling.greedy());
  }

  /// The largest segments lie outside the target, so sizes rule out no candidate.
  @Test
  void aFollowerNamesItsContendersFromASample() throws IOException {
    SetSystem data = new SetSystem();
    Random random = new Random(1);
    int[] outside = data.fresh(20_000);
    int[] target = data.fresh(200_000);
    for (int i = 0; i < 100; i++) {
      data.add("s/large/" + i, SetSystem.some(outside, 6_000, random));
      data.add("s/fair/" + i, SetSystem.some(target, 1_500 + 10 * i, random));
    }
    for (int i = 0; i < 20_000; i++) {
      data.add("s/small/" + i, SetSystem.some(target, 3, random));
    }
    // One household is in so many segments that its row is capped.
    data.addToEach(Arrays.copyOf(target, 1));
    PairSource source = data.add("target", target).source();
    PlanRequest request = Ask.plan(40).from("s/").allOf("target").including("s/fair/3").request();
    ExactGreedy.Plan greedy = new ExactGreedy(new PairIndex(source)).plan(request);
    int[] start = IntStream.range(3, 43).map(i -> source.find("s/fair/" + i)).toArray();
    var budgets =
        new Budgets(20_000, 133, 1_024, 50_000, 16_000_000, 1_800_000, 3_000_000, 50, 500);
    try (OneProcess product = load(source, dir)) {
      var follower =
          new Raced<>(
              request,
              new SourceNames(source),
              budgets,
              (context, counter) -> followed(context, counter, start),
              FewRacers::new);
      for (int seed = 0; seed < 10; seed++) {
        Followed found = product.answer(follower, Ask.seeded(seed)).outcome();
        assertThat(found.plan.picks()).isEqualTo(greedy.picks().toIntArray());
        assertThat(found.bound).isGreaterThanOrEqualTo((double) greedy.reach());
      }
    }
  }

  private record FewRacers(Shards shards) implements Shards.Filter {
    @Override
    public List<Reply> ask(List<Question> questions) {
      for (Question question : questions) {
        if (question instanceof Question.Shares shares) {
          assertThat(shares.racers()).isLessThan(200);
        }
      }
      return shards.ask(questions);
    }
  }

  /// Each chain's segments overlap only each other, and thousands tie at every step.
  @Test
  void tenThousandTiedStepsTakeFewRounds() throws IOException {
    SetSystem data = new SetSystem();
    for (int chain = 0; chain < 3_000; chain++) {
      int[] households = data.fresh(14);
      for (int link = 0; link < 4; link++) {
        int from = 3 * ((link + chain) % 4);
        data.add("s/%d/%d".formatted(link, chain), Arrays.copyOfRange(households, from, from + 5));
      }
    }
    assertThat(roundsToFollowGreedy(data, 10_000, NO_SPRINTS)).isLessThan(40);
  }

  /// Drafts get the towns' order wrong. Keeping only the steps before the first mistake takes 29.
  @Test
  void stepsThatDoNotOverlapAreSettledTogether() throws IOException {
    SetSystem data = new SetSystem();
    Random random = new Random(1);
    for (int town = 0; town < 300; town++) {
      int[] households = data.fresh(400);
      for (int i = 0; i < 20; i++) {
        data.add("s/%d/%d".formatted(town, i), SetSystem.some(households, 40, random));
      }
    }
    assertThat(roundsToFollowGreedy(data, 2_000, NO_SPRINTS)).isLessThan(20);
  }

  /// Each pick decides the next, so heats alone take a round for nearly every one.
  @ParameterizedTest
  @CsvSource({"10, 16000000", "10, 100000", "2, 500000"})
  void overlappingBandsTakeFewRounds(int stride, int heldPairs) throws IOException {
    SetSystem data = new SetSystem();
    int[] ranked = data.fresh(60_000);
    for (int from = 0; from + 60 <= ranked.length; from += stride) {
      data.add("s/%05d".formatted(from), Arrays.copyOfRange(ranked, from, from + 60));
    }

    assertThat(roundsToFollowGreedy(data, 1_000, heldPairs)).isLessThan(20);
  }

  /// Each town has three segments that tie, and many smaller ones that its first pick swallows.
  @Test
  void aDearRaceCountsOnlyTheRacersThatASampleLeavesIn() throws IOException {
    SetSystem data = new SetSystem();
    Random random = new Random(1);
    long pairs = 0;
    for (int town = 0; town < 3; town++) {
      int[] households = data.fresh(120_000 - 20_000 * town);
      for (int i = 0; i < 100; i++) {
        int[] members =
            SetSystem.some(households, households.length * (i < 3 ? 9 : 3) / 10, random);
        data.add("s/%d/%d".formatted(town, i), members);
        pairs += members.length;
      }
    }
    data.add("s/village", data.fresh(20_000));
    PairSource source = data.source();
    PlanRequest request = Ask.plan(4).request();
    int[] greedy = new ExactGreedy(new PairIndex(source)).plan(request).picks().toIntArray();
    var budgets =
        new Budgets(20_000, 133, 1_024, 50_000, 16_000_000, 1_800_000, 3_000_000, 500, 500);
    int[] rivals = Stream.of("s/0/0", "s/1/1", "s/0/2", "s/2/2").mapToInt(source::find).toArray();
    try (OneProcess product = load(source, dir)) {
      var race =
          new Raced<>(
              request,
              new SourceNames(source),
              budgets,
              (context, counter) ->
                  new Race(context, counter)
                      .against(
                          new Outcome(rivals, counter.exactly(new Segments.Ranked(rivals)), 0, 0),
                          1));
      for (int seed = 0; seed < 5; seed++) {
        Raced.Result<Outcome> result = product.answer(race, Ask.seeded(seed));

        assertThat(result.outcome().picks()).isEqualTo(greedy);
        assertThat(result.usage().scannedPairs()).isLessThan(pairs / 2);
      }
    }
  }

  /// Each trait is sold in three versions, so neither sizes nor the target bound greedy well.
  @Test
  void aSampleBoundsGreedysReachCloselyFromAbove() throws IOException {
    SetSystem data = new SetSystem();
    Random random = new Random(1);
    int[] all = data.fresh(400_000);
    data.add("all", all).add("some", SetSystem.some(all, 100_000, random));
    for (int trait = 0, from = 0; trait < 6; trait++) {
      int size = (int) (100_000 * Math.pow(0.75, trait));
      for (int version = 0; version < 3; version++) {
        int[] members = Arrays.copyOfRange(all, from + version * size / 8, from + size);
        data.add("s/" + (3 * trait + version), members);
      }
      from += size;
    }
    PairSource source = data.source();
    ExactGreedy exact = new ExactGreedy(new PairIndex(source));
    try (OneProcess product = load(source, dir)) {
      for (int seed = 0; seed < 60; seed++) {
        Ask ask = Ask.plan(2 + seed % 5).from("s/");
        ask = seed % 2 == 0 ? ask.noneOf("some") : ask;
        ask = seed % 3 == 0 ? ask.including("s/" + random.nextInt(16)) : ask;
        var race =
            new Raced<>(
                ask.request(),
                new SourceNames(source),
                Budgets.of(Ask.seeded(0)),
                RaceTest::sampledBound);
        double bound = product.answer(race, Ask.seeded(seed)).outcome();
        double truth = (double) exact.plan(ask.request()).reach();
        assertThat(bound).as("seed %d, %s", seed, ask.request()).isBetween(truth, 1.05 * truth);
      }
    }
  }

  private static double sampledBound(Context context, ReachCounter counter) {
    int[] largest =
        Contenders.bySize(context.problem.pool(), context.problem.byName())
            .upTo(Contenders.Entry.above(0), 16);
    new SampledRace(
            context,
            includedOnly(context, counter),
            largest,
            question -> context.source.shares(question, 1, /* background= */ true))
        .proves(context.circle.atRate(0.5));
    return context.ceiling.greedy();
  }

  private static Outcome toTheEnd(Context context, ReachCounter counter) {
    return new Race(context, counter).against(includedOnly(context, counter), 1);
  }

  private static Outcome includedOnly(Context context, ReachCounter counter) {
    int[] include = context.problem.include();
    return new Outcome(include, counter.exactly(new Segments.Ranked(include)), 0, 0);
  }

  private static Budgets holding(int pairs, Budgets other) {
    return new Budgets(
        other.leastCovered(),
        other.coveredPerPick(),
        other.leastCap(),
        other.cheapPairs(),
        pairs,
        other.maxCovered(),
        other.pageWeight(),
        other.leaders(),
        other.hugePool());
  }

  private int roundsToFollowGreedy(SetSystem data, int k, int heldPairs) throws IOException {
    PairSource source = data.source();
    PlanRequest request = Ask.plan(k).request();
    try (OneProcess product = load(source, dir)) {
      var race =
          new Raced<>(
              request,
              new SourceNames(source),
              holding(heldPairs, Budgets.of(Ask.seeded(0))),
              RaceTest::toTheEnd);
      Raced.Result<Outcome> result = product.answer(race, Ask.seeded(0));
      assertThat(result.outcome().picks())
          .isEqualTo(new ExactGreedy(new PairIndex(source)).plan(request).picks().toIntArray());
      return result.usage().rounds();
    }
  }

  static OneProcess load(PairSource source, Path dir) throws IOException {
    PairBatch batch = new PairBatch();
    IntArrayList row = new IntArrayList();
    for (int number = 0; number < source.households(); number++) {
      Household household = Household.of("h" + number);
      source.segmentsOf(number, row);
      row.forEach(segment -> batch.add(household, segment));
    }
    OneProcess product = new OneProcess(dir, new Sharding(3, 3));
    product.add(List.of(batch));
    return product;
  }

  /// A proof asks for all but its plain counts as background work.
  private record CountsOnly(Shards shards) implements Shards.Filter {
    @Override
    public List<Reply> ask(List<Question> questions) {
      assertThat(questions).hasOnlyElementsOfType(Question.Count.class);
      return shards.ask(questions);
    }

    @Override
    public void addUp(Question question, boolean background, Consumer<Tally> receiver) {
      assertThat(background).isTrue();
      shards.addUp(question, background, receiver);
    }
  }

  /// Runs one part of a plan by itself, on the segments under `s/`.
  record Raced<T>(
      PlanRequest request,
      Names names,
      Budgets budgets,
      BiFunction<Context, ReachCounter, T> race,
      UnaryOperator<Shards> filter)
      implements Query<Raced.Result<T>> {
    Raced(
        PlanRequest request,
        Names names,
        Budgets budgets,
        BiFunction<Context, ReachCounter, T> race) {
      this(request, names, budgets, race, CountsOnly::new);
    }

    record Result<T>(T outcome, Shards.Usage usage) {}

    @Override
    public RoaringBitmap segments() {
      return RoaringBitmap.bitmapOfRange(0, names.size());
    }

    @Override
    public Job<Result<T>> survey(SizeTable sizes) {
      int[] include = new Named(request.include(), names).numbers();
      RoaringBitmap pool =
          RoaringBitmap.andNot(names.withPrefixes(List.of("s/")), RoaringBitmap.bitmapOf(include));
      NamedTarget target = new NamedTarget(request.target(), names);
      var problem =
          new Problem(
              request.k(),
              include,
              IntStream.of(include).map(sizes::sizeOf).toArray(),
              new Candidates(sizes, sizes.present(pool), request.k(), budgets, names::compare),
              target.audience(sizes),
              sizes.population(),
              target.maxHouseholds(sizes),
              target.guessHouseholds(sizes),
              names::compare,
              /* mindsPrices= */ false);
      return setting -> run(problem, setting);
    }

    private Result<T> run(Problem problem, Setting setting) {
      Memory memory = new Memory(setting.limit());
      Source source =
          new Source(filter.apply(setting.shards()), memory, budgets.pageWeight(), Hindsight.NONE);
      Arc circle = Arc.whole(setting.spec().seed());
      var counter = new ReachCounter(source, problem.audience(), circle);
      T outcome = race.apply(new Context(problem, budgets, source, memory, circle), counter);
      return new Result<>(outcome, setting.shards().usage());
    }
  }
}
