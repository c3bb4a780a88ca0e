package reach.plan.budget;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import reach.plan.SegmentLists;

/// Runs greedy on one shortlist for several worths, and keeps the run that reaches most.
///
/// Each run also [suggests a ceiling][Run#ceiling] for all worths, so the search mostly ends after
/// two or three. Where single picks are much of the budget, no run comes near that. Luck then
/// decides which spends the money best, and more are tried.
final class WorthSearch {
  /// The share of the budget that the yardstick gets.
  static final double YARDSTICK = 0.98;

  /// The search ends once the best run is within this share of the ceiling.
  private static final double GAP = 0.005;

  /// Where runs are dear, one within this share of it spares the yardstick's.
  private static final double DEAR_GAP = 0.03;

  /// The worth first moves by this factor, and then by its square and so on, until it is enclosed.
  private static final double FIRST_STEP = 1.12;

  /// Worths within this factor count as one.
  private static final double SAME = 1.006;

  /// A worth is far from another by this factor.
  private static final double FAR = 1.5;

  /// So many more worths are tried, each this many times the last, for up to this much work.
  private static final int MORE_WORTHS = 12;

  private static final double WORTH_STEP = 1.25;
  private static final long MORE_WORK = 2_000_000;

  /// They are also tried while a whole search takes no more than this.
  private static final long SPARE_WORK = 150_000;

  /// So many worths past the first that is barred are tried too, in steps of this factor.
  private static final int NEARBY_WORTHS = 6;

  private static final double NEARBY_STEP = 1.02;

  /// Where the ceiling settles nothing, the yardstick's own runs get this much, for up to so many
  /// picks.
  private static final long YARDSTICK_WORK = 40_000_000;

  private static final int FEW_PICKS = 300;

  /// A segment that fits only after other picks matters if it may add this share of the gain.
  private static final double LATE = 0.03;

  /// So does freeing this share of the money.
  private static final double FREED = 0.02;

  /// A pick that lists at this share of the money gets a bar of its own.
  private static final double MAJOR_COST = 0.25;

  /// A run that has spent this share of its money has little more to buy.
  private static final double SPENT = 0.95;

  /// On a list of more pairs, each run takes about a second.
  private static final long LONG_LIST = 5_000_000;

  private final PricedGreedy greedy;
  private final Worths worths;
  private final double money;
  private final double yardstick;
  private double ceiling;
  private Run best;

  /// Whether a segment that matters may fit only after other picks. No ceiling allows for that.
  private boolean fitsLate;

  /// The yardstick's runs that it made last.
  private final List<Run> followed = new ArrayList<>();

  /// All of the yardstick's that it has made, by their worths.
  private final Map<Double, Run> made = new TreeMap<>();

  /// The barred run of least worth, or `below` if none was barred.
  private Run above;

  /// The unbarred run of greatest worth, or `above` if all were barred.
  private Run below;

  private WorthSearch(
      PricedGreedy greedy, Worths worths, double money, double yardstick, double guess) {
    this.greedy = greedy;
    this.worths = worths;
    this.money = money;
    this.yardstick = yardstick;
    best = greedy.run(guess, money, /* barredByAny= */ false);
    above = best;
    below = best;
    ceiling = ceilingOf(best);
  }

  /// @param money the most that the picks may add to the cost
  /// @param yardstick the same for the yardstick's
  /// @param guess at the worth that spends the money, which may be infinite
  static WorthSearch from(
      PricedGreedy greedy, Worths worths, double money, double yardstick, double guess) {
    long start = greedy.work();
    var search = new WorthSearch(greedy, worths, money, yardstick, guess);
    search.search(start);
    return search;
  }

  /// Tries only one worth: with all of the money, and with the yardstick's if that differs.
  static WorthSearch at(
      PricedGreedy greedy, Worths worths, double money, double yardstick, double worth) {
    var search = new WorthSearch(greedy, worths, money, yardstick, worth);
    if (search.best.cost() > yardstick) {
      var _ = search.yardstickAt(worth);
    }
    return search;
  }

