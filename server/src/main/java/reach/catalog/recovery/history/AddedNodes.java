package reach.catalog.recovery.history;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import reach.cluster.KnownVoters;
import reach.cluster.Member;
import reach.cluster.NodeConfig;
import reach.cluster.VoterSet;
import reach.runtime.Broadcast;
import reach.runtime.Host;

/// How a voter on an empty or old disk knows of the nodes that were added to the founders.
///
/// It keeps a copy of the [Membership] in its [MembersFolder], which outlasts its data folder. And
/// an added node that gets no history from the catalog introduces itself to every voter. Safe to
/// share between threads.
final class AddedNodes {
  private static final String INTRODUCE = "history.introduce";

  private final NodeConfig config;
  private final KnownVoters voters;
  private final Broadcast broadcast;
  private final MembersFolder folder;
  private final RecoveryFiles copy;
  private final RecoveryFiles formerCopy;
  private volatile Membership copied;
  private volatile VoterSet copiedVoters;

  /// The members from before the cluster was last rebuilt without some of them.
  private volatile Membership former;

  private volatile Membership introduced = Membership.FOUNDERS;

  /// @param host with the transport that reaches every node, whatever its incarnation
  AddedNodes(Host host) {
    config = host.config();
    voters = host.voters();
    broadcast = new Broadcast(host);
    folder = new MembersFolder(config);
    copy = folder.files();
    copied = copy.readMembership();
    formerCopy = folder.formerFiles();
    copiedVoters = folder.voters();
    former = formerCopy.readMembership();
    host.serve(INTRODUCE, Member.class, this::meet);
  }

  Membership known() {
    return copied.union(introduced);
  }

  /// Whether a node had been drained when the cluster was rebuilt without it.
  boolean wasRetired(String node) {
    return former.draining().contains(node);
  }

  void introduceSelf() {
    var _ = broadcast.call(voters.all(), INTRODUCE, _ -> config.self(), Map.class);
  }

  /// Brings a voter's copy up to date.
  void copy(Membership current) {
    boolean same =
        current.joined().equals(copied.joined()) && current.draining().equals(copied.draining());
    if (same) {
      return;
    }
    boolean rebuilt = !current.joined().containsAll(copied.joined());
    former = rebuilt ? copied : former;
    copied = current;
    try {
      if (rebuilt) {
        formerCopy.write(former);
      }
      copy.write(current);
    } catch (IOException e) {
      throw folder.failed(e);
    }
  }

  /// Keeps the voters too, since the first ones may be gone when the cluster is rebuilt.
  void copy(VoterSet current) {
    if (current.changing().isEmpty() && !current.equals(copiedVoters)) {
      try {
        copy.write(current);
        copiedVoters = current;
      } catch (IOException e) {
        throw folder.failed(e);
      }
    }
  }

  private synchronized Map<String, String> meet(Member node) {
    introduced = introduced.union(new Membership(List.of(node), List.of()));
    return Map.of();
  }
}
