package reach.plan.budget;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.plan.Bill;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Prices;
import reach.plan.Problem;
import reach.plan.Ranking;
import reach.plan.SegmentLists;
import reach.plan.Source;
import reach.plan.Tariff;
import reach.plan.pick.Sampler;
import reach.plan.pick.Shortlist;
import reach.question.Audience;
import reach.sketch.Arc;

/// Names the segments for a plan's shortlists: from sizes and prices, or from a *screen*, which is
/// a sample of rows cut to the *rivals*. Those are the segments that are large and cheap enough to
/// pass a [Bar]. For one plan.
final class Scout {
  /// A list has this many for each slot, and these besides.
  private static final double LISTED_PER_SLOT = 2.5;

  private static final int LISTED_BESIDES = 64;

  /// Looking up a list in every group costs about as much as this many pairs.
  private static final double LIST_COST = 800;

  /// A screen has so many of the plan's households for each slot, and these besides.
  private static final double HITS_PER_SLOT = 10;

  private static final double HITS_BESIDES = 300;

  /// From the third screen on, each has this many times the households of the last, so often.
  private static final double MORE_EFFORT = 4;

  private static final int MOST_RAISES = 4;

  /// Single picks matter in a plan of up to so many.
  private static final int FEW_PICKS = 40;

  /// Greedy runs on so many of a screen's segments for each slot, and these more with each screen.
  private static final int SEARCHED_PER_SLOT = 8;

  private static final int SEARCHED_BESIDES = 2_500;

  /// Segments that pay for themselves compete for the same savings, so a list has this many more of
  /// them for each slot, up to so many slots.
  private static final int SELF_PAYING_PER_SLOT = 8;

  private static final int MANY_SLOTS = 1_000;

  /// Related segments overlap more than a forecast has it, and so leave money for dearer ones.
  private static final double OVERLAPPING = 1.2;

  private final Context context;
  private final Problem problem;
  private final Tariff tariff;
  private final PriceBands bands;
  private final Screener screener;
  private final Fitter fitter;
  private int screens;

  /// The segments that are not noted, up to the price that was last asked for.
  private RoaringBitmap lastUnnoted = new RoaringBitmap();

  private int lastDearest = Prices.NONE;

  /// The bars whose rivals screens have looked at.
  private final List<Bar> screened = new ArrayList<>();

  /// Null unless the included segments' households have been screened.
  private @Nullable Undercutters undercutters;

  /// A first list, and what it may reach at which worth.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Start(int[] list, double reach, double worth) {}

  /// The segments that a screen named, and what it showed.
  ///
  /// @param searched whether greedy ran on its sample
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Suspects(int[] segments, Sighting seen, boolean searched) {}

  Scout(Context context, Tariff tariff, PriceBands bands, Fitter fitter) {
    this.fitter = fitter;
    this.context = context;
    this.tariff = tariff;
    this.bands = bands;
    problem = context.problem;
    screener = new Screener(context, tariff, bands, new RivalCounter(context));
  }

  /// As if each segment had its fair share of the target.
  Start first(double money) {
    double households = problem.guessHouseholds();
    Offers offers = bySize(households);
    Bar bar = new Bar(Double.POSITIVE_INFINITY, 0, money, problem.slots());
    Offers.Forecast forecast = offers.forecast(bar, bands.worths(), households);
    int[] list =
        SegmentLists.join(
            choose(offers, List.of(bar.withWorth(OVERLAPPING * forecast.worth())), 1),
            offers.best(bar.withWorth(forecast.worth()), problem.slots()),
            offers.best(bar.withWorth(2 * forecast.worth()), problem.slots() / 2),
            Double.isFinite(forecast.worth())
                ? new int[0]
                : offers.best(bar.withWorth(bands.worths().middle()), problem.slots()));
    return new Start(list, forecast.reach(), forecast.worth());
  }

  private Offers bySize(double households) {
    return bands.offers(Math.min(1, households / (double) problem.population()), problem.byName());
  }

  /// A guess at the pairs that some segments have among so many households.
  double pairs(int[] segments, double households) {
    long sizes = Arrays.stream(segments).mapToLong(bands::sizeAtMost).sum();
    return (double) sizes * Math.min(1, households / (double) problem.population());
  }

  /// Every rival, if they are all noted and reading them at this rate costs at most so many pairs.
  Optional<int[]> allRivals(List<Bar> bars, double households, double rate, double most) {
    if (bands.dearestUnnotedRival(bars) != Prices.NONE) {
      return Optional.empty();
    }
    int[] rivals = bands.notedRivals(bars);
    return cost(rivals, households, rate) <= most ? Optional.of(rivals) : Optional.empty();
  }