  /// @param start greedy's work before the first run
  private void search(long start) {
    enclose();
    while (!isClose()
        && below.barred() != above.barred()
        && enclosed().ratio() > SAME
        && !isLevel(start)) {
      attempt(enclosed().middle());
    }
    double late = Math.min(greedy.lateGain(money, best.gain()), greedy.open() - best.gain());
    fitsLate = late > LATE * best.gain();
    boolean isDear = greedy.work() - start > MORE_WORK;
    boolean sure = isSure() || (isDear && !fitsLate && !leavesMuch());
    followYardstick(sure ? start + SPARE_WORK : greedy.work() + allowance());
    long until = sure ? start + SPARE_WORK : greedy.work() + MORE_WORK;
    double least = Math.min(above.worth(), worths.middle());
    for (int i = 0; i < MORE_WORTHS && greedy.work() < until; i++) {
      var _ = run(least * StrictMath.pow(WORTH_STEP, i), money, /* barredByAny= */ false);
    }
    if (!sure && Double.isFinite(above.worth())) {
      tryNearby();
    }
    if (needsSlots()) {
      var _ = yardstickAt(lowestWorth());
    }
  }

  /// Whether slots hold a plan back, and not only money. Cheaper picks that overlap less may then
  /// reach more, though the ceiling says otherwise.
  private boolean needsSlots() {
    return isLoose() || fills(greedy.slots());
  }

  /// The lowest that the yardstick's bisection is likely to try.
  private double lowestWorth() {
    return Collections.min(worths.tried(tried -> tried > worth()));
  }

  /// On all pairs the budget may first bar a run at a slightly different worth, where the
  /// yardstick's bisection then ends.
  private void tryNearby() {
    long until = greedy.work() + MORE_WORK;
    for (int i = 1; i <= NEARBY_WORTHS && greedy.work() < until; i++) {
      var _ = run(above.worth() * StrictMath.pow(NEARBY_STEP, i), money, /* barredByAny= */ false);
    }
  }

  /// Whether runs are dear, and the two that closely enclose the worth reach the same.
  private boolean isLevel(long start) {
    return greedy.work() - start > MORE_WORK
        && enclosed().ratio() < WORTH_STEP
        && Math.abs(above.gain() - below.gain()) < GAP * best.gain();
  }

  /// The work for the yardstick's runs, if the ceiling settles nothing.
  private long allowance() {
    return fitsLate || best.steps().size() <= FEW_PICKS ? YARDSTICK_WORK : MORE_WORK;
  }

  private void enclose() {
    for (double step = FIRST_STEP; !isClose() && below.barred() == above.barred(); step *= step) {
      double worth = above.barred() ? above.worth() / step : above.worth() * step;
      if (above.barred() ? above.worth() <= SAME * worths.low() : isLoose()) {
        return;
      }
      if (worth > worths.high()) {
        worth = above.barred() ? worths.middle() : Double.POSITIVE_INFINITY;
      }
      attempt(Math.max(worth, SAME * worths.low()));
    }
  }

  private Worths enclosed() {
    return new Worths(below.worth(), Math.min(above.worth(), worths.high()));
  }

  /// A segment that can never fit says nothing of the worth, so it bars no run here.
  private void attempt(double worth) {
    Run run = run(worth, money, /* barredByAny= */ false);
    ceiling = Math.min(ceiling, ceilingOf(run));
    above = run.barred() || !above.barred() ? run : above;
    below = !run.barred() || below.barred() ? run : below;
  }

  /// Until a run is barred, the search goes on to learn whether the budget matters at all.
  private double ceilingOf(Run run) {
    return run.barred() ? Math.min(run.ceiling(), greedy.open()) : run.ceiling();
  }

  private Run run(double worth, double most, boolean barredByAny) {
    Run run = greedy.run(worth, most, barredByAny);
    offer(run);
    return run;
  }

  /// Takes a run on its sample, and within its money, if that is the best so far.
  void offer(Run run) {
    best = run.beats(best) ? run : best;
  }

  /// Whether the best run is near the ceiling, as it is unless single picks are much of the budget.
  boolean isClose() {
    return best.gain() >= (1 - GAP) * ceiling;
  }

  /// The share of the ceiling that the best run lacks.
  double gap() {
    return Math.max(0, 1 - best.gain() / ceiling);
  }

