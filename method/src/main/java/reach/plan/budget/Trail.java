package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import reach.api.Billing;
import reach.plan.Best;
import reach.plan.Problem;

/// How far one of the yardstick's runs has been followed: its steps that are *sure*, and what each
/// rival would add to those. For one thread.
///
/// A rival that was left out of a sum keeps too high a gain. And the households of one sum all
/// count as paying its dearest pick's price. Both err in the rival's favour.
final class Trail {
  /// For each rival.
  static final int BYTES_EACH = 12;

  private final Problem problem;
  private final Billing billing;
  private final Rivals rivals;
  private final double worth;
  private final double money;
  private final int[] gains;
  private final long[] rebilled;
  private List<Run.Step> sure = List.of();

  /// What the sure steps leave of the money.
  private double left;

  private boolean barred;
  private int legs;

  Trail(Problem problem, Billing billing, Rivals rivals, double worth, double money) {
    this.problem = problem;
    this.billing = billing;
    this.rivals = rivals;
    this.worth = worth;
    this.money = money;
    gains = rivals.sizes().clone();
    rebilled = new long[gains.length];
    left = money;
  }

  double worth() {
    return worth;
  }

  int[] picks() {
    return sure.stream().mapToInt(Run.Step::segment).toArray();
  }

  double gain() {
    return sure.stream().mapToDouble(Run.Step::gain).sum();
  }

  /// How often it has been advanced.
  int legs() {
    return legs;
  }

  /// Whether the budget has barred the best segment at any step so far.
  boolean wasBarred() {
    return barred;
  }

  /// Takes newly covered households from some rivals.
  ///
  /// @param held how many of them the rival in each of those places holds
  /// @param dearest none of them pays more
  void cover(int[] places, int[] held, int dearest) {
    for (int i = 0; i < places.length; i++) {
      int place = places[i];
      gains[place] -= held[i];
      rebilled[place] += (long) held[i] * (billing.of(dearest, rivals.prices()[place]) - dearest);
    }
  }

  /// The places of the rivals that score more than this.
  BitSet above(double floor) {
    BitSet places = new BitSet();
    for (int place = 0; place < gains.length; place++) {
      places.set(place, score(place) > floor);
    }
    return places;
  }

  /// The places of up to `count` rivals that could be the next pick, the best first.
  int[] leaders(int count, BitSet skipped) {
    double[] scores = new double[gains.length];
    IntComparator order =
        (a, b) -> compare(scores[a], rivals.segments()[a], scores[b], rivals.segments()[b]);
    Best best = new Best(count, order);
    for (int place = 0; place < gains.length; place++) {
      scores[place] = score(place);
      if (scores[place] > 0 && cost(place) <= left && !skipped.get(place)) {
        best.offer(place);
      }
    }
    return best.take();
  }

  /// Goes on along a whole list while its steps lead every other rival, and returns them. The list
  /// must have the leader, so the first step needs no such lead.
  ///
  /// @param listed the places of the list's rivals
  List<Run.Step> advance(PricedGreedy greedy, BitSet listed) {
    int[] outsider = leaders(1, listed);
    List<Run.Step> steps = new ArrayList<>();
    Predicate<Run.Step> isSure =
        step ->
            (steps.isEmpty() || outsider.length == 0 || leads(step, outsider[0]))
                && steps.add(step);
    Run run = greedy.runWhile(worth, money, picks(), isSure, this::note);
    legs++;
    sure = run.steps();
    left = money - run.cost();
    barred |= run.barred();
    return steps;
  }

  private void note(int segment, int gain, long change) {
    int place = rivals.placeOf(segment);
    if (place >= 0) {
      gains[place] = gain;
      rebilled[place] = change;
    }
  }

  boolean hasEnded() {
    return sure.size() == problem.slots() || leaders(1, new BitSet()).length == 0;
  }

  /// The most that the whole run can add.
  ///
  /// @param dearest it picks only cheaper segments
  /// @param likely about the worth that spends the money
  double mostGain(double dearest, double likely) {
    var headroom =
        new Headroom(
            gains, rivals.prices(), place -> (double) Math.max(0, -rebilled[place]), gains.length);
    int slots = problem.slots() - sure.size();
    return gain() + headroom.most(dearest, left, slots, Double.POSITIVE_INFINITY, worth, likely);
  }

  private boolean leads(Run.Step step, int place) {
    return compare(step.score(worth), step.segment(), score(place), rivals.segments()[place]) < 0;
  }

  private int compare(double score, int segment, double otherScore, int other) {
    return score != otherScore
        ? Double.compare(otherScore, score)
        : problem.byName().compare(segment, other);
  }

  private double cost(int place) {
    return (double) ((long) gains[place] * rivals.prices()[place] + rebilled[place]);
  }

  private double score(int place) {
    return gains[place] - cost(place) / worth;
  }
}
