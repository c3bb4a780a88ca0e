package reach.catalog.ratis;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.commons.io.function.IOConsumer;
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
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.catalog.LogPosition;
import reach.catalog.recovery.RecoveryBounds;
import reach.runtime.Retry;

/// Keeps one run of Ratis within its [RecoveryBounds]. Until it has them, no Raft message passes in
/// or out, as a recovering replica in Viewstamped Replication takes part in neither requests nor
/// view changes.
final class RaftMessageFilter {

  private final RaftGroupId group;
  private final AppendSerializer appends = new AppendSerializer();
  private volatile @Nullable RecoveryBounds bounds;

  private volatile Deadline abstaining = Deadline.after(Duration.ZERO);

  private volatile BooleanSupplier mayStand = () -> false;

  private final Object voting = new Object();
  private long votedIn;
  private ByteString votedFor = ByteString.EMPTY;

  RaftMessageFilter(RaftGroupId group) {
    this.group = group;
  }

  @Nullable RecoveryBounds bounds() {
    return bounds;
  }

  /// Lets the voter take part. Any bounds are safe by themselves, so later ones replace earlier
  /// ones.
  void join(RaftServer server, RecoveryBounds newBounds) throws IOException {
    raiseTerm(server, newBounds.term());
    bounds = newBounds;
  }

  /// Durably moves to `term`, if it is later, so that Ratis refuses earlier leaders.
  void raiseTerm(RaftServer server, long term) throws IOException {
    if (term <= currentTerm(server)) {
      return;
    }
    // Ratis has no call for this, but takes the term of a candidate even when its log loses.
    RaftPeerId known = isConfigured(server, server.getId()) ? server.getId() : anotherVoter(server);
    server.requestVote(
        from(known, voteRequest(server, server.getId(), term, new LogPosition(0, 0)).build()));
    if (currentTerm(server) < term) {
      throw new IOException("the voters changed while this one moved to a later term");
    }
  }

  private boolean isConfigured(RaftServer server, RaftPeerId voter) throws IOException {
    return RaftPeers.names(server.getDivision(group).getRaftConf().getCurrentPeers())
        .contains(voter.toString());
  }

  private RaftPeerId anotherVoter(RaftServer server) throws IOException {
    return server.getDivision(group).getRaftConf().getCurrentPeers().stream()
        .map(RaftPeer::getId)
        .filter(voter -> !voter.equals(server.getId()))
        .findFirst()
        .orElseThrow(() -> new IOException("this voter is the only one"));
  }

  private static RequestVoteRequestProto from(
      RaftPeerId candidate, RequestVoteRequestProto request) {
    return request.toBuilder()
        .setServerRequest(
            request.getServerRequest().toBuilder().setRequestorId(candidate.toByteString()))
        .build();
  }

  RequestVoteRequestProto.Builder voteRequest(
      RaftServer from, RaftPeerId to, long term, LogPosition last) {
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

  void abstainFor(Duration duration) {
    abstaining = Deadline.after(duration);
  }

  void standOnlyIf(BooleanSupplier condition) {
    mayStand = condition;
  }

  /// See [AppendSerializer#onInstalled].
  void onInstalled(IOConsumer<InstallSnapshotRequestProto> action) {
    appends.onInstalled(action);
  }

  /// Throws unless this voter may ask for a vote now.
  void checkCandidacy(RequestVoteRequestProto request) throws IOException {
    if (!mayStand.getAsBoolean()) {
      throw new IOException("this voter does not stand while it is unsure who the voters are");
    }
    if (request.getPreVote() && !abstaining.passed()) {
      throw new IOException("this voter leaves the lead to a quicker one");
    }
    checkVote(request);
  }

  /// Throws unless this voter may support the candidate, which may be itself.
  private void checkVote(RequestVoteRequestProto request) throws IOException {
    LogPosition last = candidateLast(request);
    RecoveryBounds known = joined();
    boolean allowed =
        request.getPreVote()
            ? known.allowsLog(last)
            : known.allowsVote(request.getCandidateTerm(), last);
    if (!allowed) {
      throw new IOException("the vote could contradict one from before this voter's restart");
    }
  }

  RequestVoteReplyProto requestVote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    checkVote(request);
    checkAddressee(server, request.getServerRequest());
    if (request.getPreVote()) {
      return preVote(server, request);
    }
    synchronized (voting) {
      return vote(server, request);
    }
  }

