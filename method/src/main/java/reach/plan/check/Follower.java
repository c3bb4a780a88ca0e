package reach.plan.check;

import static reach.plan.check.Contenders.Entry.segmentsOf;
import static reach.plan.check.Contenders.Entry.sum;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Counts;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.plan.check.Contenders.Entry;
import reach.plan.pick.Draft;
import reach.question.Audience;
import reach.question.Segments;

/// Follows exact greedy with bounded work, until a plan is proved. For one plan.
///
/// It keeps the contenders' exact [Gains]. A [Sprint] of the best drafts all the steps that are
/// left, and those that come before every other contender are greedy's own. The groups then sum the
/// households that those steps cover, which lowers the others. So each *leg* takes two rounds, and
/// gives a whole plan, exactly counted, that may replace the first. What it asks depends on the
/// snapshot alone. See journal/one-follower.md.
public final class Follower {
  private static final int USUAL_LEGS = 3;

  /// Up to so many picks are often greedy's own, so the first count checks them.
  private static final int FEW_PICKS = 32;

  /// The largest sprint should hold this many plans' households. Otherwise a [Race] costs less.
  private static final int SPRINT_PLANS = 8;

  /// A beaten plan gets all of greedy's reach if the first count costs under this many times
  /// [reach.plan.Budgets#cheapPairs].
  private static final double CHEAP_COST = 50;

  /// Candidates under the cutoff are not followed, and the bound takes it for greedy's gain at each
  /// later step. It is as high as it can be if that adds only this share to the plan's reach.
  private static final double CUTOFF_EXCESS = 0.015;

  /// A cutoff that leaves the plan in doubt is lowered to this part, or to half of that if it left
  /// no contender, less a few households. Lowering a small one by only one at a time would take a
  /// leg for each.
  private static final double LOWER_CUTOFF = 0.7;

  private static final int FEW_HOUSEHOLDS = 2;

  /// A tight bound would leave a plan at just the promise. So it asks for this share while each leg
  /// betters the plan by [#RISING], and of the target's size if it has no finished plan.
  private static final double CLOSE = 0.97;

  private static final double RISING = 1.01;

  private final Context context;
  private final Problem problem;
  private final Comparator<Entry> order;
  private final Outcome first;
  private final Supplier<Outcome> counted;
  private final Gains.Rows rows;
  private final Allowance allowance;

  /// Greedy's steps so far.
  private final List<Entry> taken = new ArrayList<>();

  /// The steps of the best draft that fills every slot.
  private List<Entry> bestSteps = List.of();

  private Follower(Context context, Outcome plan, Gains.Rows rows, Allowance allowance) {
    this.context = context;
    this.rows = rows;
    this.allowance = allowance;
    problem = context.problem;
    order = Contenders.order(problem.byName());
    first = plan;
    Supplier<long[]> counts =
        plan.counts().exact()
            ? plan.counts()::gains
            : context.source.count(
                problem.audience(), new Segments.Ranked(plan.picks()), context.circle);
    counted =
        () ->
            new Outcome(plan.picks(), Counts.exact(counts.get()), plan.households(), plan.pairs());
  }

  /// The plan or a better one, which is proved unless that would cost too much. It starts only if
  /// the work should fit: first by the sizes that are at hand, and then by the contenders' own.
  static Outcome check(Context context, Outcome plan, Gains.Rows rows, Allowance allowance) {
    Problem problem = context.problem;
    long cutoff = cutoffOf(problem, plan);
    double reach = (double) ownReach(problem, plan);
    double least = Roster.leastLists(problem.pool(), cutoff);
    allowance.spend(allowance.costOfRoster(cutoff));
    if (!plan.counts().exact()) {
      allowance.spend(Math.min(rows.cost(reach), sizeOf(context, plan.picks())));
    }
    if (!allowance.hasRoomFor(
        costOfLegs(problem, rows, reach, least) + costOfSprint(context, least))) {
      return plan;
    }
    Roster roster = Roster.of(context, cutoff, rows);
    double cost =
        costOfLegs(problem, rows.inPages(context, roster.segments().length), reach, roster.lists())
            + costOfSprint(context, roster.lists())
            + Sums.CONTENDER_COST * roster.segments().length;
    return allowance.hasRoomFor(cost)
        ? new Follower(context, plan, rows, allowance).follow(roster, Proof.PROMISED)
        : plan;
  }

