package reach.plan;

import reach.api.PlanRequest;
import reach.sketch.SketchSpec;
import reach.study.Lab;

/// Plans as on data too large for a trial, which on a test's catalog would hide every other fault.
final class Untried {
  private Untried() {}

  static Lab.Score score(Lab lab, PlanRequest request, SketchSpec spec) {
    return lab.score(request, lab.plan(request, spec, Budgets.of(spec).withoutTrials()));
  }
}
