package reach.catalog.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reach.catalog.ratis.CatalogFaultTest.clientOf;
import static reach.catalog.ratis.CatalogFaultTest.readFrom;
import static reach.catalog.ratis.Voters.soon;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.base.Refusal;
import reach.catalog.Catalog;
import reach.catalog.voter.VoterSettings;

/// Voters whose files are damaged, emptied or old.
final class CatalogDamageTest {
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
              () -> {
                Path meta = voters.files(victim, "raft-meta").getFirst();
                Files.writeString(meta.resolveSibling("raft-meta.bootstrap"), "no list of voters");
              },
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

  private interface Damage {
    void apply() throws IOException;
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
