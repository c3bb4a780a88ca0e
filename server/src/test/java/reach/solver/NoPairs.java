package reach.solver;

import java.util.List;
import reach.question.Step;
import reach.sketch.Arc;
import reach.stream.Subscriber;

/// A subscriber that wants no pairs.
final class NoPairs implements Subscriber {
  @Override
  public Arc arc() {
    return new Arc(0, 0);
  }

  @Override
  public void advance(List<Step> steps) {}

  @Override
  public void leap(long snapshot) {}
}
