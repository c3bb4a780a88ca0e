package reach.plan;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.SegmentList;

/// The largest segments with a prefix.
public final class SearchQuery implements Query<SegmentList> {
  private final Prefixes prefix;
  private final int limit;
  private final Names names;
  private final NameOrder byName;

  public SearchQuery(String prefix, int limit, Names names, WorkLimit work) {
    work.holdBytes(SizeTable.surveyBytes(names.size()));
    this.prefix = new Prefixes(List.of(prefix), names.checkedBy(work::checkpoint));
    byName = new NameOrder(names, work);
    this.limit = limit;
    this.names = names;
  }

  @Override
  public RoaringBitmap segments() {
    return prefix.matches(names.size());
  }

  @Override
  public Job<SegmentList> survey(SizeTable sizes) {
    RoaringBitmap pool = sizes.present(prefix.matches(sizes.limit()));
    long matches = pool.getLongCardinality();
    int[] largest = sizes.largest(pool, sizes.leaders(pool, limit), limit, byName);
    int[] largestSizes = Arrays.stream(largest).map(sizes::sizeOf).toArray();
    return setting ->
        new SegmentList(
            setting.snapshot(),
            matches,
            IntStream.range(0, largest.length)
                .mapToObj(i -> new SegmentList.Entry(names.name(largest[i]), largestSizes[i]))
                .toList());
  }
}
