package reach.plan.budget;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.plan.check.Allowance;
import reach.plan.check.FollowerGate;
import reach.plan.check.Proof;
import reach.plan.check.Sums;
import reach.plan.pick.Shortlist;
import reach.question.Audience;

/// Follows the yardstick's runs as a [reach.plan.check.Follower] follows plain greedy, with the
/// same [Sums] and [Allowance]. For one plan.
///
/// Each run has a [Trail]. One *leg* serves them all: it fetches the whole columns of their
/// leaders, and makes each run on those. The steps that lead every other rival are the yardstick's
/// own, and the groups sum the households that they cover. A run is left once it ends, or once the
/// best draft has 95% of what it could reach. See journal/priced-follower.md.
final class PricedFollower {
  /// The largest sprint must hold this many times the pairs of the draft's picks.
  private static final int SPRINT_PLANS = 3;

  /// There may be this many times [reach.plan.Budgets#hugePool] rivals once they are counted, and
  /// this many before.
  private static final int MOST_RIVALS = 2;

  private static final int MOST_COUNTED = 25;

  /// A plan that ignores costs may replace the best draft from 2% behind, so that needs this share.
  private static final double CLOSE = 0.97;

  /// Where runs are dear, the worths of those that are followed differ by this factor.
  private static final double APART = 1.25;

  sealed interface Result {}

  /// No run is left that could be far ahead of this draft, which is on whole columns.
  record Settled(PricedDraft best) implements Result {}

  /// Following was too dear to start or to finish.
  ///
  /// @param picks the best that it found, if it started
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Unsettled(int[] picks) implements Result {}

  private static final Result REFUSED = new Unsettled(new int[0]);

  /// The steps of a run that one leg made sure.
  private record Stride(Trail trail, List<Run.Step> steps) {}

  private final Context context;
  private final Problem problem;
  private final Fitter fitter;
  private final PricedDraft draft;
  private final Giants giants;
  private final Sums sums;
  private final Allowance allowance;
  private final Rivals rivals;
  private final Sprinter sprinter;

  /// The segments that every list has.
  private final int[] kept;

  /// What each rival holds of the included segments' households.
  private final int[] included;

  /// Whether the budget barred each run, where following showed that. Otherwise the sample says.
  private final Map<Double, Boolean> barred = new HashMap<>();

  private final Set<Double> finished = new HashSet<>();
  private List<Trail> trails = List.of();
  private @Nullable PricedDraft best;

  private PricedFollower(
      Context context,
      Fitter fitter,
      PricedDraft draft,
      Giants giants,
      Sums sums,
      Rivals rivals,
      int[] kept) {
    this.context = context;
    this.fitter = fitter;
    this.draft = draft;
    this.sums = sums;
    this.rivals = rivals;
    this.kept = kept;
    problem = context.problem;
    allowance = new Allowance(context);
    sprinter = new Sprinter(context, fitter, draft, rivals, allowance);
    included =
        problem.include().length == 0
            ? new int[rivals.count()]
            : sums.of(
                problem.audience().within(problem.include()),
                (double) draft.included().reach(),
                rivals.segments());
    this.giants = giants.with(rivals.prices(), place -> rivals.sizes()[place] - included[place]);
  }

  /// It does not start if the rivals are too dear to count, or the picks too large to hold.
  ///
  /// @param passing every candidate that may pass one of the draft's bars, as a set that it may
  ///   change
  /// @param wanted segments that every list should have
  static Result follow(
      Context context,
      Fitter fitter,
      PricedDraft draft,
      Giants giants,
      RoaringBitmap passing,
      int[] wanted) {
    Problem problem = context.problem;
    int[] kept = Arrays.stream(SegmentLists.without(wanted, problem.include())).sorted().toArray();
    passing.add(kept);
    if (SPRINT_PLANS * draft.pairsOf(draft.picks()) > Sprinter.mostPairs(context, draft)
        || passing.cardinalityExceeds((long) MOST_COUNTED * context.budgets.hugePool())) {
      return REFUSED;
    }
    int[] counted = passing.toArray();
    var sums = new Sums(context, problem.meanDegree());
    Audience target = problem.audience();
    double households = draft.list().sample.open();
    double opening = sums.cost(target.isEveryone() ? 0 : households, counted);
    if (!FollowerGate.admits(context, opening)) {
      return REFUSED;
    }
    context.memory.hold(Memory.Use.RACE, (long) Rivals.BYTES_EACH * counted.length);
    int[] sizes =
        target.isEveryone()
            ? sums.inPages(counted, some -> context.source.sizes(some).get())
            : sums.of(target, households, counted);
    Rivals rivals =
        Rivals.passing(draft.everyBar(giants), counted, sizes, fitter.tariff().prices(), kept);
    boolean admitted =
        rivals.count() <= MOST_RIVALS * context.budgets.hugePool()
            && FollowerGate.admits(context, opening + sums.cost(draft.reach(), rivals.segments()));
    Result result =
        admitted
            ? new PricedFollower(context, fitter, draft, giants, sums, rivals, kept).follow(opening)
            : REFUSED;
    context.memory.hold(Memory.Use.RACE, 0);
    return result;
  }

