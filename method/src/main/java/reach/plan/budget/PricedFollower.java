package reach.plan.budget;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.plan.check.Allowance;
import reach.plan.check.Proof;
import reach.plan.check.Sums;
import reach.plan.pick.Shortlist;
import reach.question.Audience;

/// Follows the yardstick's runs as a [reach.plan.check.Follower] follows plain greedy, with the
/// same [Sums]. A [Course] says which it can afford. For one plan.
///
/// Each run has a [Trail]. One *leg* serves them all: it fetches the whole columns of their
/// leaders, and makes each run on those. The steps that lead every other rival are the yardstick's
/// own, and the groups sum the households that they cover. A run is left once it ends, or once the
/// best draft has 95% of what it could reach. See journal/priced-follower.md.
final class PricedFollower {
  /// A unit of greedy's work costs as much as so many pairs in a sum.
  private static final double WALK_COST = 2;

  /// A run's pace shows after so many legs. It seldom can be left before this share of its steps.
  private static final int PACED_LEGS = 3;

  private static final double LEFT_AFTER = 0.5;

  /// The draft may spend all of the budget, so only a run that reaches this many times as much
  /// replaces it.
  private static final double AHEAD = 1 / WorthSearch.YARDSTICK;

  /// The steps of a run that one leg made sure.
  private record Stride(Trail trail, List<Run.Step> steps) {}

  /// A run's worth, and the whole columns of its picks and of the segments that every list has.
  private record Leader(double worth, Shortlist list) {}

  private final Context context;
  private final Problem problem;
  private final Fitter fitter;
  private final PricedDraft draft;
  private final Giants giants;
  private final Sums sums;
  private final Course course;
  private final Rivals rivals;
  private final Sprinter sprinter;

  /// The segments that every list has.
  private final int[] kept;

  /// What each rival holds of the included segments' households.
  private final int[] included;

  /// Whether the budget barred each run, where following showed that. Otherwise the sample says.
  private final Map<Double, Boolean> barred = new HashMap<>();

  /// The runs that have ended, been left, or shown themselves too slow.
  private final Set<Double> finished = new HashSet<>();

  private List<Trail> trails = List.of();

  /// The followed run that is furthest ahead of the draft, if any is.
  private @Nullable Leader leader;

  /// What the draft's picks or the leader's add within the yardstick's money, once a sprint has
  /// shown that.
  private OptionalDouble bestGain = OptionalDouble.empty();

  private PricedFollower(
      Context context,
      Fitter fitter,
      Course course,
      Giants giants,
      Sums sums,
      Rivals rivals,
      int[] kept) {
    this.context = context;
    this.fitter = fitter;
    this.course = course;
    this.sums = sums;
    this.rivals = rivals;
    this.kept = kept;
    problem = context.problem;
    draft = course.draft();
    sprinter = new Sprinter(context, fitter, draft, rivals, course);
    included =
        problem.include().length == 0
            ? new int[rivals.count()]
            : sums.of(
                problem.audience().within(problem.include()),
                (double) draft.included().reach(),
                rivals.segments());
    this.giants = giants.with(rivals.prices(), place -> rivals.sizes()[place] - included[place]);
  }

  /// Returns a draft on whole columns if a run was ahead of the course's, and otherwise that one.
  ///
  /// @param wanted segments that every list should have
  static PricedDraft follow(
      Context context, Fitter fitter, Scout scout, Course course, Giants giants, int[] wanted) {
    Problem problem = context.problem;
    PricedDraft draft = course.draft();
    int[] kept = Arrays.stream(SegmentLists.without(wanted, problem.include())).sorted().toArray();
    var sums = new Sums(context, problem.meanDegree());
    PricedDraft best =
        new Muster(context, scout, course, sums, fitter.tariff().prices(), kept)
            .rivalsOf(course.bounds().openRuns(draft, giants))
            .map(rivals -> new PricedFollower(context, fitter, course, giants, sums, rivals, kept))
            .map(PricedFollower::follow)
            .orElse(draft);
    context.memory.hold(Memory.Use.RACE, 0);
    return best;
  }

