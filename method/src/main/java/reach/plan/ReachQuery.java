package reach.plan;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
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

  public ReachQuery(ReachRequest request, Names names) {
    this.request = request;
    this.names = names;
    segments = new Named(request.segments(), names);
    target = new NamedTarget(request.target(), names);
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
    int[] noted = Arrays.stream(numbers).map(sizes::sizeOf).toArray();
    Audience audience = target.audience(sizes);
    double guess =
        Math.min(
            target.maxHouseholds(sizes), ReachCounter.guess(noted, (double) sizes.population()));
    long most = target.maxReach(segments, sizes);
    long targetBound = (long) target.maxHouseholds(sizes);
    boolean targetIsKnown = target.hasKnownSize() && sizes.population() < Integer.MAX_VALUE;
    return setting -> {
      int pageWeight = Budgets.of(setting.spec()).pageWeight();
      Source source = new Source(setting.shards(), new Memory(setting.limit()), pageWeight);
      var counter = new ReachCounter(source, audience, Arc.whole(setting.spec().seed()));
      if (request.breakdown()) {
        var breakdown = new Breakdown(counter, numbers, targetBound, targetIsKnown);
        // The table's highest size stands for any from there on.
        Supplier<long[]> exactSizes =
            Arrays.stream(noted).anyMatch(size -> size == Integer.MAX_VALUE)
                ? source.sizes(numbers)
                : () -> Arrays.stream(noted).asLongStream().toArray();
        Counts counts = counter.count(breakdown::gainsOn, request.exact() ? 0 : guess);
        return breakdown.answer(setting.snapshot(), counts, exactSizes.get(), names);
      }
      Segments all = new Segments.Pool(RoaringBitmap.bitmapOfUnordered(numbers));
      Counts counts = request.exact() ? counter.exactly(all) : counter.count(all, guess);
      return new ReachAnswer(
          setting.snapshot(),
          Math.min(most, counts.reach()),
          Math.min(most, counts.low()),
          Math.min(most, counts.high()),
          counts.exact());
    };
  }
}
