package reach.bench.check;

import java.util.List;

/// How one answer compares with the truth.
///
/// @param quality the true reach of its picks over that of exact greedy
/// @param error how far its reported reach or cost is from the true one, as a share of the true one
/// @param largest the quality of taking the largest candidates instead; NaN for a priced question
/// @param inBounds whether the true reach is within the answer's own bounds
public record Verdict(
    double quality, double error, double largest, boolean inBounds, List<String> broken) {

  public static double quality(long reach, long greedyReach) {
    return greedyReach == 0 ? 1 : (double) reach / greedyReach;
  }

  public static double error(long reported, long truth) {
    return (double) Math.abs(reported - truth) / Math.max(1, truth);
  }
}
