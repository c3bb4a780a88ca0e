package reach.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Sketch;

/// One round that counts a draft's picks again, uncapped, and probes for better ones.
final class Review {
  /// The share of its reach that a plan may leave to segments that its sketch did not show.
  private static final double MISSED_SHARE = 0.007;

  /// The same for a plan with slots to spare, which promises that filling them adds under 0.5%.
  private static final double MISSED_SHARE_UNFILLED = 0.003;

  /// A probe looks as far as it takes the picks to cover this many households for each slot.
  private static final double PROBE_COVERED_PER_SLOT = 50;

  private final Problem problem;
  private final Draft draft;
  private final double expectedReach;

  /// The picks counted on households that did not choose them.
  final Counts validated;

  /// The picks counted on the reporting sample, or exactly.
  final Counts reported;

  final List<Probe> probes;

  /// The picks' sizes.
  final long[] sizes;

  /// Runs the round. `exact` changes only [#reported].
  Review(Problem problem, Draft draft, Samples samples, Shards shards, int budget, boolean exact) {
    this.problem = problem;
    this.draft = draft;
    Round round = new Round(shards);
    Audience audience = problem.audience();
    Segments picks = new Segments.Ranked(draft.picks());
    Arc validating = samples.validating(draft.arc(), draft.reach());
    Arc reporting = exact ? samples.whole() : samples.reporting(draft.reach());
    // An exact count answers for both.
    boolean once = validating.isWhole() || samples.reporting(draft.reach()).isWhole();
    Supplier<Counts> validation = round.count(audience, picks, once ? samples.whole() : validating);
    Supplier<Counts> report = once ? validation : round.count(audience, picks, reporting);
    Supplier<Counts> recount =
        draft.capped() && !draft.arc().isWhole() ? round.count(audience, picks, draft.arc()) : null;
    Supplier<long[]> pickSizes = sizes(round, problem, draft.picks());
    List<Supplier<Sketch>> sketches = askProbes(round, samples, budget);

    validated = validation.get();
    reported = report.get();
    sizes = pickSizes.get();
    probes = sketches.stream().map(sketch -> new Probe(problem, sketch.get())).toList();
    expectedReach = recount == null ? draft.reach() : recount.get().reach();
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

  /// Probes only as far down the ranking as sizes leave room for a better segment. The tier has a
  /// probe of its own because one of a huge pool spends its budget on few households.
  private List<Supplier<Sketch>> askProbes(Round round, Samples samples, int budget) {
    Ranking ranking = problem.ranking();
    double tolerated = missedShare() * draft.reach();
    List<RoaringBitmap> pools = new ArrayList<>();
    if (!draft.sawPool() && draft.roomFor(ranking.beyondHead(), problem) > tolerated) {
      pools.add(RoaringBitmap.bitmapOfUnordered(ranking.tier()));
      if (draft.roomFor(ranking.beyondTier(), problem) > tolerated) {
        pools.add(problem.pool());
      }
    } else if (draft.capped() || unfilled()) {
      pools.add(RoaringBitmap.bitmapOfUnordered(ranking.head()));
    }
    Audience uncovered = problem.audience().without(draft.picks());
    double covered = PROBE_COVERED_PER_SLOT * Math.max(300, problem.slots());
    Arc arc = samples.probing(draft.arc(), covered / draft.reach());
    return pools.stream()
        .map(pool -> round.sketch(uncovered, new Segments.Pool(pool), arc, Sketch.UNCAPPED, budget))
        .toList();
  }

  /// The share of the expected reach that may have been luck in the picking sample, at most.
  double luck() {
    double surely = validated.reach() - 2 * validated.deviation();
    return draft.arc().isWhole() ? 0 : 1 - surely / expectedReach;
  }

  /// The probes that found clearly better segments.
  List<Probe> objections() {
    long[] gains = validated.gains();
    double tolerated = missedShare() * validated.reach();
    return probes.stream().filter(probe -> probe.improvement(gains) > tolerated).toList();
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
