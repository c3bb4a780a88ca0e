package reach.catalog;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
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

/// Plays leaders to a voter that is cut off from the real ones, faster than it can sync.
final class AppendOrderTest {
  private static final int BACKLOG = 200;
  private static final ByteString DATA = ByteString.copyFrom(new byte[20_000]);

  private Voters voters;
  private RaftServer.Division follower;
  private Doorman doorman;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    voters = new Voters(root, 3);
    voters.write(3);
    voters.assertRepaired(voters.all());
    int victim = voters.allBut(voters.leader())[0];
    voters.isolate(victim);
    follower = voters.server(victim).replica().orElseThrow().division();
    doorman = new Doorman(follower.getGroup().getGroupId());
    doorman.enter(follower.getRaftServer(), new Floor(0, 0, Position.NONE));
  }

  @AfterEach
  void stop() {
    voters.close();
  }

  @Test
  void aNewLeadersEntryReplacesAnOldOneThatIsStillQueued() throws IOException {
    long oldTerm = follower.getInfo().getCurrentTerm() + 10;
    Position shared = queueBacklog(oldTerm);
    var _ = append(oldTerm, shared);

    AppendEntriesReplyProto reply = append(oldTerm + 1, shared).join();

    assertThat(reply.getResult()).isEqualTo(SUCCESS);
    Position replaced = new Position(oldTerm + 1, shared.index() + 1);
    assertThat(Doorman.lastEntry(follower)).isEqualTo(replaced);
    assertThat(append(oldTerm + 1, replaced).join().getResult()).isEqualTo(SUCCESS);
  }

  @Test
  void aRepeatedEntryIsNotAcknowledgedBeforeItIsSynced() throws IOException {
    long term = follower.getInfo().getCurrentTerm() + 10;
    Position before = queueBacklog(term);
    var _ = append(term, before);

    var synced = append(term, before).thenApply(_ -> follower.getRaftLog().getFlushIndex());

    assertThat(synced.join()).isEqualTo(before.index() + 1);
  }

  private Position queueBacklog(long term) throws IOException {
    Position last = Doorman.lastEntry(follower);
    for (int i = 0; i < BACKLOG; i++) {
      var _ = append(term, last);
      last = new Position(term, last.index() + 1);
    }
    return last;
  }

  private CompletableFuture<AppendEntriesReplyProto> append(long term, Position previous)
      throws IOException {
    return doorman.appendEntries(
        follower.getRaftServer(),
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(ByteString.copyFromUtf8("leader-" + term))
                    .setReplyId(follower.getId().toByteString())
                    .setRaftGroupId(
                        ProtoUtils.toRaftGroupIdProtoBuilder(follower.getGroup().getGroupId())))
            .setLeaderTerm(term)
            .setPreviousLog(
                TermIndexProto.newBuilder().setTerm(previous.term()).setIndex(previous.index()))
            .addEntries(
                LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(previous.index() + 1)
                    .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder()
                            .setClientId(ByteString.copyFrom(new byte[16]))
                            .setLogData(DATA)))
            .build());
  }
}
