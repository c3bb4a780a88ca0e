package reach.catalog.ratis;

import static org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.catalog.CatalogProtocol.Entry;
import reach.catalog.CatalogProtocol.Kind;
import reach.catalog.LogPosition;
import reach.catalog.recovery.RecoveryBounds;

/// Delivers old Raft messages after node 3 has replaced node 0 among three voters.
final class LateMessageTest {
  private Voters voters;
  private RatisInstance ratis;
  private RaftServer.Division division;
  private RaftServer called;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    voters = new Voters(root, 4, 3, Voters.BRISK, "127.0.0.1");
    voters.write(3);
    voters.replace(0, 3);
    voters.write(3);
    voters.assertRepaired(1, 2, 3);
  }

  @AfterEach
  void stop() {
    voters.close();
  }

  @Test
  void anEarlierLeadersNoticeLeavesTheLeadersVotersAlone() throws IOException {
    call(voters.leader());

    var reply = called.installSnapshot(noticeUnderFounders(0, 1).build());

    assertThat(reply.getResult()).isEqualTo(InstallSnapshotResult.NOT_LEADER);
    assertThat(inForce()).isEqualTo(names(1, 4));
  }

  @Test
  void aLateNoticeOfTheSameTermLeavesAFollowersVotersAlone() throws IOException {
    long term = callIsolatedFollower();

    called.installSnapshot(noticeUnderFounders(term, 1).build());

    assertThat(inForce()).isEqualTo(names(1, 4));
  }

  @Test
  void aFetchThatALateNoticeBeganHoldsUpNoEntryOfItsTerm() throws IOException {
    long term = callIsolatedFollower();
    LogPosition last = RaftMessageFilter.lastEntry(division);
    var notice = noticeUnderFounders(term, 1).build();
    // The fetch fails at once, at times even before the notice is answered.
    Voters.until(
        () -> called.installSnapshot(notice).getResult() == InstallSnapshotResult.IN_PROGRESS);

    Voters.until(() -> append(term, last, 1, 4).getResult() == SUCCESS);
  }

  @Test
  void aRepeatedEntryLeavesTheVotersOfALaterOneAlone() throws IOException {
    long term = callIsolatedFollower();
    LogPosition shared = RaftMessageFilter.lastEntry(division);
    append(term, shared, 1, 4);
    append(term, new LogPosition(term, shared.index() + 1), 0, 4);

    AppendEntriesReplyProto repeated = append(term, shared, 1, 4);

    assertThat(inForce()).isEqualTo(names(0, 4));
    assertThat(repeated.getResult()).isEqualTo(SUCCESS);
    assertThat(repeated.getMatchIndex()).isEqualTo(shared.index() + 1);
    assertThat(repeated.getIsHearbeat()).isFalse();
  }

  @Test
  void aNoticeForAnotherVoterIsRefused() throws IOException {
    long term = callIsolatedFollower();
    var notice = noticeUnderFounders(term, 1);
    notice.getServerRequestBuilder().setReplyId(ByteString.copyFromUtf8("another"));

    assertThatThrownBy(() -> called.installSnapshot(notice.build()))
        .hasMessageContaining("not another");
    assertThat(ratis.term()).isLessThan(term);
  }

  @Test
  void aLeaderThatGoesByEarlierVotersNeitherCommitsNorReadsAndStartsOver() throws Exception {
    call(voters.leader());

    // Past the filter.
    division.getRaftServer().installSnapshot(noticeUnderFounders(0, 1).build());

    assertThat(ratis.read(List.of(), (_, _) -> true)).isEmpty();
    byte[] entry = new Entry(Kind.NAME_COUNT, new byte[0]).encode();
    assertThat(ratis.commit(entry, Voters.soon()).committed()).isFalse();
    voters.write(1);
    voters.assertRepaired(1, 2, 3);
  }

  /// Returns a term in which the test can play its leader.
  private long callIsolatedFollower() throws IOException {
    int leader = voters.leader();
    int follower = IntStream.of(1, 2).filter(i -> i != leader).findFirst().orElseThrow();
    voters.stop(0);
    voters.isolate(follower);
    voters.reconnect(0, follower);
    call(follower);
    return ratis.term() + 10;
  }

  private void call(int voter) throws IOException {
    ratis = voters.server(voter).ratis().orElseThrow();
    division = ratis.division();
    var filter = new RaftMessageFilter(division.getGroup().getGroupId());
    filter.join(division.getRaftServer(), new RecoveryBounds(0, 0, LogPosition.NONE));
    called = FilteredRpc.guard(division.getRaftServer(), filter);
  }

  private InstallSnapshotRequestProto.Builder noticeUnderFounders(long term, long firstInLog) {
    return InstallSnapshotRequestProto.newBuilder()
        .setServerRequest(fromNodeZero())
        .setLeaderTerm(term)
        .setLastRaftConfigurationLogEntryProto(configuration(0, 3))
        .setNotification(
            InstallSnapshotRequestProto.NotificationProto.newBuilder()
                .setFirstAvailableTermIndex(TermIndexProto.newBuilder().setIndex(firstInLog)));
  }

  /// Sends an entry that makes a range of the nodes the voters.
  private AppendEntriesReplyProto append(long term, LogPosition previous, int from, int to)
      throws IOException {
    return called
        .appendEntriesAsync(
            AppendEntriesRequestProto.newBuilder()
                .setServerRequest(fromNodeZero())
                .setLeaderTerm(term)
                .setPreviousLog(
                    TermIndexProto.newBuilder().setTerm(previous.term()).setIndex(previous.index()))
                .addEntries(configuration(from, to).setTerm(term).setIndex(previous.index() + 1))
                .build())
        .join();
  }

  private LogEntryProto.Builder configuration(int from, int to) {
    var peers = RaftPeers.of(voters.members.subList(from, to));
    return LogEntryProto.newBuilder()
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder().addAllPeers(ProtoUtils.toRaftPeerProtos(peers)));
  }

  private RaftRpcRequestProto.Builder fromNodeZero() {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(voters.members.getFirst().name()))
        .setReplyId(division.getId().toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(division.getGroup().getGroupId()));
  }

  private Set<String> names(int from, int to) {
    return RaftPeers.names(RaftPeers.of(voters.members.subList(from, to)));
  }

  private Set<String> inForce() {
    return RaftPeers.names(division.getRaftConf().getCurrentPeers());
  }
}
