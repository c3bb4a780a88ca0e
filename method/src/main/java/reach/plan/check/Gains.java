package reach.plan.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import reach.plan.Best;
import reach.plan.Context;
import reach.plan.Problem;
import reach.plan.SegmentLists;
import reach.plan.SizeTable;
import reach.plan.check.Contenders.Entry;
import reach.question.Audience;
import reach.question.Question;

/// What a [Follower]'s contenders add: the candidates that add more than a *cutoff*. The groups sum
/// the households, so no row is sent. For one thread.
final class Gains {
  /// One sprint holds all the contenders if they cost this many times
  /// [reach.plan.Budgets#cheapPairs]. Their sizes then need no count.
  private static final double LAST_SPRINT = 24;

  /// In a target of under half of the households, a count rules out so many that only this part is
  /// fetched without one.
  private static final double LAST_SPRINT_OF_FEW = 0.2;

  /// The best contenders, ascending, and one that no other candidate comes before.
  record Leaders(List<Entry> entries, Entry outsider) {}

  /// The target's households that no included segment covers, and the length of their rows.
  record Rows(double households, double degree) {
    /// What reading so many costs, in pairs.
    double cost(double count) {
      return count * (Race.ROW_COST + degree);
    }

    double cost() {
      return cost(households);
    }

    /// The same rows, as often as a count of so many segments reads them.
    Rows inPages(Context context, long segments) {
      return new Rows(households * Math.ceilDiv(segments, context.budgets.pageWeight()), degree);
    }
  }

  /// No other candidate adds more.
  final long cutoff;

  private final Context context;
  private final Problem problem;

  private final Sums sums;

  /// Ascending.
  private int[] segments;

  /// Exact, or only bounds if one sprint holds all the contenders.
  private int[] gains;

  /// The first steps of the guess that are greedy's. The gains are those after them.
  final List<Entry> confirmed = new ArrayList<>();

  /// Counts what the candidates add among some open households.
  ///
  /// @param guess at greedy's next picks, which the same count may confirm
  Gains(Context context, Audience open, Roster roster, Rows rows, int[] guess) {
    this.context = context;
    cutoff = roster.cutoff();
    sums = new Sums(context, rows.degree());
    problem = context.problem;
    segments = roster.segments();
    boolean narrow = 2 * problem.targetBound() < (double) problem.population();
    double sprint = (narrow ? LAST_SPRINT_OF_FEW : 1) * lastSprint(context);
    boolean few = roster.hasSizes() && roster.lists() <= sprint;
    if (few || startsFromSizes(problem)) {
      gains = roster.sizes();
      dropPoor();
      if (!few && !open.isEveryone()) {
        cover(Audience.EVERYONE.within(open.noneOf()), closedHouseholds(problem));
      }
    } else if (guess.length > 0
        && (guess.length + 1L) * (guess.length + segments.length) <= Question.Shares.MAX_LABELS) {
      gains = new int[segments.length];
      countAlong(open, rows.households(), guess);
    } else {
      gains = sums.of(open, rows.households(), segments);
      dropPoor();
    }
  }

  /// Counts every gain at every step of a guess, and takes its steps while they lead.
  private void countAlong(Audience open, double households, int[] guess) {
    int[] others = SegmentLists.without(segments, guess);
    var question = new Question.Shares(open, guess, others, context.circle);
    int[] racers = SegmentLists.join(guess, others);
    double cost = sums.costAtGroups(households, racers);
    long[] shares = Race.ask(context, question, cost, /* background= */ false);
    long[] left = new long[racers.length];
    for (int label = 0; label < shares.length; label++) {
      left[label % racers.length] += shares[label];
    }
    Comparator<Entry> order = Contenders.order(problem.byName());
    for (int step = 0; step < guess.length; step++) {
      Entry pick = new Entry(guess[step], left[step]);
      if (pick.gain() <= cutoff
          || IntStream.range(0, racers.length)
              .anyMatch(at -> order.compare(new Entry(racers[at], left[at]), pick) < 0)) {
        break;
      }
      confirmed.add(pick);
      for (int at = 0; at < racers.length; at++) {
        left[at] -= shares[step * racers.length + at];
      }
    }
    for (int at = 0; at < racers.length; at++) {
      if (left[at] > cutoff) {
        gains[Arrays.binarySearch(segments, racers[at])] = Math.toIntExact(left[at]);
      }
    }
    dropPoor();
  }

  /// What the constructor costs, if the contenders' lists cost so many pairs.
  static double costToOpen(Problem problem, Rows rows, double lists) {
    double households = startsFromSizes(problem) ? closedHouseholds(problem) : rows.households();
    return Math.min(rows.cost(households), lists);
  }