  private PricedDraft follow() {
    double budget = course.firstSprint(sums.cost(draft.reach(), rivals.segments()));
    for (int legs = 1; renewTrails(); legs++) {
      double before = course.spent();
      Sprinter.Sprint sprint = sprinter.next(kept, trails, budget);
      if (sprint == null) {
        break;
      }
      Map<Audience, List<Stride>> strides = advance(sprint);
      double costOfLeaders = sprinter.shareOfLeaders(sprint) * (course.spent() - before);
      if (legs == Allowance.MOST_LEGS || !cover(strides, sprint.places())) {
        draftTheRest(sprint);
        break;
      }
      if (!strides.isEmpty()) {
        double overhead = course.spent() - before - costOfLeaders;
        double pairCost = costOfLeaders / budget;
        budget =
            sprinter.canGrowToAll(pairCost)
                ? 2 * budget
                : course.nextSprint(budget, legsToCome(strides), overhead, pairCost);
        giveUpTheSlow(overhead + Math.min(costOfLeaders, pairCost * budget));
      }
    }
    trails.stream()
        .filter(trail -> !finished.contains(trail.worth()) && !leaves(trail))
        .forEach(trail -> course.giveUp(trail.worth()));
    if (leader == null) {
      draft.reserve(context.memory);
      return draft;
    }
    return fitter.atWorth(leader.list, leader.worth);
  }

  /// How many more legs the slowest run would take at the last one's pace.
  private double legsToCome(Map<Audience, List<Stride>> strides) {
    return strides.values().stream()
        .flatMap(List::stream)
        .mapToDouble(
            stride ->
                (double) (stepsOf(stride.trail) - stride.trail.picks().length)
                    / stride.steps.size())
        .reduce(1, Math::max);
  }

  /// How many steps a whole run takes on the sample.
  private int stepsOf(Trail trail) {
    return draft.search().yardstickAt(trail.worth()).steps().size();
  }

  /// In a crowd of like segments, a leg may make only one step sure. A run is given up as soon as
  /// its pace shows that it would use up the allowance, even with smaller sprints.
  private void giveUpTheSlow(double costOfALeg) {
    for (Trail trail : trails) {
      int steps = trail.picks().length;
      double legs = (LEFT_AFTER * stepsOf(trail) - steps) * trail.legs() / Math.max(1, steps);
      if (trail.legs() >= PACED_LEGS
          && !finished.contains(trail.worth())
          && !course.hasRoomFor(legs * costOfALeg)
          && !leaves(trail)) {
        course.giveUp(trail.worth());
        finished.add(trail.worth());
      }
    }
  }

  /// Bisects the worth by what is now known, and says whether any run is still to be followed.
  private boolean renewTrails() {
    List<Trail> old =
        trails.stream()
            .filter(trail -> !finished.contains(trail.worth()) && !leaves(trail))
            .toList();
    List<Trail> open = new ArrayList<>();
    for (double worth : fitter.worths().tried(this::isBarred)) {
      if (!finished.contains(worth)
          && !isCloseTo(course.bounds().most(draft, worth))
          && !hasStandIn(worth, open)
          && course.allows(worth)) {
        old.stream()
            .filter(trail -> trail.worth() == worth)
            .findAny()
            .or(() -> Optional.of(start(worth)).filter(trail -> !leaves(trail)))
            .ifPresent(open::add);
      }
    }
    trails = open;
    long drafts = draft.list().bytes() + (leader == null ? 0 : leader.list.bytes());
    context.memory.hold(
        Memory.Use.RACE,
        drafts + (Rivals.BYTES_EACH + Trail.BYTES_EACH * (open.size() + 2L)) * rivals.count());
    return !open.isEmpty();
  }

  /// The bisection's last runs are nearly the same. With large picks, they would use up the
  /// allowance before any run had ended, so one stands for those like it.
  private boolean hasStandIn(double worth, List<Trail> open) {
    return draft.pairsOf(draft.picks()) > context.budgets.cheapPairs()
        && Stream.concat(finished.stream(), open.stream().map(Trail::worth))
            .map(draft.search()::yardstickAt)
            .anyMatch(other -> other.isLike(draft.search().yardstickAt(worth), Run.NEAR));
  }

  private boolean isBarred(double worth) {
    Run sampled = draft.search().yardstickAt(worth);
    return barred.getOrDefault(worth, sampled.barred()) || giants.bar(sampled);
  }

