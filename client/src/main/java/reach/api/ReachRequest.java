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
    When when) {

  /// A question for the reach alone, which refuses an unknown segment.
  public ReachRequest(List<String> segments, Target target, boolean exact, When when) {
    this(segments, target, exact, /* skipUnknown= */ false, /* breakdown= */ false, when);
  }

  public ReachRequest skippingUnknown() {
    return new ReachRequest(segments, target, exact, /* skipUnknown= */ true, breakdown, when);
  }

  public ReachRequest withBreakdown() {
    return new ReachRequest(segments, target, exact, skipUnknown, /* breakdown= */ true, when);
  }

  public ReachRequest at(When when) {
    return new ReachRequest(segments, target, exact, skipUnknown, breakdown, when);
  }
}
