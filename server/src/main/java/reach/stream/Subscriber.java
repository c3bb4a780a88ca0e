package reach.stream;

import java.util.List;
import reach.question.Step;
import reach.sketch.Arc;

/// Something on a solver that the stream keeps current.
///
/// The follower's one thread makes every call, with no lock held. A subscriber hears of a snapshot
/// before the sizes reach it, so a query never surveys a snapshot that is newer than the
/// subscriber's, though it may survey an older one. The first call is to [#leap].
public interface Subscriber {

  /// Where it wants the changed pairs. This may widen, narrow or turn at any time, and must not
  /// block. Steps that were fetched before it widened or turned are normally fetched again.
  Arc arc();

  /// Takes the next snapshots' steps, in order, each merged over all groups. The dictionary has
  /// every segment in them. Every query that needs these snapshots waits meanwhile.
  ///
  /// Trust only each step's own arc. It may be longer than the one wanted, or shorter if the step
  /// is large or the wanted one has just widened, or start elsewhere if that has just turned.
  void advance(List<Step> steps);

  /// The stream goes on after this snapshot, and what changed up to it is unknown.
  void leap(long snapshot);
}
