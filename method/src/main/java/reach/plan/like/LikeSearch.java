package reach.plan.like;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Likeness;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.base.Scope;
import reach.plan.Memory;
import reach.plan.NameOrder;
import reach.plan.NamedTarget;
import reach.plan.Names;
import reach.plan.Query;
import reach.plan.SearchQuery;
import reach.plan.SizeTable;
import reach.plan.WordMatches;
import reach.plan.WorkLimit;

/// Those of a search's matches that are like a seed: by falling index, or a page in the order of
/// IDs.
public final class LikeSearch implements Query<SegmentList> {
  private final SearchRequest request;
  private final Likeness like;
  private final SearchQuery search;
  private final NamedTarget seed;
  private final Names names;
  private final long exactPairs;

  /// @param request with a seed
  public LikeSearch(
      SearchRequest request, Scope scope, Names names, WordMatches.Finder words, WorkLimit work) {
    this(request, scope, names, words, work, Matcher.EXACT_PAIRS);
  }

  LikeSearch(
      SearchRequest request,
      Scope scope,
      Names names,
      WordMatches.Finder words,
      WorkLimit work,
      long exactPairs) {
    this.request = request;
    this.names = names;
    this.exactPairs = exactPairs;
    like = requireNonNull(request.like());
    search = new SearchQuery(request, scope, names, words, work);
    seed = new NamedTarget(like.seed(), names);
  }

  @Override
  public RoaringBitmap segments() {
    return RoaringBitmap.or(search.segments(), seed.segments());
  }

  @Override
  public Job<SegmentList> survey(SizeTable sizes) {
    var matcher = new Matcher(like, seed, search.segments(), sizes, exactPairs);
    return setting -> {
      Memory memory = new Memory(setting.limit());
      memory.hold(Memory.Use.POOL, 2 * matcher.bytes());
      return list(matcher.find(/* usualIndex= */ 0, setting, memory), setting);
    };
  }

  private SegmentList list(Matches matches, Setting setting) {
    int limit = request.limit();
    // One more than the page shows whether another follows.
    int[] found =
        request.after() == null
            ? matches.highest(limit, new NameOrder(names, setting.limit()))
            : search.firstAfter(request.after().getBytes(UTF_8), limit + 1, matches.all());
    return new SegmentList(
        setting.snapshot(),
        matches.count(),
        matches.pairs(),
        Arrays.stream(found)
            .limit(limit)
            .mapToObj(
                segment ->
                    new SegmentList.Entry(names.name(segment), matches.sizeOf(segment))
                        .with(matches.shareOf(segment)))
            .toList(),
        found.length > limit ? names.name(found[limit - 1]) : null,
        /* cluster= */ null,
        matches.sample.count());
  }
}
