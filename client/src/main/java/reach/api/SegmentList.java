package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The answer of `GET /v1/segments`: the largest matches, those of the highest index, or one page
/// of them in the order of IDs.
///
/// @param matches how many match in all
/// @param pairs the sum of all their sizes
/// @param next the `after` of the next page, if there is one
/// @param cluster what `snapshot` is a snapshot of, as in [When]
/// @param seed of a search for segments [like one][SearchRequest#like]
public record SegmentList(
    long snapshot,
    long matches,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long pairs,
    List<Entry> segments,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String next,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cluster,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SeedCount seed) {

  /// Of a search with no seed.
  public SegmentList(
      long snapshot,
      long matches,
      long pairs,
      List<Entry> segments,
      @Nullable String next,
      @Nullable String cluster) {
    this(snapshot, matches, pairs, segments, next, cluster, null);
  }

  /// An answer that lists every match, and names no cluster.
  public SegmentList(long snapshot, long matches, List<Entry> segments) {
    this(snapshot, matches, segments.stream().mapToLong(Entry::size).sum(), segments, null, null);
  }

  public SegmentList withCluster(String cluster) {
    return new SegmentList(snapshot, matches, pairs, segments, next, cluster, seed);
  }

  public SegmentList withSegments(List<Entry> segments) {
    return new SegmentList(snapshot, matches, pairs, segments, next, cluster, seed);
  }

  /// @param cpm the price of a thousand impressions
  /// @param inSeed this and the rest are its [SeedShare], if the search has a seed
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Entry(
      String id,
      long size,
      @Nullable String name,
      @Nullable BigDecimal cpm,
      @Nullable Long inSeed,
      @Nullable Double index,
      @Nullable Double indexLow,
      @Nullable Double indexHigh) {
    /// Of a search with no seed.
    public Entry(String id, long size, @Nullable String name, @Nullable BigDecimal cpm) {
      this(id, size, name, cpm, null, null, null, null);
    }

    /// With no details.
    public Entry(String id, long size) {
      this(id, size, null, null);
    }

    public Entry withDetails(@Nullable String name, @Nullable BigDecimal cpm) {
      return new Entry(id, size, name, cpm, inSeed, index, indexLow, indexHigh);
    }

    public Entry with(SeedShare share) {
      return new Entry(
          id, size, name, cpm, share.inSeed(), share.index(), share.indexLow(), share.indexHigh());
    }
  }
}
