package reach.plan;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Pricing;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;

/// The reach of given segments.
public final class ReachQuery implements Query<ReachAnswer> {
  /// The segments may be a plan's picks, which have too many households on the start of the circle
  /// that chose them, and too few on the rest. A sample in this many strata has its share of both.
  private static final int STRATA = 8;

  /// Each stratum looks every list up. This leaves the longest plan two strata.
  private static final int MAX_STRATIFIED_LISTS = 24_000;

  private final ReachRequest request;
  private final Names names;
  private final Named segments;
  private final NamedTarget target;

  /// Null unless the request is priced.
  private final @Nullable Tariff tariff;

  public ReachQuery(ReachRequest request, Names names) {
    this(request, names, Prices.Finder.UNPRICED);
  }

  public ReachQuery(ReachRequest request, Names names, Prices.Finder prices) {
    this.request = request;
    this.names = names;
    segments = new Named(request.segments(), names);
    target = new NamedTarget(request.target(), names);
    tariff =
        request.pricing().equals(Pricing.NONE)
            ? null
            : new Tariff(
                request.pricing(),
                prices.find(RoaringBitmap.bitmapOfUnordered(segments.numbers())));
  }

  @Override
  public RoaringBitmap segments() {
    RoaringBitmap all = target.segments();
    all.add(segments.numbers());
    return all;
  }

  @Override
  public Job<ReachAnswer> survey(SizeTable sizes) {
    if (!request.skipUnknown()) {
      target.requireKnown(sizes, segments);
      return countKnown(sizes);
    }
    target.requireKnown(sizes);
    List<String> unmatched = segments.unknown(sizes).toList();
    Job<ReachAnswer> count = countKnown(sizes);
    return setting -> count.run(setting).withUnmatched(unmatched);
  }

  private Job<ReachAnswer> countKnown(SizeTable sizes) {
    int[] numbers = Arrays.stream(segments.numbers()).filter(n -> sizes.sizeOf(n) > 0).toArray();
    if (tariff != null) {
      tariff.requirePriced(numbers, names);
    }
    int[] noted = Arrays.stream(numbers).map(sizes::sizeOf).toArray();
    Audience audience = target.audience(sizes);
    double untargeted = ReachCounter.guess(noted, (double) sizes.population());
    double filling = Math.min(target.maxHouseholds(sizes), untargeted);
    double independent =
        untargeted * target.guessHouseholds(sizes) / (double) Math.max(1, sizes.population());
    // A breakdown asks more of each round, so it guesses low enough that a second is rare.
    double guess =
        request.breakdown() ? Math.clamp(0.8 * independent, filling / 4, filling) : filling;
    long most = target.maxReach(segments, sizes);
    long targetBound = (long) target.maxHouseholds(sizes);
    boolean targetIsKnown = target.hasKnownSize() && sizes.population() < Integer.MAX_VALUE;
    return setting -> {
      int pageWeight = Budgets.of(setting.spec()).pageWeight();
      int strata = Math.clamp(MAX_STRATIFIED_LISTS / Math.max(1, numbers.length), 1, STRATA);
      Source source = new Source(setting.shards(), new Memory(setting.limit()), pageWeight, strata);
      var counter = new ReachCounter(source, audience, Arc.whole(setting.spec().seed()));
      if (request.breakdown()) {
        var breakdown = new Breakdown(counter, numbers, targetBound, targetIsKnown);
        // The table's highest size stands for any from there on.
        Supplier<long[]> exactSizes =
            Arrays.stream(noted).anyMatch(size -> size == Integer.MAX_VALUE)
                ? source.sizes(numbers)
                : () -> Arrays.stream(noted).asLongStream().toArray();
        Counts counts = counter.count(breakdown::gainsOn, request.exact() ? 0 : guess);
        ReachAnswer answer = breakdown.answer(setting.snapshot(), counts, exactSizes.get(), names);
        return tariff == null
            ? answer
            : priced(
                answer, bill(counter, tariff, numbers, counts.exact() ? 0 : guess), tariff, most);
      }
      if (tariff != null) {
        Bill bill = bill(counter, tariff, numbers, request.exact() ? 0 : guess);
        return priced(answer(setting.snapshot(), bill.counts(), most), bill, tariff, most);
      }
      Segments all = new Segments.Pool(RoaringBitmap.bitmapOfUnordered(numbers));
      Counts counts = request.exact() ? counter.exactly(all) : counter.count(all, guess);
      return answer(setting.snapshot(), counts, most);
    };
  }

  private static ReachAnswer answer(long snapshot, Counts counts, long most) {
    return new ReachAnswer(
        snapshot,
        Math.min(most, counts.reach()),
        Math.min(most, counts.low()),
        Math.min(most, counts.high()),
        counts.exact());
  }

  private static Bill bill(ReachCounter counter, Tariff tariff, int[] numbers, double guess) {
    var costs = new CostCounter(counter, tariff);
    return costs.count(costs.inBillingOrder(numbers), guess);
  }

  private static ReachAnswer priced(ReachAnswer answer, Bill bill, Tariff tariff, long most) {
    Costs costs = Costs.of(bill, tariff, Math.min(most, bill.reach()));
    return answer.withCost(costs.total(), costs.low(), costs.high());
  }
}
