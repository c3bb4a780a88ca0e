package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/// A plan: its segments in pick order, and their reach with 99.9% bounds.
///
/// @param cost of a [priced][Pricing#impressions] plan, which also has its 99.9% bounds
/// @param unpriced the candidates that were left out for want of a price, with any [Pricing]
/// @param qualityFloor a share of the best possible reach that the picks are shown to have
/// @param proved whether they are shown to have 95% of exact greedy's reach, and not only tested
/// @param unmatched the request's prefixes and excluded IDs that match no segment of the snapshot
/// @param poolExhausted whether every candidate was picked
/// @param cluster what `snapshot` is a snapshot of, as in [When]
/// @param question its request, for [When#NOW]. Older gateways do not send it.
public record PlanAnswer(
    long snapshot,
    long reach,
    long reachLow,
    long reachHigh,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal cost,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal costLow,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal costHigh,
    boolean exact,
    @JsonSetter(nulls = Nulls.AS_EMPTY) double qualityFloor,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean proved,
    List<Pick> segments,
    Effort sketch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Comparison comparison,
    List<String> unmatched,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean poolExhausted,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long unpriced,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cluster,
    @JsonInclude(JsonInclude.Include.NON_NULL)
        @JsonSerialize(converter = QuestionJson.Writer.class)
        @JsonDeserialize(converter = QuestionJson.Reader.class)
        @Nullable PlanRequest question) {

  public PlanAnswer {
    // An older gateway does not send the list.
    unmatched = Objects.requireNonNullElse(unmatched, List.of());
  }

  /// An answer with nothing unmatched or shown, which names no cluster.
  public PlanAnswer(
      long snapshot,
      long reach,
      long reachLow,
      long reachHigh,
      boolean exact,
      List<Pick> segments,
      Effort sketch,
      @Nullable Comparison comparison) {
    this(
        snapshot,
        reach,
        reachLow,
        reachHigh,
        /* cost= */ null,
        /* costLow= */ null,
        /* costHigh= */ null,
        exact,
        /* qualityFloor= */ 0,
        /* proved= */ false,
        segments,
        sketch,
        comparison,
        List.of(),
        false,
        /* unpriced= */ null,
        /* cluster= */ null,
        /* question= */ null);
  }

  public PlanAnswer withCluster(String cluster) {
    return with(segments, sketch, unmatched, cluster, question);
  }

  public PlanAnswer withUnmatched(List<String> unmatched) {
    return with(segments, sketch, unmatched, cluster, question);
  }

  public PlanAnswer withQuestion(PlanRequest question) {
    return with(segments, sketch, unmatched, cluster, question);
  }

  /// A count of its picks and target on the newest data, which skips picks that have been retired.
  public ReachRequest recount() {
    Target target = Objects.requireNonNull(question, "the plan has no question").target();
    List<String> picks = segments.stream().map(Pick::id).toList();
    return new ReachRequest(picks, target, /* exact= */ false, When.NOW).skippingUnknown();
  }

  /// With the picks told in more detail, and what that took in all.
  public PlanAnswer withSegments(List<Pick> segments, Effort sketch) {
    return with(segments, sketch, unmatched, cluster, question);
  }

  private PlanAnswer with(
      List<Pick> segments,
      Effort sketch,
      List<String> unmatched,
      @Nullable String cluster,
      @Nullable PlanRequest question) {
    return new PlanAnswer(
        snapshot,
        reach,
        reachLow,
        reachHigh,
        cost,
        costLow,
        costHigh,
        exact,
        qualityFloor,
        proved,
        segments,
        sketch,
        comparison,
        unmatched,
        poolExhausted,
        unpriced,
        cluster,
        question);
  }

  /// @param gain the target households that it adds to the picks before it
  /// @param size all its households, in the target or not
  /// @param cpm the price of a thousand impressions
  /// @param cost of a priced plan so far, with this pick
  public record Pick(
      String id,
      long gain,
      long size,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String name,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal cpm,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BigDecimal cost) {

    /// Of a plan that is not priced.
    public Pick(String id, long gain, long size, @Nullable String name, @Nullable BigDecimal cpm) {
      this(id, gain, size, name, cpm, null);
    }

    /// With no details.
    public Pick(String id, long gain, long size) {
      this(id, gain, size, null, null);
    }

    public Pick withDetails(@Nullable String name, @Nullable BigDecimal cpm) {
      return new Pick(id, gain, size, name, cpm, cost);
    }
  }

  /// What the picks were chosen from, and what that took.
  ///
  /// @param rounds the rounds of calls to the shards that were made for this plan alone
  /// @param scannedPairs the pairs that the shards read in those rounds
  /// @param bytes what they sent back
  public record Effort(
      int spec, int rounds, long sampledHouseholds, long pairs, long scannedPairs, long bytes) {}

  /// @param targetHouseholds the size of the target
  /// @param largestReach the reach of buying the `k` largest candidates instead
  public record Comparison(long targetHouseholds, long largestReach) {}
}
