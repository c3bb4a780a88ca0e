package reach.study;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.bench.check.Verdict;
import reach.bench.workload.Mix;
import reach.bench.workload.QueryClass;
import reach.bench.workload.Workload;
import reach.generate.Generator;
import reach.generate.market.Shape;
import reach.sketch.Arc;
import reach.sketch.SketchSpec;

/// Runs sweeps on one data set. Each seed asks a question of its own, on a sample of its own.
final class Trials {
  /// A plain sketch can hold most of the data, so it is tried on fewer classes and seeds.
  static final List<QueryClass> PLAIN_CLASSES =
      List.of(
          QueryClass.NO_GIANTS,
          QueryClass.BROAD_PREFIX,
          QueryClass.NARROW_PREFIX,
          QueryClass.TARGET_LARGE,
          QueryClass.NEAR_EQUAL);

  private static final int SEEDS_PER_PLAIN_SEED = 4;
  private static final int PLAIN_COVERED = 40_000;

  /// Bounds a plain sketch's covered households times the mean degree, and so its memory.
  private static final double PLAIN_PAIRS = 15_000_000;

  private record Outcome(double quality, double error, long pairs, int rounds, long scanned) {}

  private final Shape shape;
  private final Generator data;
  private final Lab lab;
  private final int seeds;
  private final Map<Integer, Workload> workloads = new ConcurrentHashMap<>();

  Trials(Shape shape, Generator data, Lab lab, int seeds) {
    this.shape = shape;
    this.data = data;
    this.lab = lab;
    this.seeds = seeds;
  }

  List<Finding> run(Sweep sweep) {
    boolean plain = sweep.isPlain();
    List<QueryClass> kinds = plain ? PLAIN_CLASSES : Mix.usualFor(shape).classes();
    int count = plain ? Math.ceilDiv(seeds, SEEDS_PER_PLAIN_SEED) : seeds;
    return IntStream.range(0, count * kinds.size())
        .parallel()
        .boxed()
        .flatMap(i -> run(sweep, kinds.get(i % kinds.size()), i / kinds.size()))
        .toList();
  }

  private Stream<Finding> run(Sweep sweep, QueryClass kind, int seed) {
    IntFunction<Outcome> trial = trial(sweep, kind, seed);
    return sweep.values.stream()
        .filter(x -> sweep != Sweep.PLAIN_THRESHOLD || x <= maxPlainCovered())
        .map(
            x -> {
              Outcome got = trial.apply(x);
              return new Finding(
                  sweep,
                  shape,
                  kind.label(),
                  x,
                  seed,
                  got.quality,
                  got.error,
                  got.pairs,
                  got.rounds,
                  got.scanned);
            });
  }

  private IntFunction<Outcome> trial(Sweep sweep, QueryClass kind, int seed) {
    PlanRequest request = question(kind, seed, Workload.DEFAULT_K);
    int covered = SketchSpec.DEFAULT.coveredHouseholds();
    return switch (sweep) {
      case PLAIN_THRESHOLD -> {
        PlainSketch method = new PlainSketch(lab, request, true);
        yield x -> plain(method, request, seed, x, Integer.MAX_VALUE);
      }
      case CAP_BY_SIZE, CAP_BY_HASH -> {
        PlainSketch method = new PlainSketch(lab, request, sweep == Sweep.CAP_BY_SIZE);
        yield x -> plain(method, request, seed, Math.min(PLAIN_COVERED, maxPlainCovered()), x);
      }
      case THRESHOLD -> x -> planned(request, seed, x);
      case PICKS -> k -> planned(question(kind, seed, k), seed, covered);
      case LARGEST -> k -> largest(question(kind, seed, k));
    };
  }

  private int maxPlainCovered() {
    return (int) (PLAIN_PAIRS / data.meanDegree());
  }

  private PlanRequest question(QueryClass kind, int seed, int k) {
    return workloads.computeIfAbsent(k, _ -> new Workload(data, k)).question(kind, seed).request();
  }

  private Outcome plain(PlainSketch method, PlanRequest request, int seed, int covered, int cap) {
    double greedy = (double) Math.max(1, lab.greedyReach(request));
    PlainSketch.Plan plan = method.plan(Arc.whole(seed).atRate(covered / greedy), cap);
    double truth = (double) Math.max(1, lab.exact().reach(plan.picks(), request.target()));
    return new Outcome(truth / greedy, plan.reach() / truth - 1, plan.pairs(), 1, 0);
  }

  private Outcome planned(PlanRequest request, int seed, int covered) {
    SketchSpec usual = SketchSpec.DEFAULT;
    Lab.Score score =
        lab.score(
            request,
            new SketchSpec(seed, covered, usual.degreeCap(), usual.sketchPairs(), usual.solver()));
    PlanAnswer.Effort effort = score.answer().sketch();
    return new Outcome(
        score.quality(), score.error(), effort.pairs(), effort.rounds(), effort.scannedPairs());
  }

  private Outcome largest(PlanRequest request) {
    double quality =
        Verdict.quality(lab.exact().largest(request).reach(), lab.greedyReach(request));
    return new Outcome(quality, 0, 0, 0, 0);
  }
}
