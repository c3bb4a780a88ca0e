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
/// @param seeds one for each distinct [Likeness] of the candidates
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
        @Nullable PlanRequest question,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<SeedCount> seeds) {

  public PlanAnswer {
    // An older gateway does not send the list.
    unmatched = Objects.requireNonNullElse(unmatched, List.of());
  }

  /// Of a question with no seed.
  public PlanAnswer(
      long snapshot,
      long reach,
      long reachLow,
      long reachHigh,
      @Nullable BigDecimal cost,
      @Nullable BigDecimal costLow,
      @Nullable BigDecimal costHigh,
      boolean exact,
      double qualityFloor,
      boolean proved,
      List<Pick> segments,
      Effort sketch,
      @Nullable Comparison comparison,
      List<String> unmatched,
      boolean poolExhausted,
      @Nullable Long unpriced,
      @Nullable String cluster,
      @Nullable PlanRequest question) {
    this(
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
        question,
        /* seeds= */ null);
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
    return with(segments, sketch, comparison, unmatched, cluster, question, seeds);
  }

  public PlanAnswer withUnmatched(List<String> unmatched) {
    return with(segments, sketch, comparison, unmatched, cluster, question, seeds);
  }

  public PlanAnswer withQuestion(PlanRequest question) {
    return with(segments, sketch, comparison, unmatched, cluster, question, seeds);
  }

  public PlanAnswer withComparison(Comparison comparison) {
    return with(segments, sketch, comparison, unmatched, cluster, question, seeds);
  }

  public PlanAnswer withSeeds(List<SeedCount> seeds) {
    return with(segments, sketch, comparison, unmatched, cluster, question, seeds);
  }

  /// A count of its picks and target on the newest data, which skips picks that have been retired.
  public ReachRequest recount() {
    Target target = Objects.requireNonNull(question, "the plan has no question").target();
    List<String> picks = segments.stream().map(Pick::id).toList();
    return new ReachRequest(picks, target, /* exact= */ false, When.NOW).skippingUnknown();
  }

  /// With the picks told in more detail, and what that took in all.
  public PlanAnswer withSegments(List<Pick> segments, Effort sketch) {
    return with(segments, sketch, comparison, unmatched, cluster, question, seeds);
  }

  private PlanAnswer with(
      List<Pick> segments,
      Effort sketch,
      @Nullable Comparison comparison,
      List<String> unmatched,
      @Nullable String cluster,
      @Nullable PlanRequest question,
      @Nullable List<SeedCount> seeds) {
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
        question,
        seeds);
  }

  /// @param gain the target households that it adds to the picks before it
  /// @param size all its households, in the target or not
  /// @param cpm the price of a thousand impressions
  /// @param cost of a priced plan so far, with this pick
  /// @param inSeed this and the rest are its [SeedShare], of the seed of the first selection that
  ///   has one and selects it, or else of the first seed
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Pick(
      String id,
      long gain,
      long size,
      @Nullable String name,
      @Nullable BigDecimal cpm,
      @Nullable BigDecimal cost,
      @Nullable Long inSeed,
      @Nullable Double index,
      @Nullable Double indexLow,
      @Nullable Double indexHigh) {

    /// Of a plan with no seed.
    public Pick(
        String id,
        long gain,
        long size,
        @Nullable String name,
        @Nullable BigDecimal cpm,
        @Nullable BigDecimal cost) {
      this(id, gain, size, name, cpm, cost, null, null, null, null);
    }

    /// Of a plan that is not priced.
    public Pick(String id, long gain, long size, @Nullable String name, @Nullable BigDecimal cpm) {
      this(id, gain, size, name, cpm, null);
    }

    /// With no details.
    public Pick(String id, long gain, long size) {
      this(id, gain, size, null, null);
    }

    public Pick withDetails(@Nullable String name, @Nullable BigDecimal cpm) {
      return new Pick(id, gain, size, name, cpm, cost, inSeed, index, indexLow, indexHigh);
    }

    public Pick with(SeedShare share) {
      return new Pick(
          id,
          gain,
          size,
          name,
          cpm,
          cost,
          share.inSeed(),
          share.index(),
          share.indexLow(),
          share.indexHigh());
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
  /// @param totalReach the picks' households, in the target or not, if there is a target
  /// @param totalReachExact false if that is an estimate, within 2%
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Comparison(
      long targetHouseholds,
      long largestReach,
      @Nullable Long totalReach,
      @Nullable Boolean totalReachExact) {
    public Comparison(long targetHouseholds, long largestReach) {
      this(targetHouseholds, largestReach, null, null);
    }

    public Comparison with(ReachAnswer.Comparison total) {
      return new Comparison(
          targetHouseholds, largestReach, total.totalReach(), total.totalReachExact());
    }
  }
}
