package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import reach.plan.Best;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.plan.check.Contenders.Entry;
import reach.question.Audience;
import reach.question.Question;
import reach.sketch.DenseRanks;

/// Every candidate's exact gain in a [Pursuit]. A household that a pick covers is taken from each
/// segment in its row. For one thread.
final class Ledger {
  /// A number, a gain and a place among the rivals, with room to grow.
  private static final int BYTES_EACH = 16;

  /// Listing and ranking a candidate costs about as much as this many pairs.
  private static final double CANDIDATE_COST = 20;

  private final Context context;
  private final Problem problem;

  /// Ascending.
  private final int[] segments;

  private final int[] gains;
  private final DenseRanks places;

  /// The places of the candidates that may still add [#watchedGain].
  private final IntArrayList watched = new IntArrayList();

  private long watchedGain;

  /// Counts what each candidate adds to the included segments. The pool must not be empty.
  ///
  /// @param degree a guess at a row's length
  Ledger(Context context, double degree) {
    this.context = context;
    problem = context.problem;
    Candidates pool = problem.pool();
    context.memory.hold(Memory.Use.RACE, BYTES_EACH * pool.count());
    segments = pool.all().toArray();
    gains = new int[segments.length];
    places = new DenseRanks(segments);
    Audience open = problem.audience().without(problem.include());
    double pairs = costToOpen(problem, degree);
    if (!startsFromSizes(problem)) {
      add(1, some -> count(open, some, pairs));
      return;
    }
    add(1, some -> pool.isHuge() ? context.source.sizes(some).get() : context.sizes(some));
    if (!open.isEveryone()) {
      Audience closed = Audience.EVERYONE.within(SegmentLists.join(open.noneOf()));
      add(-1, some -> count(closed, some, pairs));
    }
  }

  /// Whether it is less work to count the households outside the target.
  private static boolean startsFromSizes(Problem problem) {
    return !problem.audience().isSelective()
        && 2 * closedHouseholds(problem) < (double) problem.population();
  }

  private static double closedHouseholds(Problem problem) {
    double included = (double) Arrays.stream(problem.includeSizes()).asLongStream().sum();
    return Math.max(0, (double) problem.population() - problem.guessHouseholds()) + included;
  }

  /// A guess, in pairs. The shards count by rows or by lists, whichever is less work.
  static double costToOpen(Problem problem, double degree) {
    double rows = startsFromSizes(problem) ? closedHouseholds(problem) : problem.guessHouseholds();
    double count = Math.min(rows * (Race.ROW_COST + degree), Race.costOfLists(problem.pool()));
    return count + CANDIDATE_COST * (double) problem.pool().count();
  }

  /// @param pairs a guess at what the audience's rows cost
  private long[] count(Audience audience, int[] some, double pairs) {
    var question = new Question.Shares(audience, new int[0], some, context.circle);
    return Race.ask(context, question, pairs, /* background= */ false);
  }

  /// Returns the sum of the counts.
  private long add(int sign, Function<int[], long[]> countsOf) {
    long sum = 0;
    int page = Math.min(Question.Shares.MAX_LABELS, context.budgets.pageWeight());
    for (int from = 0; from < segments.length; from += page) {
      long[] counts =
          countsOf.apply(
              Arrays.copyOfRange(segments, from, Math.min(segments.length, from + page)));
      for (int i = 0; i < counts.length; i++) {
        // A size may wrap around, but what is left of it in a pursuit is far under an `int`.
        gains[from + i] += sign * (int) counts[i];
        sum += counts[i];
      }
    }
    return sum;
  }

  /// The best `count` of those that add anyone, in greedy's order.
  List<Entry> best(int count) {
    Best best = new Best(count, this::compare);
    for (int place = 0; place < gains.length; place++) {
      if (gains[place] > 0) {
        best.offer(place);
      }
    }
    return Arrays.stream(best.take()).mapToObj(at -> new Entry(segments[at], gains[at])).toList();
  }

  private int compare(int left, int right) {
    return gains[left] == gains[right]
        ? problem.byName().compare(segments[left], segments[right])
        : Integer.compare(gains[right], gains[left]);
  }

  /// Prepares [#isNext] for segments that add at least this much.
  void watch(long gain) {
    watchedGain = gain;
    watched.clear();
    for (int place = 0; place < gains.length; place++) {
      if (gains[place] >= gain) {
        watched.add(place);
      }
    }
  }

  /// Whether a segment is greedy's next pick.
  boolean isNext(int segment) {
    int own = Arrays.binarySearch(segments, segment);
    watched.removeIf((int place) -> gains[place] < watchedGain);
    return watched.intStream().noneMatch(place -> place != own && compare(place, own) < 0);
  }

  /// Takes newly covered households from their segments.
  ///
  /// @param rows theirs, end to end, which it uses up
  void cover(IntArrayList rows) {
    int[] entries = rows.elements();
    for (int i = places.replace(entries, rows.size()) - 1; i >= 0; i--) {
      gains[entries[i]]--;
    }
    rows.clear();
  }

  /// The same for households whose rows are too long to fetch, so the shards count them.
  ///
  /// @return the pairs in those rows
  long cover(Audience households) {
    return add(-1, some -> count(households, some, (double) context.budgets.trialPairs()));
  }
}
