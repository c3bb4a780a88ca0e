package reach.solver;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.SearchRequest;
import reach.api.SegmentList;
import reach.api.When;
import reach.base.Deadline;
import reach.base.Scope;
import reach.plan.SizeQuery;
import reach.sketch.Household;

/// Answers requests whose shape and limits the caller has checked. Each method blocks, bounds its
/// own concurrency and memory, and refuses with a [reach.base.Refusal].
///
/// A deadline that is given replaces the request's own timeout. To give a query up, the caller
/// makes the deadline's clock jump past it, and interrupts the thread.
///
/// A `token` is the name of the caller's token. Tokens that wait take turns.
public interface Queries {
  /// Stands for the token in queries that a gateway makes for its own work.
  String NO_TOKEN = "-";

  PlanAnswer plan(PlanRequest request, String token, Deadline deadline);

  ReachAnswer reach(ReachRequest request, String token, Deadline deadline);

  /// Searches only the segments of a scope.
  SegmentList search(SearchRequest request, Scope scope, String token, Deadline deadline);

  /// The sizes of segments at the newest snapshot.
  SizeQuery.Total total(RoaringBitmap segments, Deadline deadline);

  /// Those of some distinct households that had a pair, or were erased, at a committed snapshot.
  Set<Household> known(List<Household> households, long snapshot, Deadline deadline);

  /// Those of some distinct households that were erased at a committed snapshot.
  Set<Household> erased(List<Household> households, long snapshot, Deadline deadline);

  /// Those of some distinct households that any of some segments held at a committed snapshot.
  /// Shards can tell only from format level 8 on.
  Set<Household> held(
      List<Household> households, RoaringBitmap segments, long snapshot, Deadline deadline);

  /// Those that are known and not erased. Shards can tell only from format level 8 on.
  default Set<Household> withPairs(List<Household> households, long snapshot, Deadline deadline) {
    var known = new HashSet<>(known(households, snapshot, deadline));
    if (!known.isEmpty()) {
      known.removeAll(erased(List.copyOf(known), snapshot, deadline));
    }
    return known;
  }

  default PlanAnswer plan(PlanRequest request) {
    return plan(request, NO_TOKEN, deadlineOf(request.when()));
  }

  default SegmentList search(String prefix, int limit) {
    return search(new SearchRequest(prefix, "", limit), Scope.ALL, NO_TOKEN, deadlineOf(When.NOW));
  }

  private static Deadline deadlineOf(When when) {
    return Deadline.after(Duration.ofMillis(when.timeoutMs()));
  }
}