  /// Whether a luckier run may reach enough more to matter.
  boolean leavesMuch() {
    return best.gain() < (1 - DEAR_GAP) * ceiling;
  }

  /// Whether it is close, and every segment that matters had a part in the ceiling.
  boolean isSure() {
    return isClose() && !fitsLate;
  }

  boolean fitsLate() {
    return fitsLate;
  }

  /// The best run of some that give each segment the benefit of the sample's doubt.
  ///
  /// @param most their money
  Run lenient(double most) {
    long until = greedy.work() + allowance();
    Stream<Run> some =
        Stream.concat(Stream.of(best), isSure() ? Stream.empty() : followed.stream());
    return Stream.concat(some.map(Run::worth), Stream.of(Double.POSITIVE_INFINITY))
        .distinct()
        .filter(worth -> worth == best.worth() || greedy.work() < until)
        .map(worth -> greedy.runLeniently(worth, most, /* barredByAny= */ false))
        .reduce((one, other) -> other.beats(one) ? other : one)
        .orElseThrow();
  }

  /// Makes the yardstick's own runs, until greedy has done so much work in all.
  private void followYardstick(long until) {
    Worths left = worths;
    followed.clear();
    for (int i = 0; i <= Worths.BISECTIONS && greedy.work() < until; i++) {
      Run run = yardstickAt(i == 0 ? Double.POSITIVE_INFINITY : left.middle());
      followed.add(run);
      left = i == 0 ? left : left.next(run.barred());
    }
  }

  /// Makes all the yardstick's runs that may count. On a long list whose best run is near the
  /// ceiling, those at far worths are not made, as it is plain which way they send the bisection.
  void addYardstick(boolean isLong) {
    if (!isLong || !isSure() || Double.isInfinite(worth())) {
      followYardstick(Long.MAX_VALUE);
      return;
    }
    Worths left = worths;
    for (int i = 0; i < Worths.BISECTIONS; i++) {
      double worth = left.middle();
      boolean far = isFar(worth, worth());
      left = left.next(far ? worth > worth() : yardstickAt(worth).barred());
    }
  }

  /// The yardstick's run at a worth, which is made only once. Where a run takes seconds, it also
  /// stands for those very near it.
  Run yardstickAt(double worth) {
    if (!made.containsKey(worth) && greedy.pairs() > LONG_LIST) {
      Optional<Run> near =
          made.values().stream()
              .filter(run -> run.isNear(worth, Run.VERY_NEAR))
              .min(Comparator.comparingDouble(run -> Math.abs(run.worth() - worth)));
      if (near.isPresent()) {
        return near.get();
      }
    }
    return made.computeIfAbsent(worth, _ -> run(worth, yardstick, /* barredByAny= */ true));
  }

  /// Makes all the yardstick's runs, as if some giants were on the list too.
  List<Run> yardstickRuns(Giants giants) {
    return worths
        .tried(worth -> yardstickAt(worth).barred() || giants.bar(yardstickAt(worth)))
        .stream()
        .map(worth -> yardstickAt(worth).worth())
        .distinct()
        .map(this::yardstickAt)
        .toList();
  }

  /// Whether the yardstick's run at a worth spends its money with half of the slots spare. An
  /// overlap then costs it no reach, unless single picks are much of the budget.
  boolean spendsEarly(double worth, int slots) {
    Run run = yardstickAt(worth);
    return run.barred() && run.costOf(slots / 2) > SPENT * yardstick && !leavesMuch();
  }

  /// What a segment must pass to be picked by one of those runs, before its last steps.
  ///
  /// @param negligible households that all the slots together may miss
  Bar yardstickBar(double worth, int slots, double negligible) {
    return new Bar(
        worth, Math.max(yardstickAt(worth).lateScore(), negligible / slots), money, slots);
  }

  /// What a segment must pass to be picked by one of those runs. One that ends with slots and money
  /// to spare would take any that scores at all.
  ///
  /// @param negligible households that all the slots together may miss
  Bar runBar(double worth, int slots, double negligible) {
    Run run = yardstickAt(worth);
    boolean idle = run.steps().size() < slots && !run.barred();
    return new Bar(worth, idle ? 0 : run.lateScore(), money, slots).largerThan(negligible / slots);
  }

