package reach.plan.check;

import static reach.plan.check.Contenders.Entry.segmentsOf;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import reach.plan.Budgets;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.Stretch;
import reach.plan.check.Contenders.Entry;
import reach.plan.pick.Census;
import reach.question.Audience;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.sketch.Sketch;

/// Exact greedy by the rows of the households that it covers. For one plan.
///
/// Among like segments a [Race]'s bounds soon go stale, and it reads the whole pool again. This
/// keeps every gain exact in a [Ledger]. Each *leg* drafts some steps by a [Sprint] of the best
/// candidates, and fetches the rows that those cover. The steps are taken for as long as the ledger
/// shows that they are greedy's. See journal/bugs/family-in-a-vast-crowd.md.
final class Pursuit {
  /// A leg's rows hold about this many times [Budgets#cheapPairs], and its columns at most as many.
  private static final double LEG_PAIRS = 5;

  /// Each leg takes two rounds.
  private static final int MAX_LEGS = 60;

  /// A sprint has this many racers, and twice as many after each draft that was mostly wrong.
  private static final int LEAST_WIDTH = 2_000;

  private static final int MOST_WIDTH = 32_000;

  private static final int FIRST_STEPS = 32;

  /// The rows' mean length is taken from about so many.
  private static final double MEASURED_ROWS = 5_000;

  /// A number, with room for its list to grow.
  private static final long BYTES_PER_PAIR = 6;

  private final Context context;
  private final Problem problem;
  private final double reach;

  /// Of the households that the plan covers. Greedy's are much like them.
  private final double degree;

  private final List<Entry> taken = new ArrayList<>();

  private double spent;

  /// Takes a round, to measure the plan's rows.
  Pursuit(Context context, Outcome plan) {
    this.context = context;
    problem = context.problem;
    reach = (double) Arrays.stream(plan.counts().gains()).skip(problem.include().length).sum();
    Arc arc = context.circle.atRate(MEASURED_ROWS / Math.max(MEASURED_ROWS, reach));
    long[] degrees = context.source.census(open().within(plan.picks()), arc).get();
    degree = new Census(degrees, arc.rate()).degree(Double.MAX_VALUE);
  }

  /// About how many pairs it goes through if every draft is right.
  double cost() {
    return Ledger.costToOpen(problem, degree) + reach * (Race.ROW_COST + degree);
  }

  /// The plan once it is proved, or else greedy's picks. Nothing if that would cost too much.
  ///
  /// @param plan counted exactly
  Optional<Outcome> against(Outcome plan, double allowance) {
    long own = plan.counts().reach();
    long included = Arrays.stream(plan.counts().gains(), 0, problem.include().length).sum();
    Segments filter = problem.pool().bulkyFilter(context.budgets).orElseGet(problem.pool()::filter);
    Ledger ledger = new Ledger(context, degree);
    spent = Ledger.costToOpen(problem, degree);
    int width = LEAST_WIDTH;
    int ahead = FIRST_STEPS;
    for (int legs = 0; ; legs++) {
      int left = problem.slots() - taken.size();
      List<Entry> best = ledger.best(width + problem.slots());
      if (left == 0 || best.isEmpty()) {
        Outcome greedy = Race.greedy(context, plan, taken);
        return Optional.of(greedy.counts().reach() > own ? greedy : plan);
      }
      long covered = included + sum(taken, taken.size());
      context.ceiling.limitBest((double) (covered + sum(best, problem.slots())));
      context.ceiling.limitGreedy((double) (covered + sum(best, left)));
      if (Proof.PROMISED * context.ceiling.greedy() <= (double) own) {
        return Optional.of(plan);
      }
      if (spent > allowance || legs == MAX_LEGS) {
        return Optional.empty();
      }
      List<Entry> draft = draft(best, Math.min(left, ahead));
      int settled =
          rowsOf(draft, filter)
              .map(rows -> settle(ledger, draft, rows))
              .orElseGet(() -> settleOnShards(ledger, best.getFirst()));
      if (settled == 0) {
        return Optional.empty();
      }
      ahead = Math.min(Guide.MAX_BLOCKS, 1 + 2 * settled);
      if (2 * settled < draft.size()) {
        width = Math.min(2 * width, MOST_WIDTH);
      } else if (settled == draft.size()) {
        width = Math.max(width / 2, LEAST_WIDTH);
      }
    }
  }

