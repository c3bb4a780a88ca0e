package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The answer of `GET /v1/segments`: the largest matches, or one page of them in the order of IDs.
///
/// @param matches how many match in all
/// @param pairs the sum of all their sizes
/// @param next the `after` of the next page, if there is one
/// @param cluster what `snapshot` is a snapshot of, as in [When]
public record SegmentList(
    long snapshot,
    long matches,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long pairs,
    List<Entry> segments,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String next,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cluster) {

  /// An answer that lists every match, and names no cluster.
  public SegmentList(long snapshot, long matches, List<Entry> segments) {
    this(snapshot, matches, segments.stream().mapToLong(Entry::size).sum(), segments, null, null);
  }

  public SegmentList withCluster(String cluster) {
    return new SegmentList(snapshot, matches, pairs, segments, next, cluster);
  }

  public SegmentList withSegments(List<Entry> segments) {
    return new SegmentList(snapshot, matches, pairs, segments, next, cluster);
  }

  /// @param cpm the price of a thousand impressions
  public record Entry(
      String id,
      long size,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String name,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal cpm) {
    /// With no details.
    public Entry(String id, long size) {
      this(id, size, null, null);
    }
  }
}
