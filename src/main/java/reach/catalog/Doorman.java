package reach.catalog;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/// Holds one run of Ratis to its [Floor]. Until there is one, no Raft message passes either way.
final class Doorman {
  /// A leader repeats its notice without a pause for as long as a checkpoint is being fetched.
  private static final Duration NOTICE_PAUSE = Duration.ofMillis(20);

  private final RaftGroupId group;
  private final AppendLine line = new AppendLine();
  private volatile @Nullable Floor floor;

  Doorman(RaftGroupId group) {
    this.group = group;
  }

  @Nullable Floor floor() {
    return floor;
  }

  /// Lets the voter take part. Each floor is safe alone, so a later one replaces the last.
  void enter(RaftServer server, Floor newFloor) throws IOException {
    raiseTerm(server, newFloor.term());
    floor = newFloor;
  }

  /// Durably moves to `term`, if it is later, so that Ratis refuses earlier leaders.
  void raiseTerm(RaftServer server, long term) throws IOException {
    if (term <= currentTerm(server)) {
      return;
    }
    // Ratis has no call for this, but takes the term of a candidate even when its log loses.
    server.requestVote(voteRequest(server, server.getId(), term, new Position(0, 0)).build());
  }

  RequestVoteRequestProto.Builder voteRequest(
      RaftServer from, RaftPeerId to, long term, Position last) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(from.getId().toByteString())
                .setReplyId(to.toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group)))
        .setCandidateTerm(term)
        .setCandidateLastEntry(
            TermIndexProto.newBuilder().setTerm(last.term()).setIndex(last.index()));
  }

  /// Throws unless this voter may support the candidate, which may be itself.
  void checkVote(RequestVoteRequestProto request) throws IOException {
    Position last = candidateLast(request);
    Floor bound = entered();
    boolean allowed =
        request.getPreVote()
            ? bound.allowsLog(last)
            : bound.allowsVote(request.getCandidateTerm(), last);
    if (!allowed) {
      throw new IOException("the vote could contradict one from before this voter's restart");
    }
  }

  RequestVoteReplyProto requestVote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    checkVote(request);
    if (request.getPreVote()) {
      return preVote(server, request);
    }
    // Ratis discards the vote of an empty log. Behind the gate, that vote is sound.
    return server.requestVote(request).toBuilder().clearLastEntry().build();
  }

  CompletableFuture<AppendEntriesReplyProto> appendEntries(
      RaftServer server, AppendEntriesRequestProto request) throws IOException {
    entered();
    // Ratis takes a heartbeat that names no entry as proof that entry 0 matches the leader's.
    boolean bare = request.getEntriesCount() == 0 && !request.hasPreviousLog();
    RaftServer.Division division = server.getDivision(group);
    return line.append(division, bare ? request.toBuilder().setLeaderCommit(-1).build() : request)
        .thenApply(
            reply -> {
              // Ratis appends outside its lock, so a fence or a vote may have missed the entries.
              long term = division.getInfo().getCurrentTerm();
              return term <= request.getLeaderTerm()
                  ? reply
                  : reply.toBuilder()
                      .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                      .setTerm(term)
                      .build();
            });
  }

  InstallSnapshotReplyProto installSnapshot(RaftServer server, InstallSnapshotRequestProto request)
      throws IOException {
    entered();
    LockSupport.parkNanos(NOTICE_PAUSE.toNanos());
    return line.install(server, request);
  }

  /// Ratis restarts its election timer for each pre-vote that it grants, so a voter that can send
  /// but not receive would keep all the others from ever standing. This leaves the timer alone.
  private RequestVoteReplyProto preVote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    // Keeps a candidate within one term of a majority, which bounds a forgotten vote.
    raiseTerm(server, request.getCandidateTerm());
    RaftServer.Division division = server.getDivision(group);
    DivisionInfo info = division.getInfo();
    long silentMillis =
        info.getRoleInfoProto().getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
    boolean led =
        info.isLeader()
            || (info.getLeaderId() != null && silentMillis < RaftSettings.ELECTION_MIN_MILLIS);
    RaftRpcRequestProto call = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(call.getRequestorId())
                .setReplyId(call.getReplyId())
                .setRaftGroupId(call.getRaftGroupId())
                .setCallId(call.getCallId())
                .setSuccess(!led && candidateLast(request).atLeast(lastEntry(division))))
        .setTerm(info.getCurrentTerm())
        .build();
  }

  /// The end of a voter's log, or its checkpoint if that is later.
  static Position lastEntry(RaftServer.Division division) {
    TermIndex logged = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo saved = division.getStateMachine().getLatestSnapshot();
    return (logged == null ? Position.NONE : new Position(logged.getTerm(), logged.getIndex()))
        .max(saved == null ? Position.NONE : new Position(saved.getTerm(), saved.getIndex()));
  }

  private static Position candidateLast(RequestVoteRequestProto request) {
    TermIndexProto entry = request.getCandidateLastEntry();
    return new Position(entry.getTerm(), entry.getIndex());
  }

  private long currentTerm(RaftServer server) throws IOException {
    return server.getDivision(group).getInfo().getCurrentTerm();
  }

  private Floor entered() throws IOException {
    Floor bound = floor;
    if (bound == null) {
      throw new IOException("this voter has not heard from enough others since it started");
    }
    return bound;
  }
}
