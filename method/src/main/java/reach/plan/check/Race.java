package reach.plan.check;

import static reach.plan.check.Contenders.Entry.segmentsOf;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.BatchIterator;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Counts;
import reach.plan.Memory;
import reach.plan.Outcome;
import reach.plan.Problem;
import reach.plan.ReachCounter;
import reach.plan.SegmentLists;
import reach.plan.Source;
import reach.plan.check.Contenders.Entry;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Segments;

/// Exact greedy across the groups, which keep nothing. For one plan.
///
/// Each [Heat] sends a draft of the next picks and the best [Contenders], and settles some steps by
/// counts. Where heats settle too few, a [Sprint] fetches those contenders' pairs. When a segment
/// that is not listed might be next, a *census* counts the whole pool. The race ends once greedy's
/// picks so far, and the largest gains that are left, show that a plan is good enough. What it asks
/// depends on the snapshot alone, and not on the time, the groups or segments' numbers.
///
/// The race of a beaten plan starts *short*: it runs as other queries do, and asks for all of
/// greedy's reach. It turns *long*, as a proof's is: it then runs in the background, and asks only
/// for the share that its caller needs. A [SampledRace] may show that first. Neither gives up. See
/// journal/proof.md.
public final class Race {
  /// A short race may cost this many times [Budgets#cheapPairs], which is a few seconds of one
  /// core.
  private static final double SHORT_COST = 1_000;

  /// It may also have this many rounds, which each wait for the slowest group.
  private static final int SHORT_ROUNDS = 60;

  /// Fewer than this many rounds would settle too little to better a plan.
  private static final int FEWEST_ROUNDS = 3;

  /// The first sample's rounds cost at most this many times [Budgets#cheapPairs].
  private static final double FIRST_SAMPLE_COST = 100;

  private static final int SAMPLE_GROWTH = 4;

  /// A heat that would cost this many times [Budgets#cheapPairs] has a [Qualifier], on this share
  /// of the households.
  private static final double DEAR_HEAT = 50;

  private static final double QUALIFYING_RATE = 1 / 24.0;

  /// Looking up a list in every group costs about as much as this many pairs.
  static final double LIST_COST = 300;

  /// A row costs this many besides its own.
  static final double ROW_COST = 80;

  /// This many racers leave room for a draft of four steps.
  private static final int MAX_RACERS = 200_000;

  /// A heat has at least as many racers as steps, so more would not fit a question.
  private static final int MAX_STEPS = 700;

  /// A heat prepares for so many steps, and so many more for each that the last one settled.
  private static final int STEPS_AHEAD = 16;

  private static final int GROWTH = 3;

  /// One of the plan's picks is drafted if it may add this share of what the best contender may. A
  /// poorer one would bring most of the pool into the heat.
  private static final double NEAR = 0.7;

  /// A group is asked about this many households at most, for each of which it holds two bytes.
  private static final double HOUSEHOLDS_PER_CALL = 8_000_000;

  /// Hubs add counts up as `int`s, which this many households cannot overflow.
  private static final double HOUSEHOLDS_PER_ROUND = 1 << 30;

  private final Context context;
  private final Problem problem;
  private final ReachCounter counter;

  /// Greedy's picks so far, in the order in which they were settled.
  private final List<Entry> taken = new ArrayList<>();

  private final Pace pace = new Pace();

  private Contenders contenders;
  private long included;
  private long covered;

  /// What it may spend while it is short.
  private double allowance;

  private double spent;
  private int rounds;
  private boolean isLong;
  private boolean hadCensus;

  public Race(Context context, ReachCounter counter) {
    this.context = context;
    this.counter = counter;
    problem = context.problem;
    allowance = SHORT_COST * context.budgets.cheapPairs();
    contenders = Contenders.bySize(problem.pool(), problem.byName());
  }

  /// Whether each round against a plan would cost more than ten ordinary plans do.
  boolean isDear(Outcome plan) {
    return isDear(cost(contenders.upTo(Entry.above(lowGain(plan) - 1), MAX_RACERS)));
  }

  private boolean isDear(double cost) {
    return cost >= DEAR_HEAT * context.budgets.cheapPairs();
  }

  /// The plan if it reaches `share` of what greedy does, and otherwise greedy's picks.
  public Outcome against(Outcome plan, double share) {
    long cutoff = (long) (NEAR * (double) lowGain(plan));
    if (plan.beaten() && problem.audience().isSelective() && cutoff < problem.pool().cutoff()) {
      SampledContenders.above(context, cutoff)
          .ifPresent(
              some ->
                  contenders = Contenders.bySize(problem.pool(), some, cutoff, problem.byName()));
    }
    Entry horizon = Entry.above(lowGain(plan) - 1);
    int[] field = contenders.upTo(horizon, MAX_RACERS);
    isLong = !plan.beaten();
    if (isLong || !staysShort(FEWEST_ROUNDS * cost(field))) {
      if (share <= Proof.PROMISED && samplesProve(plan, horizon)) {
        return plan;
      }
      isLong = true;
    }
    return follow(plan, share);
  }

