package reach.catalog.recovery.history;

import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.catalog.LogPosition;
import reach.cluster.NodeConfig;
import reach.runtime.Timing;

/// A voter's copy of its [CommitMark] outside its data folder. If that is ahead of the mark inside,
/// the data folder has gone back, though it may be an image or an earlier release's, and look
/// whole.
///
/// It only makes a new era wait for every node. It proves no loss, since an operator who restores
/// every data folder means to go back. It is a further safeguard, so the folder may be read-only.
final class OutsideMark {
  private static final Logger LOG = LoggerFactory.getLogger(OutsideMark.class);

  private final RecoveryFiles files;
  private CommitMark written;
  private boolean warned;

  OutsideMark(NodeConfig config) {
    files = new RecoveryFiles(AddedNodes.folder(config));
    written = files.readMark();
  }

  /// A blank mark says by itself whether it was lost, or given up on purpose.
  boolean isAheadOf(CommitMark own) {
    return !own.seen().equals(LogPosition.NONE) && !own.seen().atLeast(written.seen());
  }

  /// Takes the mark that is on the data folder's disk, unless that is itself in doubt.
  Duration update(CommitMarkStore marks) {
    CommitMark saved = marks.saved();
    if (!marks.mayBeOld() && !saved.equals(written)) {
      try {
        files.write(saved);
        written = saved;
      } catch (IOException e) {
        if (!warned) {
          LOG.warn("cannot keep a copy of the commit mark in {}: {}", files.folder(), e.toString());
        }
        warned = true;
      }
    }
    return Timing.UPKEEP_PERIOD;
  }
}
