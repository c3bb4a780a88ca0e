package reach.plan;

import reach.base.Reason;
import reach.base.Refusal;

/// The refusal of a plan that could not be checked within the planner's limits.
public final class Unchecked {
  private Unchecked() {}

  public static Refusal because(String cause) {
    return new Refusal(
        Reason.TOO_LARGE,
        "no plan could be shown to be as good as promised, because %s; narrow the candidates or lower k"
            .formatted(cause));
  }
}