  /// A guess at greedy's next steps, of which the first is sure.
  private List<Entry> draft(List<Entry> best, int most) {
    double pairs = Math.min(LEG_PAIRS * context.budgets.cheapPairs(), Sprint.mostPairs(context));
    double gain = (double) best.getFirst().gain();
    int steps = (int) Math.min(most, 1 + pairs / (degree * gain));
    // Long columns may cost only as much as looking up short ones would.
    long count = (long) (Math.min(pairs, Race.LIST_COST * best.size()) / gain);
    if (steps < 2 || count < 2) {
      return best.subList(0, 1);
    }
    List<Entry> racers =
        best.stream().limit(count).sorted(Comparator.comparingInt(Entry::segment)).toList();
    spent += racers.size() * (Race.LIST_COST + gain);
    return new Sprint(context, racers).run(context.source, open(), steps, _ -> true).picks();
  }

  /// For each step, the rows that it is first to cover, end to end. Nothing if they do not fit.
  private Optional<List<IntArrayList>> rowsOf(List<Entry> draft, Segments filter) {
    long[] thresholds = new long[draft.size() + 1];
    Arrays.fill(thresholds, Arc.CIRCLE);
    int[] ends = IntStream.rangeClosed(1, draft.size()).toArray();
    Guide guide = new Guide(segmentsOf(draft), ends, thresholds);
    Audience covered = open().within(guide.picks());
    double households = (double) sum(draft, draft.size());
    spent += households * (Race.ROW_COST + degree) + Race.costOfTarget(context);
    Pile pile = new Pile(draft.size());
    context.source.read(
        new Stretch(
            context.circle,
            (arc, most) -> new Question.RowsOf(covered, arc, guide, filter, Budgets.MAX_ROW, most)),
        households * (degree + Sketch.HOUSEHOLD_WEIGHT),
        /* close= */ false,
        (_, sheaf) -> sheaf.sketches().stream().allMatch(pile::add));
    return pile.fits ? Optional.of(pile.byStep) : Optional.empty();
  }

  private final class Pile {
    private final List<IntArrayList> byStep;
    private long pairs;
    private boolean fits = true;

    Pile(int steps) {
      byStep = IntStream.range(0, steps).mapToObj(_ -> new IntArrayList()).toList();
    }

    boolean add(Marked part) {
      Lists rows = part.lists();
      pairs += rows.entries().length;
      fits &=
          pairs <= context.budgets.heldPairs()
              && Arrays.stream(part.marks()).noneMatch(Marked::isCapped);
      if (fits) {
        context.memory.hold(Memory.Use.SCREEN, BYTES_PER_PAIR * pairs);
        for (int row = 0; row < rows.size(); row++) {
          IntArrayList step = byStep.get(Marked.block(part.marks()[row]));
          step.addElements(step.size(), rows.entries(), rows.start(row), rows.length(row));
        }
      }
      return fits;
    }
  }

  /// Takes the draft's steps up to the first that is not greedy's, and counts them.
  private int settle(Ledger ledger, List<Entry> draft, List<IntArrayList> rows) {
    ledger.watch(draft.getLast().gain());
    int step = 0;
    for (; step < draft.size() && ledger.isNext(draft.get(step).segment()); step++) {
      ledger.cover(rows.get(step));
      taken.add(draft.get(step));
    }
    context.memory.hold(Memory.Use.SCREEN, 0);
    return step;
  }

  /// Takes one step without its rows, in place of a draft whose rows did not fit.
  private int settleOnShards(Ledger ledger, Entry next) {
    context.memory.hold(Memory.Use.SCREEN, 0);
    spent += context.budgets.heldPairs() + Race.costOfTarget(context);
    spent += (double) ledger.cover(open().within(new int[] {next.segment()}));
    taken.add(next);
    return 1;
  }

  private Audience open() {
    return problem.audience().without(problem.include()).without(segmentsOf(taken));
  }

  private static long sum(List<Entry> entries, int count) {
    return entries.stream().limit(count).mapToLong(Entry::gain).sum();
  }
}
