package reach.manifest.client;

import java.util.List;
import reach.base.Deadline;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.manifest.Layout;

/// Records on log nodes how far this node has seen the catalog get, so that voters which come back
/// on old disks cannot lose those commits unnoticed.
@FunctionalInterface
public interface CommitMarker {
  /// Returns once a quorum of the candidates has synced a mark that covers every commit whose
  /// outcome has reached this node. Refuses if too few have by the deadline.
  ///
  /// @param candidates in order of preference
  void write(List<Member> candidates, Quorum quorum, Deadline deadline);

  /// As [#write], and those nodes will vouch for no view before the layout's.
  default void giveNotice(
      List<Member> candidates, Quorum quorum, Layout layout, Deadline deadline) {}

  /// Returns once this node's own disk has such a mark.
  default void writeOwn(Deadline deadline) {}
}
