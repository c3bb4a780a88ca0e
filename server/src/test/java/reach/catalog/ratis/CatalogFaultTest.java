package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.base.Deadline;
import reach.base.Refusal;
import reach.catalog.Catalog;
import reach.catalog.CatalogClient;
import reach.catalog.LogPosition;
import reach.catalog.voter.VoterSettings;
import reach.cluster.Address;
import reach.runtime.Hedgers;

final class CatalogFaultTest {
  @TempDir Path root;

  enum Loss {
    EMPTY_DISK,
    OLD_DISK,
    SHORTENED_LOG,
    FLIPPED_LOG
  }

  /// A and B commit. B loses the write, A is cut off, and B and C could elect each other.
  @ParameterizedTest
  @EnumSource
  void aVoterThatLostItsPromisesCannotHelpEraseThem(Loss loss) throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.write(5);
      voters.assertRepaired(voters.all());
      int a = voters.leader();
      int b = voters.allBut(a)[0];
      Path backup = voters.backUp(b);
      voters.isolate(voters.allBut(a)[1]);
      voters.write(20);
      voters.stop(b);
      switch (loss) {
        case EMPTY_DISK -> voters.wipe(b);
        case OLD_DISK -> voters.restore(b, backup);
        case SHORTENED_LOG -> shorten(voters.file(b, "log_inprogress"), "w4");
        case FLIPPED_LOG -> flip(voters.file(b, "log_inprogress"), "w3");
      }
      voters.isolate(a);
      voters.reconnect(voters.allBut(a));
      voters.start(b);
      assertThatThrownBy(() -> readFrom(voters, Duration.ofSeconds(12), voters.allBut(a)))
          .isInstanceOf(Refusal.class);
      voters.heal();
      voters.assertRepaired(voters.all());
      voters.assertNothingLost();
    }
  }

  @Test
  void aSittingLeaderRepairsEachKindOfDamage() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.writeNames(20, 1_000_000);
      voters.write(450);
      voters.assertRepaired(voters.all());
      int victim = voters.allBut(voters.leader())[0];
      List<Damage> damages =
          List.of(
              () -> flip(voters.file(victim, "checkpoint"), "w1"),
              () -> flip(voters.file(victim, "names"), "RNAM"),
              () -> flip(voters.files(victim, "raft-meta").getFirst(), "term="),
              () -> Files.delete(voters.file(victim, "checkpoint")),
              () -> voters.wipe(victim));
      for (Damage damage : damages) {
        voters.stop(victim);
        damage.apply();
        voters.start(victim);
        voters.write(1);
        voters.assertRepaired(victim);
      }
      voters.assertNothingLost();
    }
  }

  @Test
  void aRunningVoterRecoversFromAClosedServerABadReadAndAFailedWrite() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.writeNames(3, 1000);
      voters.write(250);
      voters.assertRepaired(voters.all());
      int victim = voters.leader();
      voters.server(victim).ratis().orElseThrow().division().close();
      voters.write(1);
      voters.assertRepaired(voters.all());

      flip(voters.file(victim, "names"), 20);
      Catalog only = clientOf(voters, victim);
      assertThat(only.readNames(0, soon())).isNotEmpty();
      voters.assertRepaired(voters.all());

      // A folder that is not empty fails every write of a checkpoint, as a full disk would.
      RatisInstance before = voters.server(victim).ratis().orElseThrow();
      Path obstacle = Files.createDirectories(voters.dir(victim).resolve("checkpoint.tmp/full"));
      voters.write(250);
      Voters.until(() -> voters.server(victim).ratis().filter(before::equals).isEmpty());
      Files.delete(obstacle);
      voters.assertRepaired(voters.all());
      voters.assertNothingLost();
    }
  }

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

  /// The survivor's name log is whole, but its Raft log has lost the entry that added the last
  /// name.
  @Test
  void votersAgreeOnEveryNameAfterAnAcceptedLoss() throws IOException {
    try (Voters voters = new Voters(root, 3)) {
      voters.client.appendNames("kept".getBytes(ISO_8859_1), soon());
      voters.write(1);
      voters.client.appendNames("LOST".getBytes(ISO_8859_1), soon());
      voters.write(1);
      voters.assertRepaired(voters.all());
      voters.stop(voters.all());
      flip(voters.file(2, "log_inprogress"), "LOST");
      voters.wipe(0);
      voters.wipe(1);
      for (int i : voters.all()) {
        Files.createFile(Files.createDirectories(voters.dir(i)).resolve("accept-loss"));
      }
      voters.start(voters.all());

      long length = voters.client.appendNames("NEW".getBytes(ISO_8859_1), soon());

      voters.awaitReady(voters.all());
      for (int i : voters.all()) {
        Catalog only = clientOf(voters, i);
        Voters.until(() -> only.readNames(0, soon()).size() >= length);
        assertThat(only.readNames(0, soon()))
            .map(entry -> new String(entry, ISO_8859_1))
            .containsOnly("kept", "NEW");
      }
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

  /// The oldest segment has left Ratis's cache, and no checkpoint covers it yet.
  @Test
  void aLeaderThatCannotReadItsOwnLogStillRepairsAnEmptyVoter() throws IOException {
    try (Voters voters = new Voters(root, 3, VoterSettings.DEFAULT)) {
      voters.write(5);
      voters.writeNames(50, 1_000_000);
      voters.assertRepaired(voters.all());
      int leader = voters.leader();
      int emptied = voters.allBut(leader)[0];
      Path segment = voters.file(leader, "log_0-");
      flip(segment, "w3");
      voters.stop(emptied);
      voters.wipe(emptied);
      voters.start(emptied);

      voters.assertRepaired(voters.all());
      voters.assertNothingLost();
      Voters.until(() -> !Files.exists(segment));
    }
  }

  @Test
  void aDamagedSegmentThatNobodyReadsIsFoundAndDropped() throws IOException {
    try (Voters voters = new Voters(root, 1, VoterSettings.DEFAULT)) {
      voters.write(5);
      voters.writeNames(10, 1_000_000);
      Path segment = voters.file(0, "log_0-");
      flip(segment, "w3");

      Voters.until(() -> !Files.exists(segment));

      voters.stop(0);
      voters.start(0);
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

  private interface Damage {
    void apply() throws IOException;
  }

  private static Catalog clientOf(Voters voters, int... asked) {
    return new CatalogClient(
        Arrays.stream(asked).mapToObj(voters.members::get).toList(),
        Hedgers.over(voters.network.join(new Address("reader", voters.nextReader()))));
  }

  private static List<String> readFrom(Voters voters, Duration timeout, int... asked) {
    return ListMachine.parse(clientOf(voters, asked).submit(new byte[0], Deadline.after(timeout)));
  }

  private static int find(Path file, String text) throws IOException {
    int at = Files.readString(file, ISO_8859_1).indexOf(text);
    assertThat(at).as("%s in %s", text, file).isNotNegative();
    return at;
  }

  private static void shorten(Path file, String inside) throws IOException {
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), find(file, inside) + 1));
  }

  private static void flip(Path file, String at) throws IOException {
    flip(file, find(file, at));
  }

  private static void flip(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }
}
