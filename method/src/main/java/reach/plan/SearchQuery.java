package reach.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.Selection;
import reach.base.Scope;

/// A scope's segments that match a prefix and some words: the largest, or a page in the order of
/// IDs.
public final class SearchQuery implements Query<SegmentList> {
  private final SearchRequest request;
  private final SegmentFilter filter;
  private final boolean matchesAll;
  private final Names names;
  private final NameOrder byName;

  public SearchQuery(
      SearchRequest request, Scope scope, Names names, WordMatches.Finder words, WorkLimit work) {
    work.holdBytes(SizeTable.surveyBytes(names.size()));
    this.request = request;
    this.names = names.checkedBy(work::checkpoint);
    List<String> prefixes = scope.narrow(List.of(request.prefix()));
    // Words that are left with no prefix would search every segment.
    var sought = new Selection(prefixes, List.of(), prefixes.isEmpty() ? "" : request.words());
    filter =
        new SegmentFilter(sought, this.names, words.find(SegmentFilter.searchesOf(sought)), work);
    matchesAll = prefixes.contains("") && request.words().isEmpty();
    byName = new NameOrder(this.names, work);
  }

  @Override
  public RoaringBitmap segments() {
    return filter.matches(names.size());
  }

  @Override
  public Job<SegmentList> survey(SizeTable sizes) {
    RoaringBitmap pool = sizes.present(filter.matches(sizes.limit()));
    long matches = pool.getLongCardinality();
    long pairs = matchesAll ? sizes.pairs() : pairsIn(pool, sizes);
    int limit = request.limit();
    // One more than the page shows whether another follows.
    int[] found =
        request.after() == null
            ? sizes.largest(pool, sizes.leaders(pool, limit), limit, byName)
            : firstAfter(request.after().getBytes(UTF_8), limit + 1, pool);
    int[] foundSizes = Arrays.stream(found).map(sizes::sizeOf).toArray();
    return setting ->
        new SegmentList(
            setting.snapshot(),
            matches,
            pairs,
            IntStream.range(0, Math.min(limit, found.length))
                .mapToObj(i -> new SegmentList.Entry(names.name(found[i]), foundSizes[i]))
                .toList(),
            found.length > limit ? names.name(found[limit - 1]) : null,
            /* cluster= */ null);
  }

  private static long pairsIn(RoaringBitmap pool, SizeTable sizes) {
    long pairs = 0;
    int[] batch = new int[256];
    for (var each = pool.getBatchIterator(); each.hasNext(); ) {
      for (int i = 0, count = each.nextBatch(batch); i < count; i++) {
        pairs += sizes.sizeOf(batch[i]);
      }
    }
    return pairs;
  }

  /// The first so many of some segments whose IDs follow one, in order.
  public int[] firstAfter(byte[] after, int count, RoaringBitmap pool) {
    var first = new TreeMap<byte[], Integer>(Arrays::compareUnsigned);
    names.offerInOrder(
        pool,
        after,
        segment -> {
          byte[] id = names.bytes(segment);
          if (Arrays.compareUnsigned(id, after) <= 0) {
            return true;
          }
          if (first.size() == count) {
            if (Arrays.compareUnsigned(id, first.lastKey()) > 0) {
              return false;
            }
            first.pollLastEntry();
          }
          first.put(id, segment);
          return true;
        });
    return first.values().stream().mapToInt(Integer::intValue).toArray();
  }
}
