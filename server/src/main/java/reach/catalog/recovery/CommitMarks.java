package reach.catalog.recovery;

import java.util.List;
import java.util.Set;
import reach.catalog.LogPosition;

/// The commit marks of the cluster's nodes: a memory of the catalog's progress that is kept apart
/// from the voters' logs.
public interface CommitMarks {
  /// Asks the nodes that have not yet answered for this term. Each first promises to sync no more
  /// marks of an earlier era, as a Paxos acceptor promises to ignore earlier ballots. So a commit
  /// that it does not report will never be acknowledged on its word.
  Summary read(long term);

  /// What this voter's own node remembers now. Never blocks.
  Witness own();

  /// The nodes that an operator says do not run. While silent, each counts as one that answers from
  /// an empty disk. Never blocks.
  default Set<String> stopped() {
    return Set.of();
  }

  /// Notes a commit that the catalog may go on without, so that it would record the loss.
  default void keep(LogPosition mark) {}

  /// All the answers so far.
  ///
  /// @param promised the latest term that any node has made its promise for
  /// @param awaited the silent nodes, while they are too many or may be merely late
  /// @param silent every node that is not drained and has not answered
  record Summary(
      List<Witness> witnesses, long promised, List<String> awaited, List<String> silent) {}
}
