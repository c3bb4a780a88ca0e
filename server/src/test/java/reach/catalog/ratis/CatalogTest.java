package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.catalog.ratis.Voters.soon;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Refusal;
import reach.catalog.Catalog;
import reach.catalog.CatalogClient;
import reach.catalog.CatalogProtocol;
import reach.catalog.LogPosition;
import reach.catalog.recovery.RecoveryBounds;
import reach.catalog.voter.Voter;
import reach.catalog.voter.VoterSettings;
import reach.cluster.Address;
import reach.rpc.Refusals;
import reach.rpc.Transport;
import reach.runtime.Hedgers;

final class CatalogTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void everythingSurvivesARestartOfAllVoters(int count) throws IOException {
    try (Voters voters = new Voters(root, count)) {
      voters.writeNames(40, 1000);
      voters.write(250);
      voters.writeNames(2, Catalog.MAX_NAME_ENTRY_BYTES);
      voters.awaitReady(voters.all());
      voters.stop(voters.all());
      voters.start(voters.all());
      voters.write(1);
      voters.assertNothingLost();
      voters.assertRepaired(voters.all());
    }
  }

  @Test
  void theLeadersPrefaceComesBeforeACommandAndLeavesItItsOwnResult() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      for (String word : List.of("ping", "late")) {
        byte[] command = word.getBytes(UTF_8);
        assertThat(voters.client.submit(command, soon())).isEqualTo(command);
      }

      assertThat(ListMachine.parse(voters.client.submit(new byte[0], soon())))
          .containsExactly("ping", "pong", "late");
    }
  }

  @Test
  void aVoterSavesItsStateLongBeforeItPurgesItsLogAndStartsFromThat() throws IOException {
    try (Voters voters = new Voters(root, 3, VoterSettings.DEFAULT)) {
      voters.write(1);
      voters.awaitReady(voters.all());
      voters.stop(2);
      voters.write(1_050);
      Voters.until(() -> !voters.files(0, "checkpoint").isEmpty());

      voters.stop(0, 1);
      voters.start(voters.all());
      voters.write(1);
      voters.assertNothingLost();
      voters.assertRepaired(voters.all());
      assertThat(voters.files(0, "log_0-")).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aReadAddsNothingToTheLog(int count) throws IOException {
    try (Voters voters = new Voters(root, count)) {
      voters.write(3);
      voters.assertRepaired(voters.all());
      Voter leader = voters.server(voters.leader());
      long before = leader.lineage().head().index();
      for (int i = 0; i < 20; i++) {
        voters.assertNothingLost();
      }
      // An election on a busy machine would add an entry or two.
      assertThat(leader.lineage().head().index()).isLessThan(before + 10);
    }
  }

  @Test
  void theNameOfEverySegmentIsSyncedBeforeItsEntriesAreAcknowledged() throws IOException {
    try (Voters voters = new Voters(root, 1, VoterSettings.DEFAULT)) {
      voters.writeNames(10, 1 << 20);
      voters.write(1);

      RaftLogCheck log = voters.server(0).ratis().orElseThrow().disk().log();
      assertThat(log.listSegments()).hasSizeGreaterThan(1).isEqualTo(log.synced());
    }
  }

  @Test
  void aVoterTakesNoEntriesThatWereMeantForAnother() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.write(1);
      RaftServer server = voters.server(0).ratis().orElseThrow().division().getRaftServer();
      var filter = new RaftMessageFilter(RatisSettings.groupId("test"));
      filter.join(server, new RecoveryBounds(0, 0, LogPosition.NONE));
      var vote =
          filter.voteRequest(server, RaftPeerId.valueOf("other"), 1, LogPosition.NONE).build();
      var append =
          AppendEntriesRequestProto.newBuilder().setServerRequest(vote.getServerRequest()).build();

      assertThatThrownBy(() -> filter.requestVote(server, vote)).hasMessageEndingWith("not other");
      assertThatThrownBy(() -> filter.appendEntries(server, append).join())
          .hasMessageEndingWith("not other");
    }
  }

  @Test
  void theLeaderHoldsAPollForNamesUntilItHasSome() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.write(1);
      var poll =
          CompletableFuture.supplyAsync(() -> voters.client.readNames(0, Voters.TIMEOUT, soon()));
      voters.write(5);
      voters.writeNames(1, 10);
      assertThat(poll.join()).isNotEmpty();
    }
  }

  @Test
  void aReaderSeesItsOwnAppendWhicheverVoterItAsksFirst() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.awaitReady(voters.all());
      for (int i = 0; i < 20; i++) {
        Catalog catalog =
            new CatalogClient(
                () -> voters.members, Hedgers.over(voters.network.join(new Address("reader", i))));
        byte[] entry = {(byte) i};
        long length = catalog.appendNames(entry, soon());
        assertThat(catalog.readNames(length - 1, soon())).first().isEqualTo(entry);
      }
    }
  }

  @Test
  void theLogIsPurgedPastADeadVoterWhichThenFetchesWhatItLacks() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.writeNames(3, 100);
      voters.awaitReady(voters.all());
      int leader = voters.leader();
      int laggard = voters.allBut(leader)[0];
      voters.stop(laggard);
      voters.writeNames(32, Catalog.MAX_NAME_ENTRY_BYTES);
      voters.write(450);
      Voters.until(() -> voters.files(leader, "log_0-").isEmpty());
      long logBytes = 0;
      for (Path segment : voters.files(leader, "log_")) {
        logBytes += segment.toFile().length();
      }
      assertThat(logBytes).isLessThan(20 << 20);
      assertThat(Files.size(voters.file(leader, "checkpoint"))).isLessThan(10_000);
      voters.start(laggard);
      voters.write(20);
      voters.assertRepaired(laggard);
      voters.stop(leader);
      voters.write(1);
      voters.assertNothingLost();
    }
  }

  @Test
  void aClientCutOffFromTheLeaderCommitsThroughAFollower() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(1);
      voters.network.cut(Voters.CLIENT, voters.members.get(voters.leader()).rpc());
      voters.write(1);
      voters.assertRepaired(voters.all());
    }
  }

  @Test
  void badRequestsAreRefusedAndNeverLogged() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      voters.write(1);
      assertThatThrownBy(
              () -> voters.client.appendNames(new byte[Catalog.MAX_NAME_ENTRY_BYTES + 1], soon()))
          .hasMessageContaining("may have 1048576 bytes");
      assertThatThrownBy(
              () -> voters.client.submit(new byte[CatalogProtocol.MAX_COMMAND_BYTES + 1], soon()))
          .hasMessageContaining("may have 3145728 bytes");
      Transport transport = voters.network.join(new Address("other", 1));
      Address voter = voters.members.getFirst().rpc();
      for (byte[] bad : List.of(new byte[0], new byte[] {2, 0, 0}, new byte[] {1, 9, 0})) {
        assertThatThrownBy(
                () -> Refusals.await(transport.call(voter, CatalogProtocol.COMMIT, bad, soon())))
            .isInstanceOf(Refusal.class);
      }
      voters.assertNothingLost();
    }
  }
}
