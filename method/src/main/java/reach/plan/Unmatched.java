package reach.plan;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import reach.api.PlanRequest;
import reach.api.Selection;

/// Finds the parts of a request that select nothing. They are no error, since a list of exclusions
/// outlives its segments, but each may be a slip that lets a barred segment be picked.
public final class Unmatched {
  private Unmatched() {}

  /// The candidates' prefixes, the excluded prefixes and the excluded IDs that match no segment
  /// with a pair, in that order and once each.
  ///
  /// @param present whether a segment that the request selects or excludes has a pair
  public static List<String> in(PlanRequest request, Names names, IntPredicate present) {
    Selection candidates = request.candidates() == null ? Selection.NONE : request.candidates();
    List<String> prefixes =
        Stream.concat(candidates.allPrefixes().stream(), request.exclude().allPrefixes().stream())
            .toList();
    return Stream.concat(
            names.unmatchedPrefixes(prefixes, present).stream(),
            request.exclude().allSegments().stream().filter(id -> !present.test(names.find(id))))
        .distinct()
        .toList();
  }
}
