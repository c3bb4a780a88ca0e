package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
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
  }
}
