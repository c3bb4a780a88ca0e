package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.ReachAnswer;
import reach.api.ReachRequest;
import reach.api.Target;
import reach.api.When;
import reach.archive.Archive;
import reach.archive.Location;
import reach.client.ReachClient;

/// A catalog that goes on without some commits ends every pin and ID that relied on them.
class LostCommitsIT extends WithRollback {
  /// Nothing that runs knows of the batch, and the voters' disks look like their own, so the
  /// catalog goes on until n3 returns on its latest disk.
  @Test
  void aNodeThatReturnsWithLostCommitsHaltsTheCatalogAndKeepsItsFiles() throws Exception {
    foundAndStop(4);
    backUp("old", 0, 1, 2, 3);
    up().succeeded();
    ingest("late");
    Promised lost = promised();
    awaitStored();
    down();
    restoreImages("old", 0, 1, 2);
    var replicas = replicas(3);
    Files.move(data(3), temp.resolve("latest3"));
    restore("old", 3);
    start(0, 1, 2, 3);
    awaitCount(2, "early");
    kill(3);
    restore("latest", 3);
    ingest("other");

    start(3);
    awaitRefusal(3, LOST + " that n3 has seen");
    awaitRefusal(0, LOST + " that n3 has seen");
    assertThat(replicas(3)).containsAll(replicas);

    kill(3);
    Files.move(data(3), temp.resolve("ahead"));
    start(3);
    awaitCount(4, "early", "other");
    assertThatThrownBy(() -> count("late")).hasMessageContaining("no pair");
    assertRefused(lost);
  }

  @Test
  void emptyingTheNodeThatHaltsTheVotersEndsThePinsAndIdsOfWhatWasLost() throws Exception {
    foundAndStop(4);
    backUp("old", 0, 1, 2);
    up().succeeded();
    ingest("late");
    Promised lost = promised();
    Path place = temp.resolve("place");
    launch("backup", "--to", place).succeeded();
    down();
    restore("old", 0, 1, 2);
    start(3, 0, 1, 2);
    awaitRefusal(0, LOST);

    down();
    Files.move(data(3), temp.resolve("ahead"));
    up().succeeded();
    ingest("other");
    launch("backup", "--to", place, "--take-over").succeeded();

    assertRefused(lost);
    Promised kept = promised();
    try (Archive archive = new Location(place.toString(), null).open()) {
      // The backup from before the loss has the higher snapshot, and must not count as newer.
      assertThat(archive.find(null).cluster()).isEqualTo(kept.pin().cluster());
    }
    down();
    up().succeeded();
    assertThat(promised().pin().cluster()).isEqualTo(kept.pin().cluster());
  }

  /// What clients hold that means something only beside the commits of one moment.
  private record Promised(When pin, String load, String erasure) {}

  private Promised promised() throws IOException {
    try (ReachClient client = client()) {
      ReachAnswer answer = client.reach(early(When.NOW));
      return new Promised(
          new When(answer.snapshot(), null, 30_000, answer.cluster()),
          client.openLoad().load(),
          client.erase(List.of("nobody")).erasure());
    }
  }

  /// First it uses the lost snapshots' numbers again, for the same kinds of change.
  private void assertRefused(Promised lost) throws Exception {
    assertThat(promised().pin().cluster()).isNotEqualTo(lost.pin().cluster());
    try (ReachClient client = client()) {
      assertThatThrownBy(() -> client.reach(early(lost.pin())))
          .hasMessageContaining("accepted a loss");
    }
    assertThat(get(0, "/v1/loads/" + lost.load()).statusCode()).isEqualTo(410);
    assertThat(get(0, "/v1/erasures/" + lost.erasure()).statusCode()).isEqualTo(410);
  }

  private static ReachRequest early(When when) {
    return new ReachRequest(List.of("early"), Target.EVERYONE, true, when);
  }
}
