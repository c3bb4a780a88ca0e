package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static reach.catalog.ratis.Voters.soon;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.catalog.Catalog;
import reach.catalog.CatalogClient;
import reach.catalog.LogPosition;
import reach.cluster.Address;
import reach.runtime.Hedgers;

final class CatalogFaultTest {
  @TempDir Path root;

  /// Every log ends in a torn write, and the stalest voters come back first.
  @Test
  void fourOfFiveRecoverFromPowerLossThoughTheLeaderNeverReturns() throws IOException {
    try (Voters voters = new Voters(root, 5)) {
      voters.writeNames(2, 1000);
      voters.assertRepaired(voters.all());
      int leader = voters.leader();
      int[] rest = voters.allBut(leader);
      voters.stop(rest[0], rest[1]);
      voters.write(20);
      voters.writeNames(2, 1000);
      voters.stop(voters.all());
      for (int i : rest) {
        Path log = voters.file(i, "log_inprogress");
        Files.write(log, new byte[] {100, 8, 1, 16}, APPEND);
        Files.write(voters.file(i, "names"), new byte[0]);
      }
      voters.start(rest[0], rest[1], rest[2]);
      voters.assertHalted();
      voters.start(rest[3]);
      voters.assertNothingLost();
      voters.assertRepaired(rest);
    }
  }

  /// The others' log then begins just after its own, so it needs entries and no checkpoint.
  @Test
  void aLeaderThatDiedJustAfterACheckpointRejoinsOnceTheOthersHavePurgedUpToIt()
      throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(5);
      voters.assertRepaired(voters.all());
      int dead = voters.leader();
      RatisInstance ratis = voters.server(dead).ratis().orElseThrow();
      long next = ratis.division().getRaftLog().getNextIndex();
      ratis.checkpointIfDue(1, 1);
      voters.stop(dead);

      for (int other : voters.allBut(dead)) {
        RatisInstance running = voters.server(other).ratis().orElseThrow();
        Voters.until(
            () -> {
              voters.write(1);
              running.checkpointIfDue(1, 1);
              return running.division().getRaftLog().getStartIndex() == next;
            });
      }
      voters.start(dead);

