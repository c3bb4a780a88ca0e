package reach.catalog.ratis;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServices;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;
import reach.runtime.Timing;

/// Ratis's gRPC transport with a [RaftMessageFilter] on both sides. Ratis creates it from its class
/// name.
final class FilteredRpc implements RpcType {
  static final String HOOKS = "reach.catalog.hooks";

  /// The methods of the server that only describe it. Every other is filtered or refused, so a
  /// release of Ratis that adds or renames a Raft message cannot carry it past the filter.
  private static final Set<String> DESCRIPTIVE =
      Set.of(
          "getId",
          "getPeer",
          "getProperties",
          "getGroupIds",
          "getDivision",
          "getRpcType",
          "toString");

  /// @param onUnreadableLog hears why a leader could not read entries for a follower
  record Hooks(RaftMessageFilter filter, Consumer<String> onUnreadableLog) {}

  @Override
  public String name() {
    return FilteredRpc.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    Hooks hooks = parameters.getNonNull(HOOKS, Hooks.class);
    RaftMessageFilter filter = hooks.filter();
    return new GrpcFactory(parameters) {
      @Override
      public GrpcServices newRaftServerRpc(RaftServer server) {
        RaftServer guarded = guard(server, filter);
        GrpcServicesImpl rpc = (GrpcServicesImpl) super.newRaftServerRpc(guarded);
        var redialer = new Redialer(voter -> rpc.getProxies().resetProxy(voter));
        return proxy(GrpcServices.class, new Outgoing(rpc, filter, redialer));
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        return new RepairingAppender(server, state, follower, hooks.onUnreadableLog());
      }
    };
  }

  /// The server as other voters reach it.
  static RaftServer guard(RaftServer server, RaftMessageFilter filter) {
    return proxy(RaftServer.class, new Incoming(server, filter));
  }

  private record Incoming(RaftServer server, RaftMessageFilter filter)
      implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      return switch (method.getName()) {
        case "requestVote" ->
            filter.requestVote(server, CandidateVersion.check((RequestVoteRequestProto) args[0]));
        case "appendEntriesAsync" ->
            filter.appendEntries(server, (AppendEntriesRequestProto) args[0]);
        case "installSnapshot" ->
            filter.installSnapshot(server, (InstallSnapshotRequestProto) args[0]);
        default -> {
          if (!DESCRIPTIVE.contains(method.getName())) {
            throw new IOException("a voter does not serve " + method.getName());
          }
          yield forward(server, method, args);
        }
      };
    }
  }

  private record Outgoing(GrpcServicesImpl rpc, RaftMessageFilter filter, Redialer redialer)
      implements InvocationHandler {
    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
      return method.getName().equals("requestVote")
          ? requestVote(CandidateVersion.mark((RequestVoteRequestProto) args[0]))
          : forward(rpc, method, args);
    }

    private RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      filter.checkCandidacy(request);
      RaftPeerId voter = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
      redialer.beforeVote(voter);
      try {
        return send(voter, request);
      } catch (IOException | RuntimeException e) {
        if (Status.fromThrowable(e).getCode() != Status.Code.UNAVAILABLE) {
          throw e;
        }
        // gRPC waits up to two minutes before it redials a voter that was down for long.
        rpc.handleException(voter, e, true);
        return send(voter, request);
      }
    }

    private RequestVoteReplyProto send(RaftPeerId voter, RequestVoteRequestProto request)
        throws IOException {
      try {
        RequestVoteReplyProto reply = rpc.requestVote(request);
        redialer.heardFrom(voter);
        return reply;
      } catch (IOException | RuntimeException e) {
        Status.Code code = Status.fromThrowable(e).getCode();
        if (code != Status.Code.DEADLINE_EXCEEDED && code != Status.Code.CANCELLED) {
          redialer.heardFrom(voter);
        }
        throw e;
      }
    }
  }

  /// Believes a follower that says its log went backwards. Ratis's own appender never sends an
  /// entry again once it was acknowledged, so only a new leader would repair that follower.
  private static final class RepairingAppender extends GrpcLogAppender {
    private final Consumer<String> onUnreadableLog;

    /// The largest request since the follower was last known to keep up.
    private final AtomicLong largestBytes = new AtomicLong();

    RepairingAppender(
        RaftServer.Division server,
        LeaderState state,
        FollowerInfo follower,
        Consumer<String> onUnreadableLog) {
      super(server, state, follower);
      this.onUnreadableLog = onUnreadableLog;
      // Otherwise a voter that joins must fetch a checkpoint, even one that is behind its log.
      follower.setAttemptedToInstallSnapshot();
    }

    /// The appender's own thread cannot watch, since it blocks on a connection that takes nothing.
    @Override
    public void run() throws IOException {
      Thread watcher = Thread.startVirtualThread(this::redialWhileSilent);
      try {
        super.run();
      } finally {
        watcher.interrupt();
      }
    }

    private void redialWhileSilent() {
      long dialledAt = System.nanoTime();
      while (isRunning() && !Thread.currentThread().isInterrupted()) {
        LockSupport.parkNanos(Timing.UPKEEP_PERIOD.toNanos());
        long sinceReply = getFollower().getLastRpcResponseTime().elapsedTime().toLong(NANOSECONDS);
        long silence = Math.min(sinceReply, System.nanoTime() - dialledAt);
        if (getFollower().getMatchIndex() + 1 >= getFollower().getNextIndex()) {
          largestBytes.set(0);
        }
        if (silence > Redialer.patience(largestBytes.get()).toNanos()) {
          var _ = outgoing().redialer().redial(getFollowerId());
          dialledAt = System.nanoTime();
        }
      }
    }

    /// Ratis answers a failed read by starting another appender, silently and for ever.
    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(
        long callId, boolean heartbeat) throws RaftLogIOException {
      try {
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
        if (request != null) {
          largestBytes.accumulateAndGet(request.getSerializedSize(), Math::max);
        }
        return request;
      } catch (RaftLogIOException unreadable) {
        onUnreadableLog.accept(unreadable.toString());
        throw unreadable;
      }
    }

    /// Ratis wakes the appender for every reply and commit too, which leaves it nothing to send.
    @Override
    public void notifyLogAppender() {
      if (!isRunning() || shouldSendAppendEntries()) {
        super.notifyLogAppender();
      }
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
      return outgoing().rpc();
    }

    private Outgoing outgoing() {
      return (Outgoing) Proxy.getInvocationHandler(getServer().getRaftServer().getServerRpc());
    }

    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
      long next = Math.min(replyNextIndex, getRaftLog().getNextIndex());
      return next == requestFirstIndex && next > 0 ? next - 1 : next;
    }
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object forward(Object target, Method method, Object[] args)
      throws Throwable {
    try {
      return method.invoke(target, args);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
