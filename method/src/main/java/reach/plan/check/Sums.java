package reach.plan.check;

import java.util.Arrays;
import java.util.function.Function;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.question.Audience;
import reach.question.Question;

/// Has the groups sum some households for each of a follower's contenders, so no row is sent. They
/// read those rows or the contenders' lists, whichever is less work. Costs are in pairs.
///
/// @param degree a guess at the length of a row
public record Sums(Context context, double degree) {
  /// Listing and ranking a contender costs about as much as this many pairs.
  static final double CONTENDER_COST = 20;

  /// For about so many households, with the gateway's part.
  public double cost(double households, int[] segments) {
    return costAtGroups(households, segments) + CONTENDER_COST * segments.length;
  }

  double costAtGroups(double households, int[] segments) {
    Candidates pool = context.problem.pool();
    double pairs = (double) Arrays.stream(segments).mapToLong(pool::sizeBound).sum();
    return Math.min(
        households * (Race.ROW_COST + degree), Allowance.costOfColumns(pairs, segments.length));
  }

  /// How many of an audience's households each of some ascending segments holds.
  ///
  /// @param households a guess at the audience's
  public int[] of(Audience audience, double households, int[] segments) {
    return inPages(
        segments,
        some ->
            Race.ask(
                context,
                new Question.Shares(audience, new int[0], some, context.circle),
                costAtGroups(households, some),
                /* background= */ false));
  }

  /// The counts of some segments, which are asked for a page at a time.
  public int[] inPages(int[] segments, Function<int[], long[]> countsOf) {
    int[] all = new int[segments.length];
    int page = Math.min(Question.Shares.mostWithoutADraft(), context.budgets.pageWeight());
    for (int from = 0; from < segments.length; from += page) {
      long[] counts =
          countsOf.apply(
              Arrays.copyOfRange(segments, from, Math.min(segments.length, from + page)));
      for (int i = 0; i < counts.length; i++) {
        all[from + i] = Math.toIntExact(counts[i]);
      }
    }
    return all;
  }
}
