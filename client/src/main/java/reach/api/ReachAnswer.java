package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The distinct target households in some segments, with 99.9% bounds. Only the answer to a
/// [breakdown][ReachRequest#breakdown] has `targetHouseholds`, `depth` and `segments`.
///
/// @param cost of a [priced][Pricing#impressions] count, which also has its 99.9% bounds
/// @param unmatched the segments that were [skipped][ReachRequest#skipUnknown], if that was asked
/// @param depth the households in at least 1, 2, … of the segments, up to 10
/// @param segments in the request's order, once each
/// @param cluster what `snapshot` is a snapshot of, as in [When]
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ReachAnswer(
    long snapshot,
    long reach,
    long reachLow,
    long reachHigh,
    @Nullable BigDecimal cost,
    @Nullable BigDecimal costLow,
    @Nullable BigDecimal costHigh,
    boolean exact,
    @Nullable List<String> unmatched,
    @Nullable Long targetHouseholds,
    @Nullable List<Long> depth,
    @Nullable List<Part> segments,
    @Nullable String cluster,
    @Nullable Comparison comparison) {

  /// With no comparison.
  public ReachAnswer(
      long snapshot,
      long reach,
      long reachLow,
      long reachHigh,
      @Nullable BigDecimal cost,
      @Nullable BigDecimal costLow,
      @Nullable BigDecimal costHigh,
      boolean exact,
      @Nullable List<String> unmatched,
      @Nullable Long targetHouseholds,
      @Nullable List<Long> depth,
      @Nullable List<Part> segments,
      @Nullable String cluster) {
    this(
        snapshot,
        reach,
        reachLow,
        reachHigh,
        cost,
        costLow,
        costHigh,
        exact,
        unmatched,
        targetHouseholds,
        depth,
        segments,
        cluster,
        null);
  }

  /// The reach alone, of no named cluster.
  public ReachAnswer(long snapshot, long reach, long reachLow, long reachHigh, boolean exact) {
    this(
        snapshot, reach, reachLow, reachHigh, null, null, null, exact, null, null, null, null,
        null);
  }

  public ReachAnswer withCluster(String cluster) {
    return with(unmatched, segments, cluster, comparison);
  }

  public ReachAnswer withUnmatched(List<String> unmatched) {
    return with(unmatched, segments, cluster, comparison);
  }

  public ReachAnswer withSegments(List<Part> segments) {
    return with(unmatched, segments, cluster, comparison);
  }

  public ReachAnswer withCost(
      @Nullable BigDecimal cost, @Nullable BigDecimal low, @Nullable BigDecimal high) {
    return new ReachAnswer(
        snapshot,
        reach,
        reachLow,
        reachHigh,
        cost,
        low,
        high,
        exact,
        unmatched,
        targetHouseholds,
        depth,
        segments,
        cluster,
        comparison);
  }

  public ReachAnswer withComparison(Comparison comparison) {
    return with(unmatched, segments, cluster, comparison);
  }

  private ReachAnswer with(
      @Nullable List<String> unmatched,
      @Nullable List<Part> segments,
      @Nullable String cluster,
      @Nullable Comparison comparison) {
    return new ReachAnswer(
        snapshot,
        reach,
        reachLow,
        reachHigh,
        cost,
        costLow,
        costHigh,
        exact,
        unmatched,
        targetHouseholds,
        depth,
        segments,
        cluster,
        comparison);
  }

  /// @param totalReach the segments' households, in the target or not
  /// @param totalReachExact false if that is an estimate, within 2%
  public record Comparison(long totalReach, boolean totalReachExact) {}

  /// One segment's part in the reach.
  ///
  /// @param size all its households, in the target or not
  /// @param inTarget its households in the target
  /// @param gain those of them that no segment before it holds
  /// @param unique those that no other segment holds, which are lost if it alone is dropped
  /// @param cpm the price of a thousand impressions
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Part(
      String id,
      long size,
      long inTarget,
      long gain,
      long unique,
      @Nullable String name,
      @Nullable BigDecimal cpm) {

    public Part withDetails(@Nullable String name, @Nullable BigDecimal cpm) {
      return new Part(id, size, inTarget, gain, unique, name, cpm);
    }
  }
}
