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

  /// A cutoff that leaves the plan in doubt is lowered to this part, less a few households.
  /// Lowering a small one by only one at a time would take a leg for each.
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
  private final double degree;
  private final Allowance allowance;

  /// Greedy's steps so far.
  private final List<Entry> taken = new ArrayList<>();

  /// The steps of the best draft that fills every slot.
  private List<Entry> bestSteps = List.of();

  /// @param degree a guess at the length of the rows that greedy covers
  public Follower(Context context, Outcome plan, double degree) {
    this.context = context;
    this.degree = degree;
    allowance = Allowance.raised(context);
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

  /// The plan or a better one, which is proved unless that would cost too much.
  public static Outcome check(Context context, Outcome plan) {
    if (Proof.of(context, plan.picks(), plan.counts()).proved()) {
      return plan;
    }
    return new FollowerGate(context, plan)
        .admit()
        .map(degree -> new Follower(context, plan, degree).follow(Proof.PROMISED))
        .orElse(plan);
  }

  /// The same for a plan that lost its challenge, which needs no gate. It is left to a [Race] if it
  /// has few picks, or if sprints could hold too few of them.
  public static Outcome checkBeaten(Context context, Outcome plan) {
    Problem problem = context.problem;
    long reach = Arrays.stream(plan.counts().gains()).skip(problem.include().length).sum();
    double cost = Gains.costToOpen(problem, cutoffOf(problem, plan), problem.meanDegree());
    double cheap = context.budgets.cheapPairs();
    if (problem.slots() <= FEW_PICKS
        || SPRINT_PLANS * reach > Sprint.mostPairs(context)
        || cost > Allowance.MOST_COST * cheap) {
      return plan;
    }
    return new Follower(context, plan, problem.meanDegree())
        .follow(cost < CHEAP_COST * cheap ? 1 : CLOSE);
  }

  /// A guess at what it would cost to follow greedy in place of a draft, in pairs.
  public static double costAfter(Context context, Draft draft) {
    double rate = draft.sample().rate();
    long cutoff = (long) (LOWER_CUTOFF * draft.lastGain() / rate);
    double degree = draft.list().degree();
    long included = Arrays.stream(draft.covers(), 0, context.problem.include().length).sum();
    double rows = (double) (draft.covered() - included) / rate * (Race.ROW_COST + degree);
    return Gains.costToOpen(context.problem, cutoff, degree)
        + Math.min(rows, USUAL_LEGS * Gains.costOfLists(context.problem.pool(), cutoff))
        + Race.costOfTarget(context);
  }

  /// Whether a plan like this draft would be followed whatever its rows cost, if ties put it in
  /// doubt.
  public static boolean admitsAtOnce(Context context, Draft draft) {
    double rate = draft.sample().rate();
    long[] gains = Arrays.stream(draft.covers()).map(gain -> Math.round(gain / rate)).toArray();
    return new FollowerGate(context, draft.outcome(draft.picks(), Counts.exact(gains)))
        .admitsAtOnce();
  }

  /// Whether the pool's mean segment is like both some picks and its largest segments.
  public static boolean isCrowd(Context context, int[] picks) {
    Candidates pool = context.problem.pool();
    int[] largest = SegmentLists.first(pool.largest(), context.problem.slots());
    return 2 * pool.pairsAtMost() / (double) pool.count()
        >= Math.max(FollowerGate.meanSize(context, picks), FollowerGate.meanSize(context, largest));
  }

  /// See [#CUTOFF_EXCESS].
  static long cutoffOf(Problem problem, Outcome plan) {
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
  public Outcome follow(double share) {
    long cutoff = cutoffOf(problem, first);
    allowance.spend(Gains.costToOpen(problem, cutoff, degree));
    int[] picks = SegmentLists.without(first.picks(), problem.include());
    int[] guess = picks.length <= FEW_PICKS ? picks : new int[0];
    Gains gains = new Gains(context, open(), cutoff, degree, guess);
    taken.addAll(gains.confirmed);
    if (!taken.isEmpty() && isShown(share, gains, Long.MAX_VALUE)) {
      return best();
    }
    double budget = allowance.firstSprint(gains.costToCover((double) first.counts().reach()));
    for (int legs = 1; ; legs++, budget *= 2) {
      Gains.Leaders racers = gains.leaders(Math.min(budget, Sprint.mostPairs(context)));
      List<Entry> draft = sprint(racers);
      List<Entry> sure =
          draft.stream().takeWhile(step -> order.compare(step, racers.outsider()) < 0).toList();
      long earlier = best().counts().reach();
      if (draft.size() == left() && sum(taken) + sum(draft) > sum(bestSteps)) {
        bestSteps = Stream.concat(taken.stream(), draft.stream()).toList();
      }
      boolean rising = (double) best().counts().reach() > RISING * (double) earlier;
      double wanted = rising ? Math.max(share, CLOSE) : share;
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
        if (!allowance.affords(gains.costToCover((double) sum(sure)))) {
          return best();
        }
        gains.cover(before.within(segmentsOf(sure)), (double) sum(sure));
        if (isShown(wanted, gains, next)) {
          return best();
        }
      } else {
        cutoff = Math.max(0, (long) (LOWER_CUTOFF * (double) cutoff) - FEW_HOUSEHOLDS);
        if (!allowance.affords(
            Gains.costToOpen(problem, cutoff, degree) + gains.costToCover((double) sum(taken)))) {
          return best();
        }
        gains = new Gains(context, open(), cutoff, degree, new int[0]);
      }
    }
  }

  /// Greedy among some contenders, for all the steps that are left.
  private List<Entry> sprint(Gains.Leaders leaders) {
    List<Entry> racers = leaders.entries();
    if (racers.isEmpty() || sum(racers) > Sprint.mostPairs(context)) {
      // Only the best contender is ever too large to hold, and its gain is known.
      return racers;
    }
    allowance.spend(Allowance.costOfColumns((double) sum(racers), racers.size()));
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