  boolean isSpent(Run run) {
    return run.cost() > SPENT * yardstick;
  }

  /// The share of a run's gain that is left once it has given up the margin of a sampled cost.
  double shareKept(Run run) {
    return run.cost() > Math.max(0, yardstick) ? Math.max(0, yardstick) / run.cost() : 1;
  }

  Run best() {
    return best;
  }

  /// About that which spends the money.
  double worth() {
    return isClose() && below.ceiling() < above.ceiling() ? below.worth() : above.worth();
  }

  /// Whether the budget made no difference to the run that ignored price.
  boolean isLoose() {
    return !above.barred() && Double.isInfinite(above.worth());
  }

  /// Whether the best run nearly fills so many slots, or the last that the budget allowed does.
  boolean fills(int slots) {
    return best.fills(slots) || below.steps().size() == slots;
  }

  /// The picks of the runs that came closest.
  int[] contenders() {
    return SegmentLists.join(best.picks(), below.picks(), above.picks());
  }

  /// What another segment must pass to improve on the best run: one bar for its picks, and one for
  /// any money that some first picks leave to lesser ones. Where slots are short, the yardstick's
  /// run at its lowest worth has one too.
  ///
  /// @param negligible households that all the slots together may miss
  List<Bar> bars(int slots, double negligible) {
    Run run = worth() == below.worth() ? below : above;
    // A run that was barred with many slots left has little use for a slot.
    double score = run.unbarred().picks() >= Run.NEARLY_FULL * slots ? run.lastScore() : 0;
    if (run.barred() && !below.barred()) {
      score = below.lastScore();
    }
    List<Bar> bars = new ArrayList<>();
    bars.add(new Bar(worth(), Math.max(score, negligible / slots), money, slots));
    if (needsSlots()) {
      bars.add(yardstickBar(lowestWorth(), slots, negligible));
    }
    Stream.of(best, above, below)
        .map(Run::unbarred)
        .filter(start -> !isClose() && start.picks() < slots && start.cost() < YARDSTICK * money)
        .map(start -> after(start, slots - start.picks(), negligible))
        .max(Comparator.comparingDouble(Bar::worth))
        .ifPresent(bars::add);
    // Where one pick takes much of the money, a larger one that fits may beat it at any price.
    Optional<Bar> larger =
        best.steps().stream()
            .max(Comparator.comparingDouble(step -> step.gain() * step.price()))
            .filter(step -> step.gain() * step.price() > MAJOR_COST * money)
            .map(step -> new Bar(Double.POSITIVE_INFINITY, step.gain(), money, 1));
    larger.ifPresent(bars::add);
    if (greedy.isShared()) {
      bars.addAll(sharedBars(bars.getFirst(), negligible / slots));
      // So may one that fits only once a cheaper pick has paid for part of it.
      larger.ifPresent(bar -> bars.add(bar.sharing(best.gain())));
    }
    return bars;
  }

  /// Under `lowest` billing no cost is fixed. So there are bars for the money that picks may free,
  /// for segments that other picks may partly pay for, and for those other picks.
  ///
  /// @param least the lowest score that is of use
  private List<Bar> sharedBars(Bar first, double least) {
    List<Bar> bars = new ArrayList<>();
    Bar freed = first.withMore(greedy.freeable());
    if (freed.money() > (1 + FREED) * money) {
      bars.add(freed);
    }
    bars.add(freed.sharing(best.gain()));
    List<Double> apart = new ArrayList<>();
    for (Run run : fitsLate ? followed.reversed() : List.<Run>of()) {
      if (apart.stream().allMatch(other -> isFar(run.worth(), other))) {
        apart.add(run.worth());
        double score = Math.max(least, run.leastScore(first.slots()));
        bars.add(new Bar(run.worth(), score, freed.money(), first.slots()));
      }
    }
    return bars;
  }

  private static boolean isFar(double worth, double other) {
    return worth > FAR * other || FAR * worth < other;
  }

  /// What it takes to beat the best run from some first picks.
  private Bar after(Run.Start start, int spare, double negligible) {
    double left = money - start.cost();
    return new Bar(
        left / (best.gain() + negligible - start.gain()), negligible / spare, left, spare);
  }
}
