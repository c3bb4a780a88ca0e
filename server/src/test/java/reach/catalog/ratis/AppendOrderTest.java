package reach.catalog.ratis;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.catalog.LogPosition;
import reach.catalog.recovery.RecoveryBounds;

/// Plays leaders to a voter that is cut off from the real ones, faster than it can sync.
final class AppendOrderTest {
  private static final int BACKLOG = 200;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ByteString DATA = ByteString.copyFrom(new byte[20_000]);

  private Voters voters;
  private RaftServer.Division follower;
  private RaftMessageFilter filter;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    voters = new Voters(root, 3);
    voters.write(3);
    voters.assertRepaired(voters.all());
    int victim = voters.allBut(voters.leader())[0];
    voters.isolate(victim);
    follower = voters.server(victim).ratis().orElseThrow().division();
    filter = new RaftMessageFilter(follower.getGroup().getGroupId());
    filter.join(follower.getRaftServer(), new RecoveryBounds(0, 0, LogPosition.NONE));
  }

  @AfterEach
  void stop() {
    voters.close();
  }

  @Test
  void aNewLeadersEntryReplacesAnOldOneThatIsStillQueued() throws IOException {
    long oldTerm = follower.getInfo().getCurrentTerm() + 10;
    LogPosition shared = queueBacklog(oldTerm);
    var _ = append(oldTerm, shared);

    AppendEntriesReplyProto reply = append(oldTerm + 1, shared).join();

    assertThat(reply.getResult()).isEqualTo(SUCCESS);
    LogPosition replaced = new LogPosition(oldTerm + 1, shared.index() + 1);
    assertThat(RaftMessageFilter.lastEntry(follower)).isEqualTo(replaced);
    assertThat(append(oldTerm + 1, replaced).join().getResult()).isEqualTo(SUCCESS);
  }

  @Test
  void aRepeatedEntryIsNotAcknowledgedBeforeItIsSynced() throws IOException {
    long term = follower.getInfo().getCurrentTerm() + 10;
    LogPosition before = queueBacklog(term);
    var _ = append(term, before);

    var synced = append(term, before).thenApply(_ -> follower.getRaftLog().getFlushIndex());

    assertThat(synced.join()).isEqualTo(before.index() + 1);
  }

  @Test
  void writesDroppedForACheckpointHoldUpNoLaterReply() throws IOException {
    long term = follower.getInfo().getCurrentTerm() + 10;
    var disk = new CompletableFuture<Void>();
    LogPosition last = stallWriter(term, disk);
    var dropped = append(term, last);

    filter.installSnapshot(
        installing(),
        InstallSnapshotRequestProto.newBuilder().setServerRequest(callFrom(term)).build());
    disk.complete(null);

    // The leader's stream takes its replies in order, so each of them must end, well or badly.
    assertThat(dropped.handle((_, _) -> true)).succeedsWithin(TIMEOUT);
    assertThat(append(term, new LogPosition(term, last.index() + 5))).succeedsWithin(TIMEOUT);
  }

  @Test
  void aFetchThatAnOldLeaderBeganHoldsUpNoNewOne() throws IOException {
    long term = follower.getInfo().getCurrentTerm() + 10;
    LogPosition last = RaftMessageFilter.lastEntry(follower);
    var notice =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(callFrom(term))
            .setLeaderTerm(term)
            .setNotification(
                InstallSnapshotRequestProto.NotificationProto.newBuilder()
                    .setFirstAvailableTermIndex(
                        TermIndexProto.newBuilder().setTerm(term).setIndex(last.index() + 100)));
    // The fetch fails at once, at times even before the notice is answered.
    await()
        .atMost(TIMEOUT)
        .until(
            () -> filter.installSnapshot(follower.getRaftServer(), notice.build()).getResult(),
            InstallSnapshotResult.IN_PROGRESS::equals);

    await().atMost(TIMEOUT).until(() -> append(term + 1, last).join().getResult() == SUCCESS);
  }

  private RaftRpcRequestProto.Builder callFrom(long term) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8("leader-" + term))
        .setReplyId(follower.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(follower.getGroup().getGroupId()));
  }

  /// Holds the log's writing thread, as a slow disk would, and returns the end of the log.
  private LogPosition stallWriter(long term, CompletableFuture<Void> until) throws IOException {
    append(term, RaftMessageFilter.lastEntry(follower)).join();
    Thread test = Thread.currentThread();
    while (true) {
      var stalled = new CompletableFuture<Boolean>();
      var written =
          follower
              .getRaftLog()
              .appendEntry(entryAfter(term, RaftMessageFilter.lastEntry(follower)));
      var _ =
          written.thenRun(
              () -> {
                // If the write has already ended, this runs on the test's own thread.
                stalled.complete(!Thread.currentThread().equals(test));
                if (stalled.join()) {
                  until.join();
                }
              });
      if (stalled.join()) {
        return RaftMessageFilter.lastEntry(follower);
      }
    }
  }

  /// Does to the log what Ratis does once a checkpoint has been fetched.
  private RaftServer installing() {
    long applied = follower.getInfo().getLastAppliedIndex();
    InvocationHandler install =
        (_, method, _) -> {
          if (method.getName().equals("getId")) {
            return follower.getId();
          }
          var _ = follower.getRaftLog().onSnapshotInstalled(applied);
          return InstallSnapshotReplyProto.newBuilder()
              .setResult(InstallSnapshotResult.SNAPSHOT_INSTALLED)
              .build();
        };
    return (RaftServer)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {RaftServer.class}, install);
  }

  private LogPosition queueBacklog(long term) throws IOException {
    LogPosition last = RaftMessageFilter.lastEntry(follower);
    for (int i = 0; i < BACKLOG; i++) {
      var _ = append(term, last);
      last = new LogPosition(term, last.index() + 1);
    }
    return last;
  }

  private CompletableFuture<AppendEntriesReplyProto> append(long term, LogPosition previous)
      throws IOException {
    return filter.appendEntries(
        follower.getRaftServer(),
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(callFrom(term))
            .setLeaderTerm(term)
            .setPreviousLog(
                TermIndexProto.newBuilder().setTerm(previous.term()).setIndex(previous.index()))
            .addEntries(entryAfter(term, previous))
            .build());
  }

  private static LogEntryProto entryAfter(long term, LogPosition previous) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(previous.index() + 1)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ByteString.copyFrom(new byte[16]))
                .setLogData(DATA))
        .build();
  }
}
