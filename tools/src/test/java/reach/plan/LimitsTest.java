package reach.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanAnswer;
import reach.api.SearchRequest;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Scope;
import reach.change.PairBatch;
import reach.names.FixedNames;
import reach.plan.loop.PlanQuery;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Tally;
import reach.sketch.Household;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.sketch.Sharding;
import reach.sketch.Sketch;
import reach.study.OneProcess;

/// What a plan does at the edges of its memory, its rows and its counters.
class LimitsTest {
  private static final int SEGMENTS = 30_000;
  private static final int TARGET = 0;
  private static final Names NAMES =
      FixedNames.of(IntStream.range(0, SEGMENTS).mapToObj(i -> "s/" + i).toList());

  @TempDir Path dir;
  private long reservedBytes;
  private long heaviestRound;

  /// Each of the target's 40 giants fills half a page, and together they are much of the reach.
  @Test
  void noRoundBringsMoreThanWasReservedForIt() throws IOException {
    try (OneProcess product = giants()) {
      PlanAnswer answer = plan(product, (_, reply) -> reply);
      assertThat(answer.reach()).isEqualTo(40 + 5 * 10);
      assertThat(heaviestRound).isBetween((long) SEGMENTS, 3L * Ask.SMALL_BUDGETS.pageWeight());
    }
  }

  /// No test can afford rows past the highest cap, so these shards say that every row is.
  @Test
  void planWhoseScreensSeeNothingIsRefused() throws IOException {
    try (OneProcess product = giants()) {
      assertThatThrownBy(() -> plan(product, LimitsTest::allCapped))
          .hasFieldOrPropertyWithValue("reason", Reason.TOO_LARGE)
          .hasMessageContainingAll("as good as promised", "4,000,000 segments");
    }
  }

  @Test
  void planThatOutgrowsItsMemoryIsRefused() {
    Memory memory = new Memory(WorkLimit.NONE);
    memory.hold(Memory.Use.SAMPLE, 200 << 20);
    assertThatThrownBy(() -> memory.hold(Memory.Use.SCREEN, 200 << 20))
        .hasFieldOrPropertyWithValue("reason", Reason.TOO_LARGE)
        .hasMessageContaining("512 MiB");
  }

  /// A plan that finds no room waits, and should do so before it holds any pairs.
  @Test
  void wholeReadReservesItsPairsFirst() throws IOException {
    int households = 10_000;
    int degree = 100;
    PairBatch batch = new PairBatch();
    for (int i = 0; i < households; i++) {
      Household household = Household.of("plain/" + i);
      IntStream.range(i % 500, i % 500 + degree).forEach(segment -> batch.add(household, segment));
    }
    // The pool is small, so all of it is read, and its pages reserve little.
    Budgets budgets =
        new Budgets(20_000, 133, 1_024, 2_000_000, 4_000_000, 1_800_000, 60_000, 30_000, 200_000);
    List<Long> reserved = new ArrayList<>();
    try (OneProcess product = new OneProcess(dir, new Sharding(8, 8))) {
      product.add(List.of(batch));
      plan(
          product,
          new PlanQuery(Ask.plan(5).request(), NAMES, _ -> budgets),
          (_, reply) -> {
            if (!reply.sketches().isEmpty()) {
              reserved.add(reservedBytes);
            }
            return reply;
          });
    }
    assertThat(reserved).hasSizeGreaterThan(10);
    assertThat(reserved.getFirst()).isGreaterThan(2L * Integer.BYTES * households * degree);
  }

  @Test
  void surveyReservesItsSetsAndCanBeEndedAmongTies() {
    SizeTable sizes = new SizeTable();
    IntStream.range(0, SEGMENTS).forEach(segment -> sizes.add(segment, 1));
    WorkLimit late =
        new WorkLimit() {
          @Override
          public void holdBytes(long total) {
            reservedBytes = total;
          }

          @Override
          public void checkpoint() {
            Deadline.after(Duration.ZERO).check("the query to end");
          }
        };
    for (Supplier<Query<?>> query :
        List.<Supplier<Query<?>>>of(
            () ->
                new SearchQuery(
                    new SearchRequest("s/", "", 3),
                    Scope.ALL,
                    NAMES,
                    WordMatches.Finder.inIdsOf(NAMES),
                    late),
            () ->
                PlanQuery.within(
                    late,
                    Ask.plan(3).request(),
                    NAMES,
                    WordMatches.Finder.inIdsOf(NAMES),
                    Prices.Finder.UNPRICED))) {
      reservedBytes = 0;
      assertThatThrownBy(() -> query.get().survey(sizes))
          .hasFieldOrPropertyWithValue("reason", Reason.UNAVAILABLE);
      assertThat(reservedBytes).isGreaterThan(SEGMENTS / Byte.SIZE);
    }
  }

