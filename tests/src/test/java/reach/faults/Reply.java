package reach.faults;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// What came back from one request.
///
/// @param status the HTTP status, or [#SILENCE] after a timeout or a lost connection
record Reply(int status, boolean retryAfter, Body body) {
  static final int SILENCE = 0;

  /// The fields of any answer or problem document that the checks read.
  record Body(
      long snapshot,
      long pairs,
      long matches,
      long reach,
      long reachLow,
      long reachHigh,
      boolean exact,
      @Nullable List<Pick> segments,
      @Nullable Sketch sketch,
      @Nullable String detail,
      @Nullable List<String> unknownSegments,
      @Nullable List<String> unmatched,
      @Nullable Comparison comparison) {}

  record Comparison(long targetHouseholds, long largestReach) {}

  /// @param size null in histories that did not record it
  record Pick(String id, long gain, @Nullable Long size) {}

  record Sketch(int spec, long sampledHouseholds) {}

  static Reply problem(int status, String detail) {
    return new Reply(
        status, false, new Body(0, 0, 0, 0, 0, 0, false, null, null, detail, null, null, null));
  }

  boolean ok() {
    return status == 200;
  }

  /// Whether the service declined or never answered, which no safety promise forbids.
  boolean unanswered() {
    return status == SILENCE || refused();
  }

  boolean refused() {
    return status == 429 || status == 503;
  }

  boolean unknownSegments() {
    return status == 422 && body.unknownSegments != null && !body.unknownSegments.isEmpty();
  }

  List<Long> gains() {
    return body.segments == null ? List.of() : body.segments.stream().map(Pick::gain).toList();
  }

  List<String> picks() {
    return body.segments == null ? List.of() : body.segments.stream().map(Pick::id).toList();
  }
}