  /// What each of some segments adds to the included ones, and 0 for any other.
  IntToLongFunction exactGains(int[] segments) {
    Audience open = problem.audience().without(problem.include());
    if (open.isEveryone()) {
      return new Int2LongOpenHashMap(segments, context.sizes(segments));
    }
    double cost = cost(segments, (double) problem.population(), 1);
    var gains = new Int2LongOpenHashMap(segments.length);
    int parts = (int) (cost / context.source.groups() / Source.PAIRS_PER_CALL) + 1;
    for (int part = 0; part < parts; part++) {
      long[] some = context.source.lengths(open, segments, context.circle.part(part, parts)).get();
      for (int place = 0; place < segments.length; place++) {
        gains.addTo(segments[place], some[place]);
      }
    }
    return gains;
  }

  /// Those of the pool's largest segments that cost too much, judging by a draft's households.
  Giants giants(PricedDraft draft) {
    double money = fitter.yardstick();
    int[] dear =
        Arrays.stream(problem.pool().largest())
            .filter(segment -> context.sizeAtMost(segment) * tariff.prices().of(segment) > money)
            .toArray();
    Audience open = problem.audience().without(problem.include());
    Arc arc = open.isEveryone() ? context.circle : draft.list().sample.arc();
    long[] held =
        open.isEveryone() ? context.sizes(dear) : context.source.lengths(open, dear, arc).get();
    return new Giants(List.of(), money, problem.slots())
        .with(tariff.pricesOf(dear), place -> (double) held[place] / arc.rate());
  }

  /// The noted rivals up to a price, as a pool of their own.
  Candidates pool(List<Bar> bars, int dearest) {
    int[] rivals =
        Arrays.stream(bands.notedRivals(bars))
            .filter(rival -> tariff.prices().of(rival) <= dearest)
            .toArray();
    int[] sizes = Arrays.stream(rivals).map(bands::sizeAtMost).toArray();
    return new Candidates(rivals, sizes, Candidates.ranked(problem.k()), problem.byName());
  }

  /// Whether a list has every rival.
  boolean hasAllRivals(Shortlist list, List<Bar> bars) {
    return bands.dearestUnnotedRival(bars) == Prices.NONE
        && list.unlisted(bands.notedRivals(bars)).length == 0;
  }

  /// Whether screens have looked at every rival that is not noted.
  boolean hasScreenedUnnoted(List<Bar> bars) {
    return bands.dearestUnnotedRival(bars) <= bands.dearestUnnotedRival(screened);
  }

  /// The noted rivals that are not on a list, and that no screen has looked at.
  int[] unseenRivals(Shortlist list, List<Bar> bars) {
    return list.unlisted(
        SegmentLists.without(bands.notedRivals(bars), bands.notedRivals(screened)));
  }

  /// What it costs to read some segments, in pairs.
  double cost(int[] segments, double households, double rate) {
    return LIST_COST * segments.length + pairs(segments, households) * rate;
  }

  /// Screens a draft's rivals among all of the target, which shows cheaper ways to the households
  /// that it has, and among those that it leaves.
  ///
  /// Copies of a few segments can fill any ranking. So where single picks matter, or an earlier
  /// screen left doubt, greedy also runs on the screen's own sample.
  ///
  /// @param most the highest rate of any sample
  Suspects suspects(PricedDraft draft, double most) {
    boolean first = screens == 0;
    double effort = StrictMath.pow(MORE_EFFORT, Math.clamp(screens++ - 1, 0, MOST_RAISES));
    boolean searched =
        !first || !draft.search().isSure() || draft.search().best().steps().size() <= FEW_PICKS;
    List<Bar> bars = draft.bars();
    double households = draft.list().sample.open();
    double hits = effort * (HITS_PER_SLOT * problem.slots() + HITS_BESIDES);
    screened.addAll(draft.lowerBars());
    RoaringBitmap rivals = rivals(draft.lowerBars());
    int[] kept = SegmentLists.join(problem.include(), draft.search().contenders());
    List<int[]> lists = new ArrayList<>();
    if (problem.audience().isEveryone()) {
      lists.add(afresh(bySize(households), bars, households, 0.5));
    }
    if (searched || !problem.audience().isEveryone()) {
      Sighting seen =
          screener.screen(
              draft,
              new Sampler(context, searched ? new int[0] : problem.include(), households),
              searched ? RoaringBitmap.or(rivals, RoaringBitmap.bitmapOfUnordered(kept)) : rivals,
              Math.min(most, hits / draft.reach()));
      lists.add(afresh(seen.offers(), bars, households, first ? 1 : 0.5));
      if (searched) {
        lists.add(picksOn(seen, kept, draft));
      }
      if (undercutters != null && !problem.audience().isEveryone()) {
        lists.add(enoughOf(undercutters.selfPayingOn(seen.offers(), /* withIncluded= */ searched)));
      }
      // With the included segments' households in it, a rival that fits may look too dear.
      boolean overstated = searched && problem.include().length > 0;
      if (first && !overstated && draft.search().isSure() && draft.reach() <= households / 2) {
        return named(lists, seen, searched);
      }
    }
    rivals.andNot(RoaringBitmap.bitmapOfUnordered(kept));
    double open = Math.max(1, households - draft.reach()) + draft.noise();
    double rate = Math.min(most, hits / Math.min(draft.reach(), open));
    Sighting seen =
        screener.screen(draft, new Sampler(context, draft.firstPicks(), open), rivals, rate);
    lists.add(choose(seen.offers(), bars, Math.sqrt(effort)));
    return named(lists, seen, searched);
  }