  /// Raft lets a voter support a candidate that has joined since its own log ends, and an election
  /// may need that. Ratis does not, so it is asked in the name of a voter that it knows, and this
  /// keeps the vote from being given twice.
  private RequestVoteReplyProto vote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    ByteString candidate = request.getServerRequest().getRequestorId();
    if (request.getCandidateTerm() == votedIn && !candidate.equals(votedFor)) {
      return reply(request, false, currentTerm(server));
    }
    RequestVoteReplyProto reply =
        server.requestVote(
            isConfigured(server, RaftPeerId.valueOf(candidate))
                ? request
                : from(anotherVoter(server), request));
    if (reply.getServerReply().getSuccess()) {
      votedIn = request.getCandidateTerm();
      votedFor = candidate;
    }
    return reply(request, reply.getServerReply().getSuccess(), reply.getTerm());
  }

  CompletableFuture<AppendEntriesReplyProto> appendEntries(
      RaftServer server, AppendEntriesRequestProto request) throws IOException {
    joined();
    checkAddressee(server, request.getServerRequest());
    // Ratis takes a heartbeat that names no entry as proof that entry 0 matches the leader's.
    boolean bare = request.getEntriesCount() == 0 && !request.hasPreviousLog();
    RaftServer.Division division = server.getDivision(group);
    return appends
        .append(division, bare ? request.toBuilder().setLeaderCommit(-1).build() : request)
        .thenApply(
            reply -> {
              // Ratis appends outside its lock, so a poll or a vote may have missed the entries.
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
    joined();
    checkAddressee(server, request.getServerRequest());
    // A leader repeats its notice without a pause for as long as a checkpoint is being fetched.
    LockSupport.parkNanos(Retry.SOON.toNanos());
    return appends.install(server, request);
  }

  /// Ratis restarts its election timer for each pre-vote that it grants, so a voter that can send
  /// but not receive would keep all the others from ever standing. This leaves the timer alone.
  private RequestVoteReplyProto preVote(RaftServer server, RequestVoteRequestProto request)
      throws IOException {
    // Unlike Raft's usual pre-vote, this one takes on the candidate's term. A candidate is then at
    // most one term ahead of a majority, which bounds the term of any vote that a voter forgets.
    raiseTerm(server, request.getCandidateTerm());
    RaftServer.Division division = server.getDivision(group);
    DivisionInfo info = division.getInfo();
    long silentMillis =
        info.getRoleInfoProto().getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
    boolean led =
        info.isLeader()
            || (info.getLeaderId() != null && silentMillis < RatisSettings.ELECTION_MIN_MILLIS);
    return reply(
        request,
        !led && candidateLast(request).atLeast(lastEntry(division)),
        info.getCurrentTerm());
  }

  /// It names no last entry, since Ratis discards the vote of an empty log. Behind the rules, that
  /// vote is sound.
  private static RequestVoteReplyProto reply(
      RequestVoteRequestProto request, boolean granted, long term) {
    RaftRpcRequestProto call = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(call.getRequestorId())
                .setReplyId(call.getReplyId())
                .setRaftGroupId(call.getRaftGroupId())
                .setCallId(call.getCallId())
                .setSuccess(granted))
        .setTerm(term)
        .build();
  }

  /// The end of a voter's log, or its checkpoint if that is later.
  static LogPosition lastEntry(RaftServer.Division division) {
    TermIndex logged = division.getRaftLog().getLastEntryTermIndex();
    SnapshotInfo saved = division.getStateMachine().getLatestSnapshot();
    return (logged == null
            ? LogPosition.NONE
            : new LogPosition(logged.getTerm(), logged.getIndex()))
        .max(saved == null ? LogPosition.NONE : new LogPosition(saved.getTerm(), saved.getIndex()));
  }

  /// Ratis would answer for another voter whose host name leads here, and so be counted twice.
  private static void checkAddressee(RaftServer server, RaftRpcRequestProto call)
      throws IOException {
    if (!call.getReplyId().equals(server.getId().toByteString())) {
      throw new IOException(
          "this is %s, not %s".formatted(server.getId(), call.getReplyId().toStringUtf8()));
    }
  }

  private static LogPosition candidateLast(RequestVoteRequestProto request) {
    TermIndexProto entry = request.getCandidateLastEntry();
    return new LogPosition(entry.getTerm(), entry.getIndex());
  }

  private long currentTerm(RaftServer server) throws IOException {
    return server.getDivision(group).getInfo().getCurrentTerm();
  }

  private RecoveryBounds joined() throws IOException {
    RecoveryBounds known = bounds;
    if (known == null) {
      throw new IOException("this voter has not heard from enough others since it started");
    }
    return known;
  }
}