  private boolean isProved(Outcome plan) {
    return Proof.of(context, plan.picks(), plan.counts()).proved();
  }

  private Outcome follow(Outcome plan, double share) {
    int first = problem.include().length;
    int[] picks = Arrays.copyOfRange(plan.picks(), first, plan.picks().length);
    long least = lowGain(plan);
    Entry horizon = Entry.above(least - 1);
    Outcome counted = counted(counter, plan);
    included = Arrays.stream(counted.counts().gains(), 0, first).sum();
    covered = included;
    long reach = counted.counts().reach();
    int[] draft = SegmentLists.first(picks, MAX_STEPS);
    while (true) {
      context.ceiling.limitBest((double) (covered + mostOf(LongStream.empty(), restGain())));
      context.ceiling.limitGreedy((double) mostGreedy(restGain()));
      double wanted = isLong ? share : 1;
      Entry best = contenders.best();
      int unsettled = unsettled(best);
      if (wanted * context.ceiling.greedy() <= (double) reach) {
        return counted;
      }
      if (unsettled == 0) {
        return greedy(counted);
      }
      boolean blocked = best.equals(contenders.rest());
      if (blocked || (!hadCensus && wanted * (double) mostGreedy(least) <= (double) reach)) {
        if (charge(costOfCensus())) {
          census();
        }
        continue;
      }
      if (pace.wantsSprint() && sprint(least, unsettled)) {
        continue;
      }
      double spentBefore = spent;
      Question.Shares question =
          nextHeat(draft, Collections.max(List.of(best, horizon), contenders.order));
      Optional<Qualifier> qualifier = qualify(question);
      int[] others = qualifier.map(Qualifier::qualified).orElse(question.others());
      if (!charge(cost(SegmentLists.join(question.draft(), others)))) {
        continue;
      }
      int before = taken.size();
      Heat heat =
          run(
              new Question.Shares(question.audience(), question.draft(), others, context.circle),
              qualifier);
      pace.noteHeat(taken.size() - before, spent - spentBefore + costOfRound());
      List<Entry> guess = heat.guess(Math.min(unsettled, MAX_STEPS));
      draft = guess.stream().mapToInt(Entry::segment).toArray();
      int ahead = STEPS_AHEAD + GROWTH * (taken.size() - before);
      horizon = guess.isEmpty() ? Entry.above(0) : guess.get(Math.min(ahead, guess.size() - 1));
      // A guess knows overlaps only near the last draft. Elsewhere it takes one region's like
      // segments in a row, of which one can be right. The plan's picks are spread over all regions.
      List<Entry> scouts =
          contenders.bestOf(picks, NEAR * (double) contenders.best().gain(), ahead);
      if (!scouts.isEmpty()) {
        horizon = Collections.max(List.of(horizon, scouts.getLast()), contenders.order);
        int[] joined =
            SegmentLists.join(SegmentLists.first(draft, ahead), segmentsOf(scouts), draft);
        draft = SegmentLists.first(joined, MAX_STEPS);
      }
    }
  }

  /// Returns false if not even the best contender can be held.
  ///
  /// @param least see [#lowGain]
  private boolean sprint(long least, int unsettled) {
    Sprint sprint =
        new Sprint(context, contenders.holding(Sprint.mostPairs(context), lastOfField(least)));
    int[] racers = sprint.segments();
    if (racers.length == 0) {
      return false;
    }
    double cost = cost(racers) + sprint.extraCost() + costOfRound();
    if (charge(cost)) {
      prepare(racers.length);
      Source source = isLong ? context.source.inBackground() : context.source;
      Entry outsider = contenders.bestBeside(racers);
      Sprint.Result result =
          sprint.run(
              source, open(), unsettled, pick -> contenders.order.compare(pick, outsider) < 0);
      for (int place = 0; place < racers.length; place++) {
        contenders.lower(racers[place], result.gainsLeft()[place]);
      }
      result.picks().forEach(this::take);
      pace.noteSprint(result.picks().size(), cost);
    }
    return true;
  }

  /// No later contender is likely to be picked soon.
  private Entry lastOfField(long least) {
    return Entry.above((long) (NEAR * (double) Math.min(least, contenders.best().gain())));
  }

  private void take(Entry pick) {
    taken.add(pick);
    covered += pick.gain();
  }

