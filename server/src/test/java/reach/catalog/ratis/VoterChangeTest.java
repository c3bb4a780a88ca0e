package reach.catalog.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reach.catalog.voter.Voter;
import reach.cluster.VoterSet;

/// Changes of voters, on real Ratis servers.
class VoterChangeTest {
  @TempDir Path root;

  @Test
  void newVotersCopyAPurgedLogAndRestartWithoutAnyFounder() throws IOException {
    try (var voters = new Voters(root, 6, 3, Voters.BRISK, "127.0.0.1")) {
      voters.write(5);
      purge(voters);
      for (int old = 0; old < 3; old++) {
        voters.stop(old);
        voters.replace(old, old + 3);
        voters.write(5);
      }
      purge(voters);

      voters.stop(3, 4, 5);
      voters.wipe(5);
      voters.start(3, 4, 5);

      voters.assertNothingLost();
      voters.assertRepaired(3, 4, 5);
    }
  }

  @Test
  void aVoterThatMissedAChangeGoesByTheVotersOfTheCheckpointThatItFetches() throws IOException {
    try (var voters = new Voters(root, 6, 5, Voters.BRISK, "127.0.0.1")) {
      voters.write(5);
      voters.assertRepaired(0, 1, 2, 3, 4);
      voters.stop(1);
      voters.replace(0, 5);
      purge(voters);

      voters.start(1);
      voters.write(5);
      voters.assertRepaired(1);

      var inForce = voters.server(1).ratis().orElseThrow().division().getRaftConf();
      assertThat(inForce.getCurrentPeers())
          .containsExactlyInAnyOrderElementsOf(RaftPeers.of(voters.members.subList(1, 6)));
    }
  }

  /// Only the new voter has the last commits, and it needs votes from logs that do not name it.
  @Test
  void votersOnDisksFromBeforeAChangeElectTheVoterThatJoined() throws IOException {
    try (var voters = new Voters(root, 4, 3, Voters.BRISK, "127.0.0.1")) {
      voters.write(5);
      voters.assertRepaired(0, 1, 2);
      List<Path> before = List.of(voters.backUp(1), voters.backUp(2));
      voters.replace(0, 3);
      voters.write(5);
      voters.assertRepaired(1, 2, 3);

      voters.stop(voters.all());
      voters.restore(1, before.getFirst());
      voters.restore(2, before.getLast());
      voters.start(1, 2, 3);

      voters.assertNothingLost();
      voters.assertRepaired(1, 2, 3);
    }
  }

  @Test
  void aVoterThatLosesItsDiskRightAfterJoiningRejoinsThoughTheOldOneIsDead() throws IOException {
    try (var voters = new Voters(root, 4, 3, Voters.BRISK, "127.0.0.1")) {
      voters.write(5);
      voters.assertRepaired(0, 1, 2);
      voters.stop(0);
      voters.beginReplacing(0, 3);
      voters.takeStep();
      voters.write(5);

      voters.stop(3);
      voters.wipe(3);
      voters.start(3);

      voters.takeStep();
      voters.assertNothingLost();
      voters.assertRepaired(1, 2, 3);
    }
  }

  @Test
  void aStepThatWaitsForADeadNodeEndsOnceItIsTakenBack() throws IOException {
    try (var voters = new Voters(root, 4, 3, Voters.BRISK, "127.0.0.1")) {
      voters.write(5);
      voters.stop(3);
      VoterSet set = voters.beginReplacing(0, 3);
      Voter leader = voters.server(voters.leader());
      var wanted = new AtomicBoolean(true);

      var step =
          new FutureTask<>(
              () -> leader.takeStep(set, () -> wanted.getAndSet(false), /* stored= */ true));
      Thread.startVirtualThread(step);

      Voters.until(
          () -> {
            voters.write(1);
            return step.isDone();
          });
      assertThat(step.resultNow()).isFalse();
      voters.assertNothingLost();
    }
  }

  /// Fills several of the log's files, so that every entry that names voters is dropped.
  private static void purge(Voters voters) throws IOException {
    int leader = voters.leader();
    List<Path> earlier = voters.files(leader, "log_");
    long lastStart = earlier.stream().mapToLong(VoterChangeTest::startOf).max().orElseThrow();
    Voters.until(
        () -> {
          voters.writeNames(4, 1 << 20);
          return voters.files(leader, "log_").stream().allMatch(file -> startOf(file) > lastStart);
        });
  }

  private static long startOf(Path segment) {
    return RaftSegment.named(segment).orElseThrow().start();
  }
}
