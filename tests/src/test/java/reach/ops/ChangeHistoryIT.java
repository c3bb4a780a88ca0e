package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.api.HistoryRequest;
import reach.client.ReachClient;
import reach.faults.TestPorts;

final class ChangeHistoryIT extends WithCluster {
  @Test
  void aDeletionIsFoundAfterAKillAndRevertedByItsTime() throws Exception {
    up("--nodes", 1, "--port", TestPorts.reserve()).succeeded();
    ingest("acme/a");
    ingest("zenith/b");
    run("delete", "--prefix", "acme/").succeeded();
    kill(0);
    up().succeeded();

    assertThat(launch("history", "--prefix", "acme/").succeeded())
        .containsPattern("\\(founding\\) +delete +1 segment, 2 pairs, under acme/\n.* batches ");
    Instant before;
    try (ReachClient client = client()) {
      before = client.history(HistoryRequest.NEWEST).entries().getFirst().time().minusMillis(1);
    }
    assertThat(launch("segments", "--snapshot", before).succeeded()).contains("acme/a");
    run("revert", "--to", before, "--prefix", "acme/").succeeded();
    assertThat(count("acme/a", "zenith/b")).isEqualTo(4);
    assertThat(launch("plan", "-k", 1, "--snapshot", "last night").err()).contains("takes a time");

    List<String[]> loads =
        launch("history")
            .succeeded()
            .lines()
            .filter(line -> line.contains(" zenith/b"))
            .map(line -> line.split(" +", -1))
            .toList();
    String[] last = loads.getFirst();
    run("delete", "zenith/b").succeeded();
    assertThat(launch("revert", "--to", last[0], "zenith/b").err())
        .contains("it keeps the batches by (founding) at " + last[0], "revert to " + last[1])
        .contains("the first change that it undoes is the delete");
    assertThat(count("zenith/b")).isEqualTo(2);
    run("revert", "--to", last[1], "--prefix", "zenith/", "--prefix", "acme/").succeeded();
    assertThat(launch("segments").succeeded()).contains("acme/a").doesNotContain("zenith/b");
  }
}
