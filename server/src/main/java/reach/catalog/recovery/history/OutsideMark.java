package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import reach.catalog.Era;
import reach.catalog.LogPosition;
import reach.cluster.NodeConfig;
import reach.runtime.Timing;

/// A voter's copy of its [CommitMark] outside its data folder. If that is ahead of the mark inside,
/// the data folder has gone back, though it may be an image or an earlier release's, and look
/// whole.
///
/// It only makes a new era wait for every node. It proves no loss, since an operator who restores
/// every data folder means to go back.
final class OutsideMark {

  private final MembersFolder folder;
  private CommitMark written;

  OutsideMark(NodeConfig config) {
    folder = new MembersFolder(config);
    written = folder.files().readMark();
  }

  /// A blank mark says by itself whether it was lost, or given up on purpose.
  boolean isAheadOf(CommitMark own) {
    return !own.seen().equals(LogPosition.NONE) && !own.seen().atLeast(written.seen());
  }

  /// Whether the data folder has answered for a later era than any that this copy has seen. It went
  /// back before that, if at all.
  boolean precedesThePromiseOf(CommitMark own) {
    return written.seen().era() < Era.of(own.promised());
  }

  /// Takes the mark that is on the data folder's disk, unless that is itself in doubt.
  Duration update(CommitMarkStore marks) {
    CommitMark saved = marks.saved();
    if (!marks.mayBeOld() && !saved.equals(written)) {
      try {
        folder.files().write(saved);
        written = saved;
      } catch (IOException e) {
        throw folder.failed(e);
      }
    }
    return Timing.UPKEEP_PERIOD;
  }
}