  /// The same for a plan that lost its challenge. It is left to a [Race] if it has few picks, or if
  /// sprints could hold too few of them.
  public static Outcome checkBeaten(Context context, Outcome plan) {
    Problem problem = context.problem;
    var rows = new Gains.Rows(problem.guessHouseholds(), problem.meanDegree());
    double cost = costToOpen(problem, rows, cutoffOf(problem, plan));
    if (problem.slots() <= FEW_PICKS
        || SPRINT_PLANS * ownReach(problem, plan) > Sprint.mostPairs(context)
        || !Allowance.raised(context).hasRoomFor(cost)) {
      return plan;
    }
    double share = cost < CHEAP_COST * context.budgets.cheapPairs() ? 1 : CLOSE;
    return raised(context, plan, rows.degree(), share);
  }

  /// The same with no test of the work ahead, on [Allowance#raised].
  ///
  /// @param degree a guess at the length of the rows that greedy covers
  /// @param share of greedy's reach
  public static Outcome raised(Context context, Outcome plan, double degree, double share) {
    var rows = new Gains.Rows(context.problem.guessHouseholds(), degree);
    long cutoff = cutoffOf(context.problem, plan);
    Allowance allowance = Allowance.raised(context);
    allowance.spend(Roster.guessRanking(context.problem.pool(), cutoff));
    return new Follower(context, plan, rows, allowance)
        .follow(Roster.of(context, cutoff, rows), share);
  }

  /// A guess at what it would cost to follow greedy in place of a draft, in pairs.
  public static double costAfter(Context context, Draft draft) {
    Problem problem = context.problem;
    double rate = draft.sample().rate();
    long cutoff = (long) (LOWER_CUTOFF * draft.lastGain() / rate);
    var rows = new Gains.Rows(problem.guessHouseholds(), draft.list().degree());
    long included = Arrays.stream(draft.covers(), 0, problem.include().length).sum();
    double reach = (double) (draft.covered() - included) / rate;
    return Roster.guessRanking(problem.pool(), cutoff)
        + costOfLegs(problem, rows, reach, Roster.guessLists(problem.pool(), cutoff))
        + Race.costOfTarget(context);
  }

  /// What counting the contenders costs, and then summing all that a plan's own steps reach.
  private static double costOfLegs(Problem problem, Gains.Rows rows, double reach, double lists) {
    return Gains.costToOpen(problem, rows, lists) + Math.min(rows.cost(reach), USUAL_LEGS * lists);
  }

  private static double costOfSprint(Context context, double lists) {
    return Sprint.PAIR_COST * Math.min(lists, Sprint.mostPairs(context));
  }

  private static double costToOpen(Problem problem, Gains.Rows rows, long cutoff) {
    return Roster.guessRanking(problem.pool(), cutoff)
        + Gains.costToOpen(problem, rows, Roster.guessLists(problem.pool(), cutoff));
  }

  private static long ownReach(Problem problem, Outcome plan) {
    return Arrays.stream(plan.counts().gains()).skip(problem.include().length).sum();
  }

  private static double sizeOf(Context context, int[] segments) {
    return Arrays.stream(segments).mapToDouble(context::sizeAtMost).sum();
  }

  /// Whether the pool's mean segment is like both some picks and its largest segments.
  public static boolean isCrowd(Context context, int[] picks) {
    Candidates pool = context.problem.pool();
    int[] largest = SegmentLists.first(pool.largest(), context.problem.slots());
    return 2 * pool.pairsAtMost() / (double) pool.count()
        >= Math.max(
            sizeOf(context, picks) / Math.max(1, picks.length),
            sizeOf(context, largest) / Math.max(1, largest.length));
  }

  /// See [#CUTOFF_EXCESS].
  private static long cutoffOf(Problem problem, Outcome plan) {
    long[] own =
        Arrays.stream(plan.counts().gains()).skip(problem.include().length).sorted().toArray();
    long[] steps = new long[Math.max(problem.slots(), own.length)];
    System.arraycopy(own, 0, steps, steps.length - own.length, own.length);
    double raised = CUTOFF_EXCESS * (double) plan.counts().reach();
    int count = 0;
    do {
      raised += (double) steps[count++];
    } while (count < steps.length && raised / count > (double) steps[count]);
    return (long) Math.max(0, Math.min(raised / count, (double) steps[steps.length - 1] - 1));
  }

