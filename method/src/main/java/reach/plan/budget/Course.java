package reach.plan.budget;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.function.ToDoubleFunction;
import reach.plan.Context;
import reach.plan.check.Allowance;

/// Decides by counted work which of the yardstick's runs a [PricedFollower] goes on with. Each is
/// given up alone, so one with too many rivals costs the others nothing. Runs go by their worths,
/// and costs are in pairs. For one follower.
final class Course {
  /// A run with little at stake is given up once all runs have taken
  /// [reach.plan.Budgets#trialPairs], and is not started if they would take half of that.
  private final double usualLimit;

  private final Allowance allowance;
  private final PricedDraft draft;
  private final RunBounds bounds;
  private final DoublePredicate hasStake;
  private final Set<Double> givenUp = new HashSet<>();
  private double spent;

  /// @param hasStake whether a run may take all of the allowance
  Course(
      Context context,
      Allowance allowance,
      PricedDraft draft,
      RunBounds bounds,
      DoublePredicate hasStake) {
    this.allowance = allowance;
    this.draft = draft;
    this.bounds = bounds;
    this.hasStake = hasStake;
    usualLimit = (double) context.budgets.trialPairs();
  }

  PricedDraft draft() {
    return draft;
  }

  RunBounds bounds() {
    return bounds;
  }

  /// Keeps as many of some runs as can be afforded together, and gives up the rest. Those with a
  /// stake come first, and then those whose bars let fewest rivals pass.
  ///
  /// @param forecast of following some, which is infinite if they cannot be held
  List<Run> admit(List<Run> runs, ToDoubleFunction<List<Run>> forecast) {
    List<Run> order =
        runs.stream()
            .sorted(
                Comparator.comparing((Run run) -> !hasStake.test(run.worth()))
                    .thenComparingDouble(run -> -draft.barAt(run.worth()).score()))
            .toList();
    int most = 0;
    // All the runs are tried first, and then only the first, as those are the usual answers.
    for (int tooMany = order.size() + 1, count = order.size(); most + 1 < tooMany; ) {
      if (canAfford(order.get(count - 1), forecast.applyAsDouble(order.subList(0, count)))) {
        most = count;
      } else {
        tooMany = count;
      }
      count = most == 0 ? 1 : (most + tooMany) / 2;
    }
    order.subList(most, order.size()).forEach(run -> giveUp(run.worth()));
    return order.subList(0, most);
  }

  private boolean canAfford(Run last, double cost) {
    return allowance.hasRoomFor(cost)
        && (hasStake.test(last.worth()) || spent + cost <= usualLimit / 2);
  }

  double firstSprint(double costOfSums) {
    return allowance.firstSprint(costOfSums);
  }

  double nextSprint(double last, double legs, double overhead, double pairCost) {
    return allowance.nextSprint(last, legs, overhead, pairCost);
  }

  double spent() {
    return spent;
  }

  boolean hasRoomFor(double cost) {
    return allowance.hasRoomFor(cost);
  }

  void spend(double cost) {
    spent += cost;
    allowance.spend(cost);
  }

  /// Counts a round, and says whether it may be asked.
  boolean affords(double cost) {
    spent += cost;
    return allowance.affords(cost);
  }

  /// Whether a run may go on. If it has become too dear, it is given up.
  boolean allows(double worth) {
    if (spent > usualLimit && !hasStake.test(worth)) {
      giveUp(worth);
    }
    return !givenUp.contains(worth) && !givenUp.contains(draft.search().yardstickAt(worth).worth());
  }

  void giveUp(double worth) {
    givenUp.add(worth);
  }

  boolean gaveUp() {
    return !givenUp.isEmpty();
  }

  boolean gaveUpAStake() {
    return givenUp.stream().anyMatch(hasStake::test);
  }
}
