package reach.catalog.ratis;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ProtoUtils;
import reach.cluster.NodeConfig;

/// Keeps a voter from standing or leading under any voters but the last that its own log names.
/// Ratis can have others in three ways.
///
/// - It neither votes nor changes its term if it starts outside its configuration, as a new voter
///   does, whose vote may be needed before any leader calls. So it is given a *stand-in* with
///   itself in it, just past the log's end, which the first entry that it receives replaces.
/// - It does not read the voters from a fetched checkpoint, so it is told them.
/// - A catalog that goes on without the entries that changed its voters gets the present ones as a
///   stand-in. Its first leader writes those to the log.
final class ConfigurationGuard {
  private static final long NO_STAND_IN = Long.MIN_VALUE;

  private final NodeConfig config;
  private final RatisStateMachine state;
  private final Set<RaftPeer> initial;
  private volatile StandIn standIn;

  private record StandIn(long index, Set<String> voters, boolean mayStand) {}

  /// Call this before Ratis starts, and after `state` has loaded the checkpoint.
  ConfigurationGuard(NodeConfig config, RaftLogCheck log, RatisStateMachine state)
      throws IOException {
    this.config = config;
    this.state = state;
    List<RaftPeer> checkpointed = RaftPeers.stored(state.configured().voters(), config);
    RaftPeer self = RaftPeers.of(List.of(config.self())).getFirst();
    initial = new LinkedHashSet<>(checkpointed);
    initial.add(self);
    Optional<RaftConfigurationProto> logged = log.lastConfiguration();
    var voters =
        new LinkedHashSet<>(
            logged.map(last -> ProtoUtils.toRaftPeers(last.getPeersList())).orElse(checkpointed));
    List<RaftPeer> before =
        logged.map(last -> ProtoUtils.toRaftPeers(last.getOldPeersList())).orElse(List.of());
    boolean namedByLog = !voters.add(self);
    long index =
        namedByLog && (before.isEmpty() || before.contains(self))
            ? NO_STAND_IN
            : log.logged().head().index() + 1;
    standIn = new StandIn(index, RaftPeers.names(voters), namedByLog);
    if (index != NO_STAND_IN) {
      log.seedConfiguration(entry(index, voters));
    }
  }

  /// Gives Ratis the voters of the checkpoint that it has just installed. Only a notice can carry
  /// them, so the last is repeated in a form that begins no fetch.
  void followCheckpoint(RaftServer server, InstallSnapshotRequestProto notice) throws IOException {
    RatisStateMachine.Configured installed = state.configured();
    server.installSnapshot(
        notice.toBuilder()
            .setNotification(InstallSnapshotRequestProto.NotificationProto.getDefaultInstance())
            .setLastRaftConfigurationLogEntryProto(
                entry(installed.at().index(), RaftPeers.stored(installed.voters(), config)))
            .build());
  }

  /// Makes these the voters, and lets this one stand. No Raft message may have passed yet.
  void impose(RaftServer.Division division, List<RaftPeer> voters) throws IOException {
    long index = RaftMessageFilter.lastEntry(division).index() + 1;
    // Ratis refuses a notice of no term, but takes its voters.
    division
        .getRaftServer()
        .installSnapshot(
            InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(
                    ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                        division.getMemberId(), division.getId()))
                .setLeaderTerm(-1)
                .setNotification(InstallSnapshotRequestProto.NotificationProto.getDefaultInstance())
                .setLastRaftConfigurationLogEntryProto(entry(index, voters))
                .build());
    standIn = new StandIn(index, RaftPeers.names(voters), true);
  }

  private static LogEntryProto entry(long index, Collection<RaftPeer> voters) {
    return LogEntryProto.newBuilder()
        .setIndex(index)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder().addAllPeers(ProtoUtils.toRaftPeerProtos(voters)))
        .build();
  }

  /// What Ratis goes by where the log names no voters: the checkpoint's, and this one, on which it
  /// insists.
  Set<RaftPeer> initial() {
    return initial;
  }

  boolean mayStand(RaftServer.Division division) {
    RatisStateMachine.Configured applied = state.configured();
    RaftConfiguration inForce = division.getRaftConf();
    return isStandIn(inForce, applied) ? standIn.mayStand() : isOwn(inForce, applied, division);
  }

  boolean needsNewStart(RaftServer.Division division) {
    RatisStateMachine.Configured applied = state.configured();
    RaftConfiguration inForce = division.getRaftConf();
    return !isStandIn(inForce, applied) && !isOwn(inForce, applied, division);
  }

  private boolean isStandIn(RaftConfiguration inForce, RatisStateMachine.Configured applied) {
    StandIn given = standIn;
    return inForce.getLogEntryIndex() == given.index()
        && applied.at().index() < given.index()
        && RaftPeers.names(inForce.getCurrentPeers()).equals(given.voters());
  }

  private boolean isOwn(
      RaftConfiguration inForce,
      RatisStateMachine.Configured applied,
      RaftServer.Division division) {
    long index = inForce.getLogEntryIndex();
    return (index > applied.at().index() && index <= RaftMessageFilter.lastEntry(division).index())
        || RaftPeers.names(inForce.getCurrentPeers())
            .equals(RaftPeers.names(RaftPeers.stored(applied.voters(), config)));
  }
}
