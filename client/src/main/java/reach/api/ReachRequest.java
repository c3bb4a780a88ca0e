package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/// A question for `POST /v1/reach`.
///
/// @param skipUnknown whether to count without those of `segments` that have no pair, and list them
///   as [unmatched][ReachAnswer#unmatched]
/// @param breakdown whether to add each segment's [part][ReachAnswer.Part] in the reach
/// @param compare whether to add a [ReachAnswer.Comparison]
public record ReachRequest(
    List<String> segments,
    Target target,
    boolean exact,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean skipUnknown,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean breakdown,
    Pricing pricing,
    When when,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean compare) {

  /// A question that compares nothing.
  public ReachRequest(
      List<String> segments,
      Target target,
      boolean exact,
      boolean skipUnknown,
      boolean breakdown,
      Pricing pricing,
      When when) {
    this(segments, target, exact, skipUnknown, breakdown, pricing, when, /* compare= */ false);
  }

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
        segments, target, exact, /* skipUnknown= */ true, breakdown, pricing, when, compare);
  }

  public ReachRequest withBreakdown() {
    return new ReachRequest(
        segments, target, exact, skipUnknown, /* breakdown= */ true, pricing, when, compare);
  }

  public ReachRequest at(When when) {
    return new ReachRequest(
        segments, target, exact, skipUnknown, breakdown, pricing, when, compare);
  }

  public ReachRequest comparing(boolean compare) {
    return new ReachRequest(
        segments, target, exact, skipUnknown, breakdown, pricing, when, compare);
  }

  /// With the impressions and billing of some pricing, such as a plan's.
  public ReachRequest withPricing(Pricing pricing) {
    return new ReachRequest(
        segments, target, exact, skipUnknown, breakdown, pricing.forCount(), when, compare);
  }
}