  /// Whether it is less work to count the households outside the target.
  static boolean startsFromSizes(Problem problem) {
    return !problem.audience().isSelective()
        && problem.population() < Integer.MAX_VALUE
        && 2 * closedHouseholds(problem) < (double) problem.population();
  }

  private static double closedHouseholds(Problem problem) {
    double included = (double) Arrays.stream(problem.includeSizes()).asLongStream().sum();
    return Math.max(0, (double) problem.population() - problem.guessHouseholds()) + included;
  }

  private static double lastSprint(Context context) {
    return Math.min(Sprint.mostPairs(context), LAST_SPRINT * context.budgets.cheapPairs());
  }

  /// What [#cover] costs for about so many households.
  double costToCover(double households) {
    return sums.cost(households, segments);
  }

  /// Takes about so many newly covered households from their segments, and returns how many pairs
  /// that was.
  long cover(Audience covered, double households) {
    int[] held = sums.of(covered, households, segments);
    Arrays.setAll(gains, place -> gains[place] - held[place]);
    dropPoor();
    return Arrays.stream(held).asLongStream().sum();
  }

  private void dropPoor() {
    int kept = 0;
    for (int place = 0; place < segments.length; place++) {
      segments[kept] = segments[place];
      gains[kept] = gains[place];
      kept += gains[place] > cutoff ? 1 : 0;
    }
    segments = Arrays.copyOf(segments, kept);
    gains = Arrays.copyOf(gains, kept);
  }

  int size() {
    return segments.length;
  }

  /// The best contenders whose columns cost about so many pairs. There is at least one, if any is
  /// left.
  Leaders leaders(double budget) {
    double all = (double) Arrays.stream(gains).asLongStream().sum() + Race.LIST_COST * gains.length;
    if (all <= Math.max(budget, lastSprint(context))) {
      return new Leaders(above(0), Entry.above(cutoff));
    }
    int most = (int) Math.min(budget / Race.LIST_COST, gains.length - 1);
    int level = SizeTable.sizeAtRank(gains, gains.length, most);
    int[] ascending = above(level).stream().mapToInt(each -> (int) each.gain()).sorted().toArray();
    double room = budget;
    for (int i = ascending.length - 1; i >= 0 && room >= 0; i--) {
      room -= Race.LIST_COST + ascending[i];
      level = room < 0 ? ascending[i] : level;
    }
    List<Entry> entries = above(level);
    room = budget - (double) Entry.sum(entries) - Race.LIST_COST * entries.size();
    if (2 * room < budget) {
      return new Leaders(entries, Entry.above(level));
    }
    // Comparing names is slow, so ties are parted only if they would fill half of the sprint.
    int count = Math.max(entries.isEmpty() ? 1 : 0, (int) (room / (Race.LIST_COST + level)));
    List<Entry> tied = firstByName(level, count + 1);
    entries.addAll(tied.subList(0, Math.min(count, tied.size())));
    entries.sort(Comparator.comparingInt(Entry::segment));
    return new Leaders(entries, tied.size() > count ? tied.getLast() : outsiderOf(entries));
  }

  private List<Entry> above(int level) {
    List<Entry> found = new ArrayList<>();
    for (int place = 0; place < gains.length; place++) {
      if (gains[place] > level) {
        found.add(new Entry(segments[place], gains[place]));
      }
    }
    return found;
  }

  private List<Entry> firstByName(int gain, int count) {
    Best first = new Best(count, problem.byName());
    for (int place = 0; place < gains.length; place++) {
      if (gains[place] == gain) {
        first.offer(segments[place]);
      }
    }
    return Arrays.stream(first.take()).mapToObj(segment -> new Entry(segment, gain)).toList();
  }

  /// No candidate comes before it, but for some that are given in ascending order.
  Entry outsiderOf(List<Entry> some) {
    long most = cutoff;
    for (int place = 0, next = 0; place < gains.length; place++) {
      while (next < some.size() && some.get(next).segment() < segments[place]) {
        next++;
      }
      if (next == some.size() || some.get(next).segment() != segments[place]) {
        most = Math.max(most, gains[place]);
      }
    }
    return Entry.above(most);
  }

  /// The most that so many candidates add, if none adds more than `next`.
  long mostOf(int count, long next) {
    return mostOf(count, gains, cutoff, next);
  }

  /// The same from some gains, and a bound on all others.
  static long mostOf(int count, int[] gains, long others, long next) {
    long level = Math.max(others, SizeTable.sizeAtRank(gains, gains.length, count));
    int[] best = Arrays.stream(gains).filter(gain -> gain > level).toArray();
    return Arrays.stream(best).mapToLong(gain -> Math.min(next, gain)).sum()
        + Math.min(next, level) * (count - best.length);
  }
}