  /// Whether the plan is proved without exact counts. Each sample is several times the last, so
  /// those that fail add little to the cost.
  private boolean samplesProve(Outcome plan, Entry horizon) {
    int[] largest = contenders.upTo(horizon, SampledRace.MAX_RACERS);
    double whole = cost(largest);
    var race = new SampledRace(context, plan, largest, question -> askOfSample(question, whole));
    double rate = 1;
    while (rate * whole > FIRST_SAMPLE_COST * context.budgets.cheapPairs()) {
      rate /= SAMPLE_GROWTH;
    }
    boolean proved = isProved(plan);
    for (; !proved && rate < 1; rate *= SAMPLE_GROWTH) {
      proved = race.proves(context.circle.atRate(rate));
    }
    return proved;
  }

  private long[] askOfSample(Question.Shares question, double wholeCost) {
    charge(question.arc().rate() * wholeCost + LIST_COST * question.racers());
    return ask(question);
  }

  /// A gain that nine in ten of a plan's steps reach. Greedy will seldom take a segment with less.
  static long lowGain(Outcome plan) {
    long[] gains = plan.counts().gains();
    Arrays.sort(gains);
    return gains.length == 0 ? 1 : Math.max(1, gains[gains.length / 10]);
  }

  /// As much of the draft as fits beside the contenders that may be as good as `horizon`. The
  /// others keep their old bounds, as in lazy greedy.
  private Question.Shares nextHeat(int[] guessed, Entry horizon) {
    int[] draft = SegmentLists.without(guessed, segmentsOf(taken));
    int[] chosen = contenders.upTo(horizon, MAX_RACERS);
    int steps = draft.length;
    while ((steps + 1L) * (steps + chosen.length) > Question.Shares.MAX_LABELS) {
      steps--;
    }
    int[] racers = SegmentLists.join(SegmentLists.first(draft, steps), chosen);
    int[] others = IntStream.of(racers).skip(steps).sorted().toArray();
    return new Question.Shares(open(), Arrays.copyOf(draft, steps), others, context.circle);
  }

  /// Asks a dear question of a sample first, unless looking its lists up again would cost much.
  private Optional<Qualifier> qualify(Question.Shares question) {
    double whole = cost(SegmentLists.join(question.draft(), question.others()));
    if (question.draft().length == 0
        || !isDear(whole)
        || LIST_COST * question.racers() > whole / 4) {
      return Optional.empty();
    }
    var sampled =
        new Question.Shares(
            question.audience(),
            question.draft(),
            question.others(),
            context.circle.atRate(QUALIFYING_RATE));
    return Optional.of(new Qualifier(context, sampled, askOfSample(sampled, whole)));
  }

  private Heat run(Question.Shares question, Optional<Qualifier> qualifier) {
    Heat heat = new Heat(question, ask(question), problem.byName());

    heat.take(outsiderOf(heat, qualifier), contenders.order).forEach(this::take);
    for (int place = 0; place < heat.racers.length; place++) {
      contenders.lower(heat.racers[place], heat.gains[place]);
    }
    qualifier.ifPresent(sampled -> sampled.lower(contenders, heat.firstDoubtful()));
    return heat;
  }

  /// See [Heat#take].
  private IntFunction<Entry> outsiderOf(Heat heat, Optional<Qualifier> qualifier) {
    Entry unasked = contenders.bestBeside(qualifier.map(Qualifier::racers).orElse(heat.racers));
    return steps ->
        Collections.min(
            List.of(
                unasked,
                Entry.above(qualifier.map(sampled -> sampled.mostAfter(steps)).orElse(0L))),
            contenders.order);
  }

  /// Counts every candidate's gain, a page at a time, and lists the best.
  private void census() {
    hadCensus = true;
    Candidates pool = problem.pool();
    contenders = new Contenders(context.budgets.hugePool(), problem.byName());
    Audience open = open();
    int[] buffer = new int[censusPage()];
    for (BatchIterator rest = pool.inBatches(); rest.hasNext(); ) {
      int[] segments = Arrays.copyOf(buffer, rest.nextBatch(buffer));
      var question = new Question.Shares(open, new int[0], segments, context.circle);
      long[] gains = ask(question);
      for (int place = 0; place < segments.length; place++) {
        contenders.add(segments[place], gains[place]);
      }
    }
    contenders.trim();
  }

  private int censusPage() {
    return Math.min(Question.Shares.MAX_LABELS, context.budgets.pageWeight());
  }

  /// Comes before each round.
  private void prepare(int racers) {
    if (isLong) {
      context.memory.moveToBackground();
    }
    long listed = Math.max(contenders.size(), 2L * context.budgets.hugePool());
    context.memory.hold(Memory.Use.RACE, Contenders.BYTES_EACH * (listed + racers));
  }

