package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/// A question for `POST /v1/reach`.
///
/// @param skipUnknown whether to count without those of `segments` that have no pair, and list them
///   as [unmatched][ReachAnswer#unmatched]
/// @param breakdown whether to add each segment's [part][ReachAnswer.Part] in the reach
public record ReachRequest(
    List<String> segments,
    Target target,
    boolean exact,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean skipUnknown,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean breakdown,
    Pricing pricing,
    When when) {

  /// A question that ignores prices.
  public ReachRequest(
      List<String> segments,
      Target target,
      boolean exact,
      boolean skipUnknown,
      boolean breakdown,
      When when) {
    this(segments, target, exact, skipUnknown, breakdown, Pricing.NONE, when);
  }

  /// A question for the reach alone, which refuses an unknown segment.
  public ReachRequest(List<String> segments, Target target, boolean exact, When when) {
    this(segments, target, exact, /* skipUnknown= */ false, /* breakdown= */ false, when);
  }

  public ReachRequest skippingUnknown() {
    return new ReachRequest(
        segments, target, exact, /* skipUnknown= */ true, breakdown, pricing, when);
  }

  public ReachRequest withBreakdown() {
    return new ReachRequest(
        segments, target, exact, skipUnknown, /* breakdown= */ true, pricing, when);
  }

  public ReachRequest at(When when) {
    return new ReachRequest(segments, target, exact, skipUnknown, breakdown, pricing, when);
  }

  /// With the impressions and billing of some pricing, such as a plan's.
  public ReachRequest withPricing(Pricing pricing) {
    return new ReachRequest(
        segments, target, exact, skipUnknown, breakdown, pricing.forCount(), when);
  }
}
