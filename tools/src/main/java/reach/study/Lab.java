package reach.study;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.bench.check.Verdict;
import reach.bench.exact.ExactGreedy;
import reach.bench.exact.PairIndex;
import reach.change.PairBatch;
import reach.generate.Generator;
import reach.generate.PairSource;
import reach.plan.Budgets;
import reach.plan.Names;
import reach.plan.Prices;
import reach.plan.Query;
import reach.plan.ReachQuery;
import reach.plan.loop.PlanQuery;
import reach.sketch.Household;
import reach.sketch.Sharding;
import reach.sketch.SketchSpec;

/// One data set, held both by the product and by exact greedy, so that answers can be scored.
public final class Lab implements AutoCloseable {
  private static final int BATCH_PAIRS = 2_000_000;
  private static final int BATCHES_AT_ONCE = 4;

  /// An answer beside the truth.
  ///
  /// @param trueReach of the answer's segments
  /// @param greedyReach of exact greedy's segments
  public record Score(PlanAnswer answer, long trueReach, long greedyReach) {
    public double quality() {
      return Verdict.quality(trueReach, greedyReach);
    }

    /// How far the reported reach is from the truth, as a signed share.
    public double error() {
      return (double) (answer.reach() - trueReach) / Math.max(1, trueReach);
    }
  }

  private final OneProcess product;
  private final Names names;
  private final PairIndex index;
  private final ExactGreedy exact;
  private final Map<PlanRequest, Long> greedyReaches = new ConcurrentHashMap<>();

  /// Loads the pairs into new stores under `dir`.
  public Lab(PairSource source, Path dir) throws IOException {
    this(source, dir, number -> Household.of(Generator.householdId(number)));
  }

  /// The same, with each household's fingerprint given.
  public Lab(PairSource source, Path dir, IntFunction<Household> fingerprint) throws IOException {
    product = new OneProcess(dir, new Sharding(600, 6));
    names = new SourceNames(source);
    load(source, fingerprint);
    index = new PairIndex(source);
    exact = new ExactGreedy(index);
  }

  private void load(PairSource source, IntFunction<Household> fingerprint) {
    IntArrayList row = new IntArrayList();
    for (int next = 0; next < source.households(); ) {
      List<PairBatch> batches = new ArrayList<>();
      while (batches.size() < BATCHES_AT_ONCE && next < source.households()) {
        PairBatch batch = new PairBatch();
        for (; batch.size() < BATCH_PAIRS && next < source.households(); next++) {
          Household household = fingerprint.apply(next);
          source.segmentsOf(next, row);
          row.forEach(segment -> batch.add(household, segment));
        }
        batches.add(batch);
      }
      product.add(batches);
    }
    product.flush();
  }

  PairIndex index() {
    return index;
  }

  public ExactGreedy exact() {
    return exact;
  }

  public PlanAnswer plan(PlanRequest request, SketchSpec spec) {
    return product.answer(new PlanQuery(request, names), spec);
  }

  public PlanAnswer plan(PlanRequest request, SketchSpec spec, Budgets budgets) {
    return product.answer(new PlanQuery(request, names, _ -> budgets), spec);
  }

  public PlanAnswer plan(PlanRequest request, SketchSpec spec, Budgets budgets, Prices prices) {
    return product.answer(new PlanQuery(request, names, _ -> prices, _ -> budgets), spec);
  }

  public ReachAnswer reach(ReachRequest request, SketchSpec spec) {
    return answer(known -> new ReachQuery(request, known), spec);
  }

  public <A> A answer(Function<Names, Query<A>> query, SketchSpec spec) {
    return product.answer(query.apply(names), spec);
  }

  public long targetHouseholds(PlanRequest request) {
    return exact.audience(request.target()).openHouseholds().cardinality();
  }

  public long greedyReach(PlanRequest request) {
    Long known = greedyReaches.get(request);
    long reach = known != null ? known : exact.plan(request).reach();
    greedyReaches.put(request, reach);
    return reach;
  }

  public Score score(PlanRequest request, SketchSpec spec) {
    return score(request, plan(request, spec));
  }

  public Score score(PlanRequest request, PlanAnswer answer) {
    List<String> ids = answer.segments().stream().map(PlanAnswer.Pick::id).toList();
    return new Score(answer, exact.reach(ids, request.target()), greedyReach(request));
  }

  @Override
  public void close() {
    product.close();
  }
}
