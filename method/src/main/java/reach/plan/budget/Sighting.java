package reach.plan.budget;

import java.util.Optional;
import java.util.function.Function;
import reach.plan.pick.Shortlist;

/// What one screen showed of the rivals, and so what it may have missed.
///
/// @param rate the share of the households that it looked at
/// @param fewest a segment with fewer hits is not among the offers
/// @param cutShort whether it had no room for as many as were wanted
/// @param columns gives those of some segments that showed; empty if the shards only counted
record Sighting(
    Offers offers,
    double rate,
    int fewest,
    boolean cutShort,
    Optional<Function<int[], Shortlist>> columns) {
  /// It is judged on a segment that is this many times as good as a pick.
  static final double BETTER = 1.1;

  /// Among very many segments, those that show most were also lucky, by about so many deviations.
  private static final double LUCK = 0.8;

  /// One pick that it could not see must not outweigh all the others.
  private static final double MOST_ODDS = 100;

  /// A logistic curve of this slope is within 0.01 of the normal distribution.
  private static final double LOGISTIC = 1.702;

  /// Keeps the noise of a whole sample from falling to nothing.
  private static final double LEAST_UNSEEN = 0.002;

  static double likelyHits(double hits, double rate) {
    return hits - LUCK * Math.sqrt(hits * (1 - rate));
  }

  /// The odds that such a segment ranked too low for a later draft's list, as a mean over what its
  /// picks score.
  double oddsOfMissing(PricedDraft draft) {
    Bar bar = draft.bars().getFirst();
    double leftOut = offers.bestScoreOff(draft.list(), bar);
    Run run = draft.search().best();
    int steps = run.unbarred().picks() > 0 ? run.unbarred().picks() : run.steps().size();
    double odds = 0;
    double scores = 0;
    for (Run.Step step : run.steps().subList(0, steps)) {
      double score = bar.scoreOf(step.gain(), step.price());
      if (score > 0) {
        double hits = step.gain() * rate;
        double likely = hits * leftOut / score;
        double needed = Math.max(fewest - 0.5, 2 * likely - likelyHits(likely, rate));
        double shortBy =
            2 * (Math.sqrt(needed) - Math.sqrt(BETTER * hits)) / Math.sqrt(1 + LEAST_UNSEEN - rate);
        odds += score * Math.min(MOST_ODDS, StrictMath.exp(LOGISTIC * shortBy));
        scores += score;
      }
    }
    return scores > 0 ? odds / scores : 1;
  }
}