  /// The segments off a draft's list that seem to beat the picks of some runs.
  ///
  /// @param bars those of the runs
  /// @param pairs about what the screen may read, and what the named segments may add to the list
  int[] screenRuns(PricedDraft draft, List<Run> runs, List<Bar> bars, double pairs) {
    Shortlist list = draft.list();
    double households = list.sample.open();
    RoaringBitmap rivals = largeRivals(bars);
    rivals.andNot(RoaringBitmap.bitmapOfUnordered(list.segments));
    if (rivals.isEmpty()) {
      return new int[0];
    }
    int[] picks = SegmentLists.join(runs.stream().map(draft::picksOf).toArray(int[][]::new));
    Sighting seen =
        screener.rows(
            draft,
            new Sampler(context, new int[0], households),
            RoaringBitmap.or(rivals, RoaringBitmap.bitmapOfUnordered(picks)),
            Math.min(list.sample.rate(), pairs / (households * list.cutDegree() + 1)));
    Offers offers = seen.offers().only(rivals::contains);
    if (problem.audience().isEveryone()) {
      offers = offers.sizedBy(bySize(households).only(rivals::contains));
    }
    Shortlist columns = seen.columns().orElseThrow().apply(seen.offers().segments());
    // The rows are gone. Their columns are held twice, and so are the offers.
    context.memory.hold(
        Memory.Use.SCREEN, columns.bytes() + 2L * Offers.BYTES_EACH * offers.segments().length);
    var screen = new RunScreen(context, tariff, fitter.yardstick(), draft, columns, offers);
    List<int[]> named = runs.stream().map(screen::suspects).toList();
    return firstOfEach(named, households, list.sample.rate(), 2 * pairs);
  }

  /// The lists take turns, until reading their segments would cost so many pairs.
  private int[] firstOfEach(List<int[]> lists, double households, double rate, double pairs) {
    var taken = new IntLinkedOpenHashSet();
    int longest = lists.stream().mapToInt(list -> list.length).max().orElse(0);
    double spent = 0;
    for (int rank = 0; rank < longest && spent < pairs; rank++) {
      for (int[] list : lists) {
        if (rank < list.length && taken.add(list[rank])) {
          spent += cost(new int[] {list[rank]}, households, rate);
        }
      }
    }
    return taken.toIntArray();
  }

  /// Lets go of the screen's rows, to make room for the next sketch.
  private Suspects named(List<int[]> lists, Sighting seen, boolean searched) {
    context.memory.hold(Memory.Use.SCREEN, 4L * Integer.BYTES * seen.offers().segments().length);
    return new Suspects(
        SegmentLists.join(lists.toArray(int[][]::new)),
        new Sighting(seen.offers(), seen.rate(), seen.fewest(), seen.cutShort(), Optional.empty()),
        searched);
  }

  /// The segments that hold most of the included ones' households at a lower price. They may pass
  /// no bar, and still free money for others.
  ///
  /// @param most the highest rate of any sample
  int[] undercutters(PricedDraft draft, double most) {
    Bill included = draft.included();
    Context within =
        new Context(
            problem.withinIncluded(),
            context.budgets,
            context.source,
            context.memory,
            context.circle);
    double households = (double) included.reach();
    double hits = HITS_PER_SLOT * problem.slots() + HITS_BESIDES;
    int highest = included.highest();
    int[] cheaper =
        Arrays.stream(problem.include()).filter(s -> tariff.prices().of(s) < highest).toArray();
    RoaringBitmap sought = tariff.prices().atMost(highest - 1, problem.pool().all());
    sought.add(cheaper);
    Sighting seen =
        screener.screen(
            draft,
            new Sampler(within, new int[0], households),
            sought,
            Math.min(most, hits / households));
    undercutters = new Undercutters(context, tariff.prices(), seen, highest, cheaper);
    Bar bar = new Bar(highest, 0, (double) tariff.budget(), problem.slots());
    // Those that win back little may still fit for it, and then count by all that they add.
    double share = Math.min(1, draft.list().sample.open() / (double) problem.population());
    Offers whole = seen.offers().withHouseholds(segment -> share * bands.sizeAtMost(segment));
    int[] chosen =
        SegmentLists.join(
            choose(undercutters.bySavings(), List.of(bar), 1), whole.ladder(bar.money()));
    int[] others = SegmentLists.without(seen.offers().segments(), chosen);
    return SegmentLists.join(chosen, enoughOf(undercutters.selfPayingBySize(others, share)));
  }