  private Trail start(double worth) {
    var trail = new Trail(problem, fitter.tariff().billing(), rivals, worth, fitter.yardstick());
    trail.cover(
        IntStream.range(0, included.length).toArray(), included, draft.included().highest());
    return trail;
  }

  /// Takes each run's sure steps, and returns those of the runs that go on, by what they cover.
  private Map<Audience, List<Stride>> advance(Sprinter.Sprint sprint) {
    long work = sprint.greedy().work();
    if (bestGain.isEmpty()) {
      int[] own = draft.search().best().picks();
      bestGain = OptionalDouble.of((double) sprint.greedy().gainWithin(own, fitter.yardstick()));
    }
    Map<Audience, List<Stride>> strides = new LinkedHashMap<>();
    for (Trail trail : trails) {
      if (leaves(trail)) {
        continue;
      }
      Audience open = problem.audience().without(problem.include()).without(trail.picks());
      List<Run.Step> steps = trail.advance(sprint.greedy(), sprint.places());
      offer(sprint, trail.worth(), trail.picks(), trail.gain());
      if (steps.isEmpty() || trail.hasEnded()) {
        finished.add(trail.worth());
        barred.put(trail.worth(), trail.wasBarred());
      } else {
        int[] picks = steps.stream().mapToInt(Run.Step::segment).sorted().toArray();
        strides
            .computeIfAbsent(open.within(picks), _ -> new ArrayList<>())
            .add(new Stride(trail, steps));
      }
    }
    course.spend(WALK_COST * (double) (sprint.greedy().work() - work));
    return strides;
  }

  /// Says whether all the sums could be afforded.
  private boolean cover(Map<Audience, List<Stride>> strides, BitSet listed) {
    for (Map.Entry<Audience, List<Stride>> same : strides.entrySet()) {
      if (!cover(same.getKey(), same.getValue(), listed)) {
        return false;
      }
    }
    return true;
  }

  /// Has the groups sum what some strides of the same picks cover. Rivals that are under a run's
  /// bar are left out.
  private boolean cover(Audience covered, List<Stride> same, BitSet listed) {
    List<Trail> open = same.stream().map(Stride::trail).filter(trail -> !leaves(trail)).toList();
    BitSet wanted = new BitSet();
    open.forEach(trail -> wanted.or(trail.above(draft.barAt(trail.worth()).score())));
    wanted.andNot(listed);
    int[] places = wanted.stream().toArray();
    int[] segments = rivals.at(places);
    List<Run.Step> steps = same.getFirst().steps;
    double households = steps.stream().mapToDouble(Run.Step::gain).sum();
    if (!course.affords(sums.cost(households, segments))) {
      return false;
    }
    int[] held = sums.of(covered, households, segments);
    int dearest = steps.stream().mapToInt(Run.Step::price).max().orElse(0);
    open.forEach(trail -> trail.cover(places, held, dearest));
    return true;
  }

  /// Leaves a run if the best draft has the promised share of all that it could reach.
  private boolean leaves(Trail trail) {
    double gain = trail.mostGain(fitter.dearestAt(trail.worth()), draft.search().worth());
    if (!isCloseTo((double) draft.included().reach() + gain)) {
      return false;
    }
    finished.add(trail.worth());
    if (trail.wasBarred()) {
      barred.put(trail.worth(), true);
    }
    return true;
  }

  private boolean isCloseTo(double reach) {
    double secured =
        bestGain.isEmpty()
            ? draft.secured(context.source.hindsight())
            : draft.secured((double) draft.included().reach() + bestGain.getAsDouble());
    return secured >= Proof.PROMISED * reach;
  }

  private void offer(Sprinter.Sprint sprint, double worth, int[] picks, double gain) {
    if (gain > (leader == null ? AHEAD : 1) * bestGain.orElseThrow()) {
      bestGain = OptionalDouble.of(gain);
      leader =
          new Leader(worth, sprint.list().only(SegmentLists.join(problem.include(), kept, picks)));
    }
  }

  /// Where the work is spent, the last sprint drafts the rest of each run.
  private void draftTheRest(Sprinter.Sprint sprint) {
    for (Trail trail : trails) {
      Run run = sprint.greedy().run(trail.worth(), fitter.yardstick(), /* barredByAny= */ true);
      offer(sprint, run.worth(), run.picks(), run.gain());
    }
  }
}