  /// The best plan that it knows, once that has a share of greedy's reach or the work is spent.
  private Outcome follow(Roster roster, double share) {
    long cutoff = roster.cutoff();
    allowance.spend(
        Gains.costToOpen(problem, rows.inPages(context, roster.segments().length), roster.lists()));
    boolean isCheap = roster.lists() < CHEAP_COST * context.budgets.cheapPairs();
    int[] picks = SegmentLists.without(first.picks(), problem.include());
    int[] guess = picks.length <= FEW_PICKS ? picks : new int[0];
    Gains gains = new Gains(context, open(), roster, rows, guess);
    taken.addAll(gains.confirmed);
    if (!taken.isEmpty() && isShown(share, gains, Long.MAX_VALUE)) {
      return best();
    }
    double budget = allowance.firstSprint(gains.costToCover((double) first.counts().reach()));
    for (int legs = 1; ; legs++) {
      Gains.Leaders racers = gains.leaders(Math.min(budget, Sprint.mostPairs(context)));
      List<Entry> draft = sprint(racers);
      List<Entry> sure =
          draft.stream().takeWhile(step -> order.compare(step, racers.outsider()) < 0).toList();
      long earlier = best().counts().reach();
      if (draft.size() == left() && sum(taken) + sum(draft) > sum(bestSteps)) {
        bestSteps = Stream.concat(taken.stream(), draft.stream()).toList();
      }
      boolean rising = (double) best().counts().reach() > RISING * (double) earlier;
      double wanted = Math.max(share, isCheap && isBeaten() ? 1 : rising ? CLOSE : 0);
      Audience before = open();
      taken.addAll(sure);
      long next = racers.outsider().gain();
      if (left() == 0 || next == 0) {
        return better(Race.greedy(context, counted.get(), taken));
      }
      if (isShown(wanted, gains, next) || legs == Allowance.MOST_LEGS) {
        return best();
      }
      if (racers.entries().size() < gains.size()) {
        double cost = gains.costToCover((double) sum(sure));
        if (!allowance.affords(cost)) {
          return best();
        }
        // The rows that greedy covers can be far longer than the target's.
        long pairs = gains.cover(before.within(segmentsOf(sure)), (double) sum(sure));
        allowance.spend(Math.max(0, (double) pairs - cost));
        double legsToCome = (double) left() / Math.max(1, sure.size());
        budget = allowance.nextSprint(budget, legsToCome, cost, Sprint.PAIR_COST);
        if (isShown(wanted, gains, next)) {
          return best();
        }
      } else {
        double lower = gains.size() == 0 ? LOWER_CUTOFF / 2 : LOWER_CUTOFF;
        cutoff = Math.max(0, (long) (lower * (double) cutoff) - FEW_HOUSEHOLDS);
        double opening = costToOpen(problem, rows, cutoff) + allowance.costOfRoster(cutoff);
        if (!allowance.affords(opening + gains.costToCover((double) sum(taken)))) {
          return best();
        }
        gains = new Gains(context, open(), Roster.of(context, cutoff, rows), rows, new int[0]);
        budget *= 2;
      }
    }
  }

  /// Whether a sprint has shown that a finished plan's ties mattered.
  private boolean isBeaten() {
    return first.standing() == Outcome.Standing.SOUND
        && (double) best().counts().reach() >= Guard.SIGN * (double) counted.get().counts().reach();
  }

  /// Greedy among some contenders, for all the steps that are left.
  private List<Entry> sprint(Gains.Leaders leaders) {
    List<Entry> racers = leaders.entries();
    if (racers.isEmpty() || sum(racers) > Sprint.mostPairs(context)) {
      // Only the best contender is ever too large to hold, and its gain is known.
      return racers;
    }
    allowance.spend(
        Allowance.costOfColumns(Sprint.PAIR_COST * (double) sum(racers), racers.size()));
    Sprint.Result draft = new Sprint(context, racers).draft(open(), left());
    long more =
        Gains.mostOf(problem.slots(), draft.gainsLeft(), leaders.outsider().gain(), Long.MAX_VALUE);
    context.ceiling.limitBest((double) (covered() + sum(draft.picks()) + more));
    return draft.picks();
  }

  /// Lowers the ceilings, and says whether the best plan has a share of greedy's.
  ///
  /// @param next no candidate adds more to the steps so far
  private boolean isShown(double share, Gains gains, long next) {
    long covered = covered();
    context.ceiling.limitBest((double) (covered + gains.mostOf(problem.slots(), next)));
    double bound = (double) (covered + gains.mostOf(left(), next));
    context.ceiling.limitGreedy(bound);
    double ofOthers = first.standing() == Outcome.Standing.UNFINISHED ? CLOSE : 0;
    double wanted = Math.min(share * bound, Math.max(share, ofOthers) * context.ceiling.greedy());
    return wanted <= (double) best().counts().reach();
  }

  /// By the included segments and greedy's steps so far.
  private long covered() {
    long[] gains = counted.get().counts().gains();
    return Arrays.stream(gains, 0, problem.include().length).sum() + sum(taken);
  }

  private Outcome best() {
    return better(Race.withSteps(context, counted.get(), bestSteps));
  }

  private Outcome better(Outcome other) {
    Outcome own = counted.get();
    return other.counts().reach() > own.counts().reach() ? other : own;
  }

  private int left() {
    return problem.slots() - taken.size();
  }

  private Audience open() {
    return problem.audience().without(problem.include()).without(segmentsOf(taken));
  }
}
