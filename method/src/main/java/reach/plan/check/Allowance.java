package reach.plan.check;

import reach.plan.Context;

/// The counted work that following greedy may take, with prices or without. Costs are in pairs. For
/// one plan.
public final class Allowance {
  /// Following ends after so many legs.
  public static final int MOST_LEGS = 40;

  /// Or after this many times [reach.plan.Budgets#trialPairs].
  private static final double LIMIT = 16;

  /// A plan that is known to be behind, or that sketches cannot settle, may take this many times
  /// [reach.plan.Budgets#cheapPairs].
  private static final double MOST_COST = 1_600;

  /// The first sprint costs this many times [reach.plan.Budgets#cheapPairs], and none costs less
  /// than its two rounds.
  private static final double FIRST_SPRINT = 5;

  private static final double LEAST_SPRINT = 2;

  /// Each leg may read all the contenders' lists again, so the first sprint also costs at least
  /// this part of that.
  private static final double OF_THE_SUMS = 1 / 6.0;

  private final Context context;
  private final double limit;
  private final boolean isRaised;
  private double spent;

  public Allowance(Context context) {
    this(context, LIMIT * (double) context.budgets.trialPairs(), /* isRaised= */ false);
  }

  private Allowance(Context context, double limit, boolean isRaised) {
    this.context = context;
    this.limit = limit;
    this.isRaised = isRaised;
  }

  /// See [#MOST_COST].
  static Allowance raised(Context context) {
    return new Allowance(context, MOST_COST * context.budgets.cheapPairs(), /* isRaised= */ true);
  }

  /// What fetching some columns costs.
  public static double costOfColumns(double pairs, int columns) {
    return pairs + Race.LIST_COST * columns;
  }

  /// See [Roster#cost]. A plan with a raised allowance has no cheaper way on, so the size of its
  /// pool does not stop it.
  double costOfRoster(long cutoff) {
    return isRaised ? 0 : Roster.cost(context.problem.pool(), cutoff);
  }

  /// @param costOfSums for all that a plan covers
  public double firstSprint(double costOfSums) {
    return Math.max(FIRST_SPRINT * context.budgets.cheapPairs(), OF_THE_SUMS * costOfSums);
  }

  /// Each sprint is twice the last while the steps go quickly. Where each pick decides the next, a
  /// large one settles hardly more than a small one, so all the legs to come get half of what is
  /// left. None costs less than the rest of its leg.
  ///
  /// @param legs how many more there would be at the last one's pace
  /// @param overhead what a leg costs however small its sprint is
  /// @param pairCost what each pair of a sprint costs
  public double nextSprint(double last, double legs, double overhead, double pairCost) {
    double fair = Math.max(overhead, (limit - spent) / 2 / legs) / pairCost;
    return Math.min(2 * last, Math.max(LEAST_SPRINT * context.budgets.cheapPairs(), fair));
  }

  public void spend(double cost) {
    spent += cost;
  }

  /// Whether so much more work would be within the limit. It counts nothing.
  public boolean hasRoomFor(double cost) {
    return spent + cost + Race.costOfTarget(context) <= limit;
  }

  /// Counts a round, and says whether it may be asked.
  public boolean affords(double cost) {
    spent += cost + Race.costOfTarget(context);
    return spent <= limit;
  }
}
