package reach.solver;

import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.SegmentList;

/// Answers requests whose shape and limits the caller has checked. Each method blocks, bounds its
/// own concurrency, and refuses with a [reach.base.Refusal].
public interface Queries {
  PlanAnswer plan(PlanRequest request);

  ReachAnswer reach(ReachRequest request);

  SegmentList search(String prefix, int limit);

  /// Says that more callers are coming than the gateway has room for. It never blocks.
  void flooded();
}
