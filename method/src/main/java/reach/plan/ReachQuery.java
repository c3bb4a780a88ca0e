package reach.plan;

import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;

/// The reach of given segments.
public final class ReachQuery implements Query<ReachAnswer> {
  private final boolean exact;
  private final Named segments;
  private final NamedTarget target;

  public ReachQuery(ReachRequest request, Names names) {
    exact = request.exact();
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
    target.requireKnown(sizes, segments);
    int[] numbers = segments.numbers();
    Audience audience = target.audience(sizes);
    double guess =
        Math.min(
            target.maxHouseholds(sizes),
            ReachCounter.guess(
                Arrays.stream(numbers).map(sizes::sizeOf).toArray(), (double) sizes.population()));
    long most = target.maxReach(segments, sizes);
    return setting -> {
      int pageWeight = Budgets.of(setting.spec()).pageWeight();
      Source source = new Source(setting.shards(), new Memory(setting.limit()), pageWeight);
      var counter = new ReachCounter(source, audience, Arc.whole(setting.spec().seed()));
      Segments all = new Segments.Pool(RoaringBitmap.bitmapOfUnordered(numbers));
      Counts counts = exact ? counter.exactly(all) : counter.count(all, guess);
      return new ReachAnswer(
          setting.snapshot(),
          Math.min(most, counts.reach()),
          Math.min(most, counts.low()),
          Math.min(most, counts.high()),
          counts.exact());
    };
  }
}
