package reach.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.PoolSieve;
import reach.sketch.Sketch;

/// One round that counts a draft's picks again, uncapped, and looks for better ones.
final class Review {
  /// The share of its reach that a plan may leave to segments that its sketch did not show.
  private static final double MISSED_SHARE = 0.007;

  /// The same for a plan with slots to spare, which promises that filling them adds under 0.5%.
  private static final double MISSED_SHARE_UNFILLED = 0.003;

  /// The share of its reach by which rivals or a rematch may outdo what the draft expected.
  private static final double SURPRISE_SHARE = 0.015;

  /// The share of its reach that a plan may take from a probe's picks.
  private static final double FILLABLE_SHARE = 0.03;

  /// A probe looks as far as it takes the picks to cover this many households for each slot.
  private static final double PROBE_COVERED_PER_SLOT = 50;

  /// A probe in which the picks would cover fewer households than this cannot tell good segments.
  private static final double BLIND_COVERED = 500;

  /// Households with few segments are the likeliest to be left uncovered. A guess at their rows'
  /// length, over the mean.
  private static final double UNCOVERED_ROW_SHARE = 0.5;

  private final Problem problem;
  private final Draft draft;
  private final Samples samples;
  private final Shards shards;
  private final Arc probing;
  private final int budget;
  private final double expectedReach;

  /// The picks counted on households that did not choose them, but for those that fill slots.
  final Counts validated;

  private final List<Probe> probes;
  private final @Nullable Rematch withoutCap;

  /// The picks counted on the reporting sample, or exactly.
  final Counts reported;

  /// The picks counted, uncapped, on the sample that chose them.
  final Counts picked;

  /// The picks' sizes.
  final long[] sizes;

  /// Runs the round. `exact` changes only [#reported].
  Review(Problem problem, Draft draft, Samples samples, Shards shards, int budget, boolean exact) {
    this.problem = problem;
    this.draft = draft;
    this.samples = samples;
    this.shards = shards;
    this.budget = budget;
    double covered = PROBE_COVERED_PER_SLOT * Math.max(300, problem.slots());
    probing = samples.probing(draft.arc(), covered / draft.reach());
    Round round = new Round(shards);
    Audience audience = problem.audience();
    Segments picks = new Segments.Ranked(draft.picks());
    Arc validating = samples.validating(draft.arc(), probing, draft.reach());
    Arc reporting = exact ? samples.whole() : samples.reporting(draft.reach());
    // An exact count answers for both.
    boolean once = validating.isWhole() || samples.reporting(draft.reach()).isWhole();
    Supplier<Counts> validation = count(round, picks, once ? samples.whole() : validating);
    Supplier<Counts> report = once ? validation : round.count(audience, picks, reporting);
    Supplier<Counts> recount =
        draft.arc().isWhole() ? validation : count(round, picks, draft.arc());
    Supplier<long[]> pickSizes = sizes(round, problem, draft.picks());
    List<Supplier<Sketch>> sketches = askProbes(round);
    Supplier<Rematch> rematch =
        draft.capped() && draft.runnersUp().length > 0
            ? askRematch(round, draft.runnersUp(), probing)
            : null;

    validated = validation.get();
    reported = report.get();
    sizes = pickSizes.get();
    probes = sketches.stream().map(sketch -> new Probe(problem, sketch.get())).toList();
    withoutCap = rematch == null ? null : rematch.get();
    picked = recount.get();
    expectedReach = draft.capped() ? picked.reach() : draft.reach();
  }

  /// Asks the shards only if the sketch did not hold all of the picks' sampled households.
  private Supplier<Counts> count(Round round, Segments picks, Arc arc) {
    boolean held =
        arc.equals(draft.arc())
            && !draft.capped()
            && draft.sampled().length == draft.picks().length;
    return held
        ? () -> new Counts(draft.sampled(), arc)
        : round.count(problem.audience(), picks, arc);
  }

  /// The segments' sizes, asking the shards only for those that the ranking did not have.
  static Supplier<long[]> sizes(Round round, Problem problem, int[] segments) {
    int[] unknown = Arrays.stream(segments).filter(s -> !problem.sizes().containsKey(s)).toArray();
    Supplier<long[]> asked = unknown.length == 0 ? () -> new long[0] : round.sizes(unknown);
    return () -> {
      var answers = Arrays.stream(asked.get()).iterator();
      return Arrays.stream(segments)
          .mapToLong(
              s -> problem.sizes().containsKey(s) ? problem.sizes().get(s) : answers.nextLong())
          .toArray();
    };
  }

  /// Probes only as far down the ranking as sizes leave room for a better segment.
  private List<Supplier<Sketch>> askProbes(Round round) {
    Ranking ranking = problem.ranking();
    double tolerated = missedShare() * draft.reach();
    IntPredicate matters = size -> draft.roomFor(size, problem) > tolerated;
    if (!draft.sawPool() && matters.test(ranking.beyondHead())) {
      RoaringBitmap tier = withRunnersUp(ranking.tier(matters));
      return matters.test(ranking.beyondTier())
          ? askTierAndPool(round, tier)
          : List.of(askProbe(round, tier));
    }
    return draft.capped() || unfilled()
        ? List.of(askProbe(round, withRunnersUp(ranking.head())))
        : List.of();
  }

