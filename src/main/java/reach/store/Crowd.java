package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import reach.question.Audience;
import reach.sketch.Arc;

/// An audience's households on an arc, as a finished scan found them. Later questions of the same
/// request start from it, and need not find them again.
///
/// @param ordinals for some runs, a list that has all of their members
record Crowd(Audience audience, Arc arc, Members members, Map<Run, IntArrayList> ordinals) {
  boolean answers(Audience wanted, Arc part) {
    return audience.equals(wanted) && arc.contains(part);
  }

  /// Those who are in none of some segments.
  ///
  /// @param covered the bits of the members who are in one
  /// @param coveredShare their share of the arc's households
  Crowd without(int[] segments, long[] covered, double coveredShare) {
    return new Crowd(
        audience.without(segments), arc, members.without(covered, coveredShare), ordinals);
  }
}
