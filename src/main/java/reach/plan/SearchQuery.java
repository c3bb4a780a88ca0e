package reach.plan;

import java.util.List;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import reach.api.SegmentList;
import reach.names.Names;

/// The largest segments with a prefix.
public record SearchQuery(String prefix, int limit, Names names) implements Query<SegmentList> {
  @Override
  public RoaringBitmap segments() {
    return names.withPrefixes(List.of(prefix));
  }

  @Override
  public Job<SegmentList> survey(SizeTable sizes) {
    RoaringBitmap pool = segments();
    Ranking ranking = new Ranking(sizes, pool, limit, limit, names::compare);
    long matches = sizes.present(pool);
    return setting ->
        new SegmentList(
            setting.snapshot(),
            matches,
            IntStream.range(0, ranking.head().length)
                .mapToObj(
                    i ->
                        new SegmentList.Entry(
                            names.name(ranking.head()[i]), ranking.headSizes()[i]))
                .toList());
  }
}