  /// The tier has a probe of its own, because one of a whole pool spends its budget on few
  /// households. Where those are enough, it is cut from that one, and the tier need not be sent.
  private List<Supplier<Sketch>> askTierAndPool(Round round, RoaringBitmap tier) {
    HugePool huge = problem.huge();
    if (huge == null) {
      return List.of(askProbe(round, tier), askProbe(round, problem.pool()));
    }
    double audience = Math.max(problem.audienceGuess(), draft.households() / draft.arc().rate());
    double pairs = Math.max(1, audience - draft.reach()) * huge.rowPairs() * UNCOVERED_ROW_SHARE;
    PoolSieve pool = new PoolSieve(problem.pool());
    int aim = Math.min(Picker.MAX_PAIRS / 3, budget * huge.allowance());
    if (pairs * probing.rate() > 2 * aim) {
      Arc arc = samples.probing(draft.arc(), aim / pairs);
      Supplier<Sketch> rows = round.rows(uncovered(), arc, 2 * aim);
      return List.of(askProbe(round, tier), () -> rows.get().keeping(pool).within(budget));
    }
    Supplier<Sketch> rows = round.rows(uncovered(), probing, 3 * aim);
    return List.of(
        () ->
            rows.get().arc().rate() >= probing.rate() / 2
                ? rows.get().keeping(new PoolSieve(tier))
                : askProbe(new Round(shards), tier).get(),
        () -> rows.get().keeping(pool).within(budget));
  }

  private Supplier<Sketch> askProbe(Round round, RoaringBitmap pool) {
    return round.sketch(uncovered(), new Segments.Pool(pool), probing, Sketch.UNCAPPED, budget);
  }

  private Audience uncovered() {
    return problem.audience().without(draft.picks());
  }

  private RoaringBitmap withRunnersUp(int[] segments) {
    RoaringBitmap pool = RoaringBitmap.bitmapOf(Shortlist.ascending(segments));
    pool.add(draft.runnersUp());
    return pool;
  }

  private Supplier<Rematch> askRematch(Round round, int[] others, Arc arc) {
    var entrants = new Segments.Ranked(Shortlist.join(draft.picks(), others));
    Supplier<Sketch> sketch =
        round.sketch(problem.audience(), entrants, arc, Sketch.UNCAPPED, budget);
    return () -> new Rematch(problem, draft, entrants.numbers(), sketch.get());
  }

  /// The share of the expected reach that may have been luck in the picking sample, at most.
  double luck() {
    double surely = validated.reach() - 2 * validated.deviation();
    return draft.arc().isWhole() ? 0 : 1 - surely / expectedReach;
  }

  /// The segments that deserve a place in another sketch, best first; none if the draft stands. A
  /// doubtful case takes one more round.
  int[] challengers() {
    List<int[]> found = new ArrayList<>();
    if (withoutCap != null && withoutCap.improvement() > SURPRISE_SHARE) {
      found.add(withoutCap.winners());
    }
    for (Probe probe : probes) {
      if (objects(probe)) {
        found.add(contenders(probe));
      }
    }
    return found.isEmpty() ? upsets() : Shortlist.join(found.toArray(int[][]::new));
  }

  private boolean objects(Probe probe) {
    long[] gains = validated.gains();
    return probe.improvement(gains) > missedShare() * validated.reach()
        || (probe.comesClose(gains) && outdoesRunnersUp(probe, 1.1));
  }

  /// Rivals that add far more than the runners-up are of a kind that the draft never saw. They may
  /// beat no pick as additions and still be better in a pick's place, which only a rematch shows.
  private int[] upsets() {
    double room = draft.roomFor(problem.ranking().beyondHead(), problem);
    if (room <= 2 * SURPRISE_SHARE * draft.reach()) {
      return new int[0];
    }
    for (Probe probe : probes.reversed()) {
      if (outdoesRunnersUp(probe, 3)) {
        Arc arc = samples.probing(draft.arc(), Math.max(probing.rate(), draft.arc().rate()));
        Rematch rematch = askRematch(new Round(shards), probe.additions(), arc).get();
        return rematch.improvement() > SURPRISE_SHARE
            ? Shortlist.join(rematch.winners(), contenders(probe))
            : new int[0];
      }
    }
    return new int[0];
  }

  private boolean outdoesRunnersUp(Probe probe, double factor) {
    return probe.lead(draft.runnersUp(), factor) > SURPRISE_SHARE * validated.reach();
  }

  private int[] contenders(Probe probe) {
    return probe.contenders(problem.ranking().head().length);
  }

  /// Whether a probe's budget went on so many uncovered households that it could miss anything.
  boolean blind() {
    double reach = (double) validated.reach();
    return probes.stream()
        .anyMatch(
            probe ->
                probe.rate() < 1
                    && probe.rate() * reach < BLIND_COVERED
                    && probe.coverable() > 10 * reach);
  }

  /// Whether the picks are shown to break a promise: a swap would add 5%, or a filling 0.5%.
  boolean breaksPromise() {
    long[] gains = validated.gains();
    double promised = (unfilled() ? 0.005 : 0.05) * validated.reach();
    return (withoutCap != null && withoutCap.improvement() > 0.05)
        || probes.stream().anyMatch(probe -> probe.improvement(gains) > promised);
  }

  /// Whether filling the spare slots from the probes is as good as another sketch.
  boolean onlyNeedsFilling() {
    return unfilled()
        && probes.stream().allMatch(p -> p.coverable() < FILLABLE_SHARE * validated.reach());
  }

  /// Segments for the spare slots, if filling them might add enough to matter.
  int[] filling() {
    return Shortlist.join(
        probes.stream()
            .filter(probe -> unfilled() && probe.coverable() > missedShare() * validated.reach())
            .map(Probe::additions)
            .toArray(int[][]::new));
  }

  private boolean unfilled() {
    return draft.picks().length < problem.k();
  }

  private double missedShare() {
    return unfilled() ? MISSED_SHARE_UNFILLED : MISSED_SHARE;
  }
}
