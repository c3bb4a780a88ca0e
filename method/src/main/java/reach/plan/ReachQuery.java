package reach.plan;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
  private final ReachRequest request;
  private final Names names;
  private final Named segments;
  private final NamedTarget target;
  private final Function<IntStream, Hindsight> allowance;

  /// Null unless the request is priced.
  private final @Nullable Tariff tariff;

  public ReachQuery(ReachRequest request, Names names) {
    this(request, names, Prices.Finder.UNPRICED);
  }

  public ReachQuery(ReachRequest request, Names names, Prices.Finder prices) {
    this(request, names, prices, Hindsight::ofLists);
  }

  /// With another allowance for its lists, such as none, which makes a study of little data sample
  /// it.
  ReachQuery(
      ReachRequest request,
      Names names,
      Prices.Finder prices,
      Function<IntStream, Hindsight> allowance) {
    this.allowance = allowance;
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
    Hindsight hindsight =
        allowance.apply(IntStream.concat(IntStream.of(numbers.length), target.lengths()));
    return setting -> {
      int pageWeight = Budgets.of(setting.spec()).pageWeight();
      Source source =
          new Source(setting.shards(), new Memory(setting.limit()), pageWeight, hindsight);
      var counter = new ReachCounter(source, audience, Arc.whole(setting.spec().seed()));
      if (request.breakdown()) {
        var breakdown = new Breakdown(counter, numbers, targetBound, targetIsKnown);
        // The table's highest size stands for any from there on.
        Supplier<long[]> exactSizes =
            Arrays.stream(noted).anyMatch(size -> size == Integer.MAX_VALUE)
                ? source.sizes(numbers)
                : () -> Arrays.stream(noted).asLongStream().toArray();
        Counts counts =
            counter.count(breakdown::gainsOn, breakdown.labels(), request.exact() ? 0 : guess);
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