      voters.assertRepaired(dead);
      voters.assertNothingLost();
    }
  }

  @Test
  void aDeposedLeaderNeverAnswersFromItsOldState() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(1);
      voters.assertRepaired(voters.all());
      int old = voters.leader();
      CompletableFuture<List<String>> read;
      // Ratis needs this lock to change role or append, so holding it freezes the leader in office.
      synchronized (voters.server(old).ratis().orElseThrow().division()) {
        voters.isolate(old);
        voters.write(5);
        assertThat(voters.server(old).isLeader()).isTrue();
        read = CompletableFuture.supplyAsync(() -> readFrom(voters, Duration.ofSeconds(2), old));
      }
      assertThatThrownBy(read::join).hasCauseInstanceOf(Refusal.class);
      voters.heal();
      voters.assertNothingLost();
      voters.assertRepaired(old);
    }
  }

  /// The old disk is still in the deposed leader's term, so with it that leader seems to have a
  /// majority.
  @Test
  void aVoterOnAnOldDiskCannotVouchForADeposedLeader() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(1);
      voters.assertRepaired(voters.all());
      int old = voters.leader();
      int forgetful = voters.allBut(old)[0];
      Path backup = voters.backUp(forgetful);
      synchronized (voters.server(old).ratis().orElseThrow().division()) {
        voters.isolate(old);
        voters.write(5);
        voters.stop(voters.allBut(old));
        voters.restore(forgetful, backup);
        voters.start(forgetful);
        voters.network.heal();
        Voters.until(() -> voters.server(forgetful).ratis().isPresent());
        assertThat(voters.server(old).isLeader()).isTrue();
        assertThatThrownBy(() -> readFrom(voters, Duration.ofSeconds(2), old))
            .isInstanceOf(Refusal.class);
      }
      voters.heal();
      voters.start(voters.allBut(old)[1]);
      voters.assertNothingLost();
    }
  }

  @Test
  void aDeposedLeaderThatStillReachesTheVotersLearnsThatItsStateIsOld() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(1);
      voters.assertRepaired(voters.all());
      int old = voters.leader();
      assertThat(readFrom(voters, Voters.TIMEOUT, old)).hasSize(1);
      synchronized (voters.server(old).ratis().orElseThrow().division()) {
        voters.isolate(old);
        voters.write(5);
        // Only Raft's own messages stay cut.
        voters.network.heal();
        assertThat(voters.server(old).isLeader()).isTrue();
        assertThatThrownBy(() -> readFrom(voters, Duration.ofSeconds(2), old))
            .isInstanceOf(Refusal.class);
      }
      voters.heal();
      voters.assertNothingLost();
    }
  }

  @Test
  void aLostMajorityHaltsUntilTheOperatorAcceptsTheLoss() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(10);
      voters.assertRepaired(voters.all());
      voters.stop(voters.all());
      voters.wipe(0);
      voters.wipe(1);
      voters.start(voters.all());
      voters.assertHalted();
      for (int i : voters.all()) {
        Files.createFile(voters.dir(i).resolve("accept-loss"));
      }
      voters.assertRepaired(voters.all());
      voters.assertNothingLost();
      assertThat(voters.dir(0).resolve("accept-loss")).doesNotExist();
    }
  }

  @Test
  void anAcceptanceThatComesTooLateIsNotKeptForTheNextLoss() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(10);
      voters.assertRepaired(voters.all());
      Path late = Files.createFile(voters.dir(2).resolve("accept-loss"));
      await().atMost(Duration.ofSeconds(30)).until(() -> Files.notExists(late));
      voters.assertNothingLost();
    }
  }

  @Test
  void anAcceptanceThatAnOlderReleaseLeftAcceptsNothing() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(10);
      voters.assertRepaired(voters.all());
      voters.stop(voters.all());
      voters.wipe(0);
      voters.wipe(1);
      Files.write(voters.dir(2).resolve("joined"), new byte[0]);
      Path left = Files.createFile(voters.dir(2).resolve("accept-loss"));
      voters.start(voters.all());
      voters.assertHalted();
      assertThat(left).doesNotExist();

      for (int i : voters.all()) {
        Files.createFile(voters.dir(i).resolve("accept-loss"));
      }
      voters.assertRepaired(voters.all());
      voters.assertNothingLost();
    }
  }

  @Test
  void aCommandThatTheLeaderCannotReadIsRefusedAndNeverLogged() throws IOException {
    try (Voters voters = new Voters(root, 1)) {
      assertThatThrownBy(() -> voters.client.submit("a\nb".getBytes(ISO_8859_1), soon()))
          .hasMessageContaining("no line break");
      voters.write(1);
      voters.assertNothingLost();
    }
  }

  /// A deposed leader that can send but not receive asks for pre-votes for ever.
  @Test
  void endlessPreVotesDoNotPreventAnElection() throws Exception {
    try (Voters voters = new Voters(root, 3);
        var timer = Executors.newSingleThreadScheduledExecutor()) {
      voters.write(1);
      voters.assertRepaired(voters.all());
      int deaf = voters.leader();
      RaftServer sender = voters.server(deaf).ratis().orElseThrow().division().getRaftServer();
      RaftMessageFilter filter = new RaftMessageFilter(RatisSettings.groupId("test"));

      AtomicInteger asked = new AtomicInteger();
      for (int i : voters.allBut(deaf)) {
        var division = voters.server(i).ratis().orElseThrow().division();
        var request =
            filter
                .voteRequest(sender, division.getId(), 0, new LogPosition(99, 99))
                .setPreVote(true)
                .build();
        // Through another voter's connection, so that it arrives after the sender is stopped.
        int other = 3 - deaf - i;
        var rpc =
            voters.server(other).ratis().orElseThrow().division().getRaftServer().getServerRpc();
        var _ =
            timer.scheduleWithFixedDelay(
                () -> {
                  try {
                    rpc.requestVote(request);
                    asked.incrementAndGet();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                },
                0,
                50,
                TimeUnit.MILLISECONDS);
      }
      Voters.until(() -> asked.get() > 4);
      voters.stop(deaf);
      voters.write(1);
      voters.assertNothingLost();
    }
  }

  static Catalog clientOf(Voters voters, int... asked) {
    return new CatalogClient(
        () -> Arrays.stream(asked).mapToObj(voters.members::get).toList(),
        Hedgers.over(voters.network.join(new Address("reader", voters.nextReader()))));
  }

  static List<String> readFrom(Voters voters, Duration timeout, int... asked) {
    return ListMachine.parse(clientOf(voters, asked).submit(new byte[0], Deadline.after(timeout)));
  }
}
