package reach.catalog.recovery.history;

import java.util.List;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.manifest.CommitMarker;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Sends this node's [CommitMark] to log nodes, which sync it. Safe to share between threads.
final class CommitMarkWriter implements CommitMarker {
  /// A [reach.catalog.LogPosition] in, and nothing out once it is on the log node's disk.
  static final String METHOD = "history.write-mark";

  private final CommitMarkStore marks;
  private final Hedger hedger;

  /// @param host with the transport of the node's roles
  CommitMarkWriter(Host host, CommitMarkStore marks) {
    this.marks = marks;
    hedger = host.hedger();
  }

  /// The reply that brought a commit's outcome also raised this node's mark. If the node has moved
  /// to a new era since, that era includes the commit.
  @Override
  public void write(List<Member> candidates, int copies, Deadline deadline) {
    byte[] seen = Versioned.write(marks.mark().seen());
    hedger.callQuorum(
        candidates, copies, new Hedger.Call(METHOD, seen, Timing.DISK_HEDGE_DELAY, deadline));
  }
}