  private Result follow(double opening) {
    allowance.spend(opening);
    double budget = allowance.firstSprint(sums.cost(draft.reach(), rivals.segments()));
    for (int legs = 1; renewTrails(); legs++) {
      Sprinter.Sprint sprint = sprinter.next(kept, trails, budget);
      if (sprint == null) {
        break;
      }
      Map<Audience, List<Stride>> strides = advance(sprint);
      if (legs == Allowance.MOST_LEGS || !cover(strides, sprint.places())) {
        draftTheRest(sprint);
        break;
      }
      budget *= strides.isEmpty() ? 1 : 2;
    }
    if (best != null && trails.isEmpty()) {
      return new Settled(best);
    }
    context.memory.hold(Memory.Use.SAMPLE, draft.list().bytes());
    context.memory.hold(Memory.Use.PRICED, PricedGreedy.bytesFor(draft.list()));
    return best == null ? REFUSED : new Unsettled(best.picks());
  }

  /// Bisects the worth by what is now known, and says whether any run is still to be followed.
  private boolean renewTrails() {
    List<Trail> old =
        trails.stream()
            .filter(trail -> !finished.contains(trail.worth()) && !leaves(trail))
            .toList();
    List<Trail> open = new ArrayList<>();
    for (double worth : fitter.worths().tried(this::isBarred)) {
      if (!finished.contains(worth) && draft.mindsTies(worth) && !isSpared(worth, open)) {
        old.stream()
            .filter(trail -> trail.worth() == worth)
            .findAny()
            .or(() -> Optional.of(start(worth)).filter(trail -> !leaves(trail)))
            .ifPresent(open::add);
      }
    }
    trails = open;
    long drafts = draft.list().bytes() + (best == null ? 0 : best.list().bytes());
    context.memory.hold(
        Memory.Use.RACE,
        drafts + (Rivals.BYTES_EACH + Trail.BYTES_EACH * (open.size() + 2L)) * rivals.count());
    return !open.isEmpty();
  }

  /// The bisection's last runs are nearly the same. With large picks, they would use up the
  /// allowance before any run had ended, so one stands for those near it.
  private boolean isSpared(double worth, List<Trail> open) {
    return draft.pairsOf(draft.picks()) > context.budgets.cheapPairs()
        && Stream.concat(finished.stream(), open.stream().map(Trail::worth))
            .anyMatch(other -> worth < APART * other && other < APART * worth);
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
    if (best == null) {
      keep(sprint.list(), new int[0], draft.search().best().worth());
    }
    long work = sprint.greedy().work();
    Map<Audience, List<Stride>> strides = new LinkedHashMap<>();
    for (Trail trail : trails) {
      if (leaves(trail)) {
        continue;
      }
      Audience open = problem.audience().without(problem.include()).without(trail.picks());
      List<Run.Step> steps = trail.advance(sprint.greedy(), sprint.places());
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
    allowance.spend((double) (sprint.greedy().work() - work));
    Trail ahead = Collections.max(trails, Comparator.comparingDouble(Trail::gain));
    if (ahead.gain() > bestGain()) {
      keep(sprint.list(), ahead.picks(), ahead.worth());
    }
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
    if (!allowance.affords(sums.cost(households, segments))) {
      return false;
    }
    int[] held = sums.of(covered, households, segments);
    int dearest = steps.stream().mapToInt(Run.Step::price).max().orElse(0);
    open.forEach(trail -> trail.cover(places, held, dearest));
    return true;
  }

  /// Leaves a run if the best draft has the promised share of all that it could reach.
  private boolean leaves(Trail trail) {
    double most = (double) draft.included().reach() + trail.mostGain(draft.search().worth());
    double share = draft.search().isLoose() ? CLOSE : Proof.PROMISED;
    if (best == null || best.reach() < share * most) {
      return false;
    }
    finished.add(trail.worth());
    if (trail.wasBarred()) {
      barred.put(trail.worth(), true);
    }
    return true;
  }

  private double bestGain() {
    return best == null ? 0 : best.search().best().gain();
  }

  /// Searches a run's picks and the first draft's, with all of the budget.
  private void keep(Shortlist list, int[] picks, double worth) {
    Shortlist few = list.only(SegmentLists.join(problem.include(), kept, picks));
    PricedDraft found = fitter.search(few, draft.search().worth(), /* thorough= */ false);
    var _ = found.search().yardstickAt(worth);
    best = best == null ? found : best.or(found);
  }

  /// Where the work is spent, the last sprint drafts the rest of each run.
  private void draftTheRest(Sprinter.Sprint sprint) {
    for (Trail trail : trails) {
      Run run = sprint.greedy().run(trail.worth(), fitter.yardstick(), /* barredByAny= */ true);
      if (run.gain() > bestGain()) {
        keep(sprint.list(), run.picks(), run.worth());
      }
    }
  }
}