  private long[] ask(Question.Shares question) {
    prepare(question.racers());
    double pairs = Math.min(sizeOf(question.draft()) + sizeOf(question.others()), costOfRows());
    return ask(context, question, pairs, isLong);
  }

  /// Asks in parts. Each looks up every list again, so only the pairs are worth spreading.
  static long[] ask(Context context, Question.Shares question, double pairs, boolean background) {
    int groups = context.source.groups();
    double atOnce = Math.min(HOUSEHOLDS_PER_ROUND, groups * HOUSEHOLDS_PER_CALL);
    double parts =
        Math.max(
            pairs / groups / Source.PAIRS_PER_CALL, (double) context.problem.population() / atOnce);
    return context.source.shares(question, (int) (parts * question.arc().rate()) + 1, background);
  }

  private Audience open() {
    return problem.audience().without(problem.include()).without(segmentsOf(taken));
  }

  /// Counts a round's cost, unless that makes the race long. It then returns false, since a long
  /// race asks for less and may not need the round.
  private boolean charge(double cost) {
    if (!isLong && !staysShort(cost)) {
      isLong = true;
      return false;
    }
    spent += cost;
    rounds++;
    return true;
  }

  private boolean staysShort(double cost) {
    return spent + cost <= allowance && rounds < SHORT_ROUNDS;
  }

  /// About how many pairs a round goes through, by the racers' lists or by the open rows.
  private double cost(int[] racers) {
    return Math.min(sizeOf(racers) + LIST_COST * racers.length, costOfRows());
  }

  /// Each round also goes through the picks so far.
  private double costOfRound() {
    return (double) (context.budgets.cheapPairs() + covered) + LIST_COST * taken.size();
  }

  /// What it costs a round to find the households that the included segments leave of the target.
  static double costOfTarget(Context context) {
    Problem problem = context.problem;
    return (problem.audience().isEveryone() ? 0 : problem.targetBound())
        + Arrays.stream(problem.include()).mapToDouble(context::sizeAtMost).sum();
  }

  private double costOfCensus() {
    Candidates pool = problem.pool();
    double pages = (double) Math.ceilDiv(pool.count(), censusPage());
    return Math.min(costOfLists(pool), pages * costOfRows());
  }

  static double costOfLists(Candidates pool) {
    return pool.pairsAtMost() + LIST_COST * (double) pool.count();
  }

  private double sizeOf(int[] segments) {
    return (double) IntStream.of(segments).mapToLong(s -> (long) context.sizeAtMost(s)).sum();
  }

  private double costOfRows() {
    double households = problem.guessHouseholds();
    double open = Math.max(households / 8, households - (double) covered);
    return open * (ROW_COST + problem.meanDegree());
  }

  private long restGain() {
    return contenders.rest().gain();
  }

  /// Greedy's picks are the best of those taken and those to come, and none of those adds more than
  /// its bound.
  private long mostGreedy(long ofRest) {
    return included + mostOf(taken.stream().mapToLong(Entry::gain), ofRest);
  }

  private long mostOf(LongStream others, long ofRest) {
    return contenders.mostOf(problem.slots(), others, ofRest);
  }

  /// How many of greedy's steps may yet go to a segment that is not taken, of which `next` is best.
  private int unsettled(Entry next) {
    long ahead = taken.stream().filter(pick -> contenders.order.compare(pick, next) < 0).count();
    return next.gain() == 0 ? 0 : (int) Math.max(0, problem.slots() - ahead);
  }

  private Outcome greedy(Outcome plan) {
    return greedy(
        context, plan, taken.stream().sorted(contenders.order).limit(problem.slots()).toList());
  }

  /// Greedy's finished plan, in place of one that was counted exactly.
  static Outcome greedy(Context context, Outcome plan, List<Entry> steps) {
    Outcome greedy = withSteps(context, plan, steps);
    context.ceiling.noteGreedy(greedy);
    return greedy;
  }

  /// Other steps after the included segments of a plan that was counted exactly.
  static Outcome withSteps(Context context, Outcome plan, List<Entry> steps) {
    Problem problem = context.problem;
    long[] gains =
        LongStream.concat(
                Arrays.stream(plan.counts().gains(), 0, problem.include().length),
                steps.stream().mapToLong(Entry::gain))
            .toArray();
    int[] picks = SegmentLists.join(problem.include(), segmentsOf(steps));
    return new Outcome(picks, Counts.exact(gains), plan.households(), plan.pairs());
  }

  /// With exact counts.
  private static Outcome counted(ReachCounter counter, Outcome plan) {
    if (plan.counts().exact()) {
      return plan;
    }
    Counts counts = counter.exactly(new Segments.Ranked(plan.picks()));
    return new Outcome(plan.picks(), counts, plan.households(), plan.pairs());
  }
}
