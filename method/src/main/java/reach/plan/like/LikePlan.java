package reach.plan.like;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Likeness;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.plan.Memory;
import reach.plan.Named;
import reach.plan.NamedTarget;
import reach.plan.Names;
import reach.plan.Prices;
import reach.plan.Query;
import reach.plan.SegmentFilter;
import reach.plan.Shards;
import reach.plan.SizeTable;
import reach.plan.Source;
import reach.plan.WordMatches;
import reach.plan.WorkLimit;
import reach.plan.loop.PlanQuery;

/// A plan with candidates that are like a seed. It works the pool out, and then plans as usual on
/// the same snapshot.
public final class LikePlan implements Query<PlanAnswer> {
  private static final double USUAL_INDEX = 1;

  /// Surveys the sizes of a snapshot that they may have moved on from.
  @FunctionalInterface
  public interface Surveyor {
    Job<PlanAnswer> survey(long snapshot, Query<PlanAnswer> query);
  }

  /// What some selections select before a seed narrows them.
  private record Offer(SegmentFilter filter, Named listed, boolean isAll) {
    Offer(
        List<Selection> parts, Names names, Map<List<String>, WordMatches> found, WorkLimit limit) {
      this(
          new SegmentFilter(Selection.anyOf(parts), names, found, limit),
          new Named(Selection.anyOf(parts).allSegments(), names),
          parts.stream().anyMatch(Selection::namesNothing));
    }

    RoaringBitmap segments(int limit) {
      RoaringBitmap all = isAll ? RoaringBitmap.bitmapOfRange(0, limit) : filter.matches(limit);
      all.add(listed.numbers());
      return all;
    }
  }

  /// The selections that share a seed and its limits.
  private record Seeded(Likeness like, NamedTarget seed, Offer offer) {}

  private record Found(SeedSample sample, RoaringBitmap segments) {}

  private final Names names;
  private final Surveyor surveyor;
  private final long exactPairs;
  private final PlanQuery plan;
  private final Offer unseeded;
  private final List<Seeded> seeded;

  /// @param request that [uses seeds][PlanRequest#usesSeeds]
  public LikePlan(
      PlanRequest request,
      Names names,
      WordMatches.Finder words,
      Prices.Finder prices,
      WorkLimit limit,
      Surveyor surveyor) {
    this(request, names, words, prices, limit, surveyor, Matcher.EXACT_PAIRS);
  }

  LikePlan(
      PlanRequest request,
      Names dictionary,
      WordMatches.Finder words,
      Prices.Finder prices,
      WorkLimit limit,
      Surveyor surveyor,
      long exactPairs) {
    this.surveyor = surveyor;
    this.exactPairs = exactPairs;
    names = dictionary.checkedBy(limit::checkpoint);
    plan = PlanQuery.within(limit, request, dictionary, words, prices);
    Selection candidates = requireNonNull(request.candidates());
    var found = words.find(SegmentFilter.searchesOf(candidates));
    List<Selection> parts = candidates.parts();
    unseeded =
        new Offer(parts.stream().filter(part -> part.like() == null).toList(), names, found, limit);
    seeded = new ArrayList<>();
    parts.stream()
        .filter(part -> part.like() != null)
        .collect(groupingBy(part -> requireNonNull(part.like()), LinkedHashMap::new, toList()))
        .forEach(
            (like, own) ->
                seeded.add(
                    new Seeded(
                        like,
                        new NamedTarget(like.seed(), names),
                        new Offer(own, names, found, limit))));
    long setBytes = names.size() / Byte.SIZE;
    limit.holdBytes(SizeTable.surveyBytes(names.size()) + seeded.size() * setBytes);
  }

  @Override
  public RoaringBitmap segments() {
    RoaringBitmap all = new RoaringBitmap();
    for (Seeded each : seeded) {
      all.or(each.offer.segments(names.size()));
      all.or(each.seed.segments());
    }
    return all;
  }

  @Override
  public Job<PlanAnswer> survey(SizeTable sizes) {
    List<Matcher> matchers = new ArrayList<>();
    for (Seeded each : seeded) {
      RoaringBitmap among = each.offer.segments(sizes.limit());
      matchers.add(new Matcher(each.like, each.seed, among, sizes, exactPairs));
    }
    return setting -> answer(matchers, setting);
  }

  private PlanAnswer answer(List<Matcher> matchers, Setting outer) {
    // The matches take no more than the pools that they are of.
    long setBytes = 2 * matchers.stream().mapToLong(Matcher::bytes).sum();
    var setting =
        new Setting(
            outer.snapshot(),
            outer.specNumber(),
            outer.spec(),
            outer.shards(),
            new Holding(setBytes, outer.limit()));
    List<Found> found = new ArrayList<>();
    RoaringBitmap pool = unseeded.segments(names.size());
    for (Matcher matcher : matchers) {
      Matches matches = matcher.find(USUAL_INDEX, setting, new Memory(setting.limit()));
      found.add(new Found(matches.sample, matches.all()));
      pool.or(found.getLast().segments);
    }
    // A sample favours the segments that it chose, so none may count them.
    boolean sampled = found.stream().anyMatch(each -> !each.sample.arc().isWhole());
    plan.narrowTo(pool, /* countsExactly= */ sampled);
    return withShares(surveyor.survey(setting.snapshot(), plan).run(setting), found, setting);
  }

  /// Counts the picks on the same samples, also those that no seed selected.
  private PlanAnswer withShares(PlanAnswer answer, List<Found> found, Setting setting) {
    Source source = Matcher.sourceFor(setting, new Memory(setting.limit()));
    List<PlanAnswer.Pick> picks = new ArrayList<>(answer.segments());
    int[] numbers = picks.stream().mapToInt(pick -> names.find(pick.id())).toArray();
    for (int seed = 0; seed < found.size(); seed++) {
      int own = seed;
      SeedSample sample = found.get(seed).sample;
      int[] places =
          IntStream.range(0, numbers.length)
              .filter(i -> seedOf(numbers[i], found) == own)
              .toArray();
      int[] segments = Arrays.stream(places).map(place -> numbers[place]).toArray();
      long[] held = source.lengths(sample.seed(), segments, sample.arc()).get();
      for (int i = 0; i < places.length; i++) {
        PlanAnswer.Pick pick = picks.get(places[i]);
        picks.set(places[i], pick.with(sample.share(held[i], pick.size())));
      }
    }
    PlanAnswer.Effort before = answer.sketch();
    Shards.Usage usage = setting.shards().usage();
    var effort =
        new PlanAnswer.Effort(
            before.spec(),
            usage.rounds(),
            before.sampledHouseholds(),
            before.pairs(),
            usage.scannedPairs(),
            usage.replyBytes());
    return answer
        .withSegments(picks, effort)
        .withSeeds(found.stream().map(each -> each.sample.count()).toList());
  }

  private static int seedOf(int segment, List<Found> found) {
    return IntStream.range(0, found.size())
        .filter(seed -> found.get(seed).segments.contains(segment))
        .findFirst()
        .orElse(0);
  }

  /// Reserves some bytes beside whatever its user holds.
  private record Holding(long bytes, WorkLimit limit) implements WorkLimit {
    @Override
    public void holdBytes(long total) {
      limit.holdBytes(Math.min(MAX_BYTES, bytes + total));
    }

    @Override
    public void keepBytes(long more) {
      limit.keepBytes(more);
    }

    @Override
    public void checkpoint() {
      limit.checkpoint();
    }

    @Override
    public void moveToBackground() {
      limit.moveToBackground();
    }
  }
}