  private int[] enoughOf(Ranking selfPaying) {
    return selfPaying.best(
        SELF_PAYING_PER_SLOT * Math.min(problem.slots(), MANY_SLOTS)
            + (int) (LISTED_PER_SLOT * problem.slots()));
  }

  /// What a search picks on a screen's own sample, of far more segments than a list could have.
  private int[] picksOn(Sighting seen, int[] kept, PricedDraft draft) {
    List<int[]> lists = new ArrayList<>(List.of(kept, choose(seen.offers(), draft.bars(), 1)));
    int count = SEARCHED_BESIDES * screens + SEARCHED_PER_SLOT * problem.slots();
    draft.lowerBars().forEach(bar -> lists.add(seen.offers().many(bar, count)));
    return seen.columns()
        .map(columns -> columns.apply(SegmentLists.join(lists.toArray(int[][]::new))))
        .map(list -> fitter.search(list, draft.search().worth(), /* thorough= */ false))
        .map(found -> found.search().contenders())
        .orElse(new int[0]);
  }

  /// Better segments lower the worth, so most are chosen for the one that they forecast.
  private int[] afresh(Offers offers, List<Bar> bars, double households, double breadth) {
    Bar bar = bars.getFirst();
    double worth =
        Math.min(
            bar.worth(), OVERLAPPING * offers.forecast(bar, bands.worths(), households).worth());
    return SegmentLists.join(
        choose(offers, List.of(bar.withWorth(worth)), breadth), choose(offers, bars, 1 / 3.0));
  }

  /// The rivals, without those that the pool's own sizes rule out, as a new set.
  RoaringBitmap largeRivals(List<Bar> bars) {
    Candidates pool = problem.pool();
    Prices prices = tariff.prices();
    RoaringBitmap all = rivals(bars);
    // A segment that is none of the pool's leaders can pass only up to this price.
    double dearest =
        bars.stream()
            .filter(bar -> Math.max(bar.score(), bar.fewest()) < (double) pool.cutoff())
            .mapToDouble(bar -> bar.worth() * (1 - bar.score() / (double) pool.cutoff()))
            .max()
            .orElse(-1);
    RoaringBitmap large =
        dearest < 0
            ? new RoaringBitmap()
            : prices.atMost((int) Math.min(dearest, Tariff.MAX_PRICE), all);
    for (int leader : pool.leaders()) {
      if (all.contains(leader)
          && Bar.isPassed(bars, (double) pool.sizeBound(leader), prices.of(leader))) {
        large.add(leader);
      }
    }
    return large;
  }

  private RoaringBitmap rivals(List<Bar> bars) {
    RoaringBitmap rivals = RoaringBitmap.bitmapOf(bands.notedRivals(bars));
    int dearest = bands.dearestUnnotedRival(bars);
    if (dearest != Prices.NONE) {
      rivals.or(unnotedUpTo(dearest));
    }
    return rivals;
  }

  /// The caller must not change it.
  private RoaringBitmap unnotedUpTo(int price) {
    if (price != lastDearest) {
      RoaringBitmap among = price < lastDearest ? lastUnnoted : problem.pool().all();
      lastUnnoted = tariff.prices().atMost(price, among);
      lastUnnoted.andNot(bands.noted());
      lastDearest = price;
    }
    return lastUnnoted;
  }

  private static int[] choose(Offers offers, List<Bar> bars, double breadth) {
    List<int[]> lists = new ArrayList<>();
    for (Bar bar : bars) {
      int count = (int) (breadth * (LISTED_PER_SLOT * bar.slots() + LISTED_BESIDES));
      lists.add(offers.best(bar, count));
      lists.add(offers.bestKinds(bar, count / 2));
      lists.add(offers.ladder(bar.money()));
    }
    return SegmentLists.join(lists.toArray(int[][]::new));
  }
}