  @Test
  void sizesGoOnPastTwoBillionHouseholds() {
    Tally.Builder group = new Tally.Builder();
    group.add(7, 1_500_000_000);
    Tally growth = group.build(1_500_000_000);
    SizeTable sizes = new SizeTable();
    sizes.add(growth);
    sizes.add(Tally.sum(List.of(growth, growth)));
    assertThat(sizes.population()).isEqualTo(4_500_000_000L);
    assertThat(sizes.sizeOf(7)).isEqualTo(Integer.MAX_VALUE);
  }

  private OneProcess giants() throws IOException {
    PairBatch batch = new PairBatch();
    for (int giant = 0; giant < 40; giant++) {
      Household household = Household.of("giant/" + giant);
      IntStream.range(0, SEGMENTS).forEach(segment -> batch.add(household, segment));
    }
    for (int i = 0; i < 10 * 200; i++) {
      batch.add(Household.of("plain/" + i), TARGET);
      batch.add(Household.of("plain/" + i), SEGMENTS - 1 - i / 10);
    }
    for (int i = 0; i < 20 * 6_000; i++) {
      batch.add(Household.of("elsewhere/" + i % 500), 1 + i / 20);
    }
    OneProcess product = new OneProcess(dir, new Sharding(8, 8));
    product.add(List.of(batch));
    return product;
  }

  private static Reply allCapped(Question question, Reply reply) {
    if (question instanceof Question.RowsOf && reply.sketches().getFirst() instanceof Marked rows) {
      int[] marks =
          IntStream.of(rows.marks()).map(m -> Marked.ofRow(Marked.block(m), true, m)).toArray();
      reply.sketches().set(0, new Marked(Lists.ofLengths(new int[marks.length]), marks));
    }
    return reply;
  }

  private PlanAnswer plan(OneProcess product, BiFunction<Question, Reply, Reply> change) {
    var query = new PlanQuery(Ask.plan(5).allOf("s/0").request(), NAMES, _ -> Ask.SMALL_BUDGETS);
    return plan(product, query, change);
  }

  private PlanAnswer plan(
      OneProcess product, PlanQuery query, BiFunction<Question, Reply, Reply> change) {
    Query<PlanAnswer> watched =
        new Query<>() {
          @Override
          public RoaringBitmap segments() {
            return query.segments();
          }

          @Override
          public Job<PlanAnswer> survey(SizeTable sizes) {
            Job<PlanAnswer> job = query.survey(sizes);
            return at -> {
              Watch watch = new Watch(at.shards(), change);
              return job.run(new Setting(at.snapshot(), 1, at.spec(), watch, watch));
            };
          }
        };
    return product.answer(watched, Ask.seeded(1));
  }

  private final class Watch implements Shards.Filter, WorkLimit {
    private final Shards shards;
    private final BiFunction<Question, Reply, Reply> change;

    Watch(Shards shards, BiFunction<Question, Reply, Reply> change) {
      this.shards = shards;
      this.change = change;
    }

    @Override
    public Shards shards() {
      return shards;
    }

    @Override
    public List<Reply> ask(List<Question> questions) {
      List<Reply> replies =
          shards.ask(questions).stream()
              .map(reply -> change.apply(questions.getFirst(), reply))
              .toList();
      long weight =
          replies.stream()
              .flatMap(reply -> reply.sketches().stream())
              .filter(sketch -> !(sketch instanceof Sketch.Oversized))
              .mapToLong(Sketch::weight)
              .sum();
      heaviestRound = Math.max(heaviestRound, weight);
      assertThat(3L * Integer.BYTES * weight).isLessThanOrEqualTo(reservedBytes);
      return replies;
    }

    @Override
    public void holdBytes(long total) {
      reservedBytes = total;
    }

    @Override
    public void checkpoint() {}
  }
}
