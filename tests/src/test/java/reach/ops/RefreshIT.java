package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import reach.base.Words;
import reach.client.ReachClient;
import reach.faults.TestPorts;

/// Refreshing a prefix and undoing changes on a real cluster, through the commands and the clients.
class RefreshIT extends WithModel {
  private static final String PYTHON =
      """
      import sys
      sys.path.insert(0, sys.argv[1])
      from reach_client import Reach
      reach = Reach.in_folder(sys.argv[2])
      reach.set_pin_seconds(7200)
      before = reach.snapshot()
      print(reach.replace([("zenith/new", "h1")], prefix="zenith/")["segments_emptied"])
      print(reach.revert(before, prefixes=["zenith/"])["removed"])
      """;

  @Test
  void aRefreshAndAWrongLoadAreUndoneAlsoOnAReplicaThatWasAway() throws Exception {
    up("--nodes", 4, "--port", TestPorts.reserve()).succeeded();
    List<Pair> first = new ArrayList<>(pairs("acme/", 6, 9_000));
    first.addAll(pairs("zenith/", 2, 1_000));
    first.forEach(this::add);
    assertThat(before(launch("load", file(first)).succeeded())).isZero();

    Outcome outside = launch("load", "--replace-prefix", "acme/", file(first));
    assertThat(outside.err())
        .contains("line 9002", "outside --replace-prefix", "Nothing was saved");
    long acmePairs =
        model.entrySet().stream()
            .filter(each -> each.getKey().startsWith("acme/"))
            .mapToLong(each -> each.getValue().size())
            .sum();
    String refreshed =
        launch("load", "--replace-prefix", "acme/", file(pairs("acme/", 4, 500))).succeeded();
    assertThat(refreshed)
        .contains("emptied 2 segments", Words.grouped(acmePairs) + " pairs before");

    kill(2);
    String leaver = first.getFirst().household();
    try (ReachClient client = client()) {
      assertThat(client.segments("acme/", 10).matches()).isEqualTo(4);
      client.ingest(Files.readAllBytes(file(pairs("acme/wrong", 3, 100))));
      client.erase(List.of(leaver));
    }
    model.values().forEach(households -> households.remove(leaver));
    assertThat(launch("revert", "--to", before(refreshed), "--prefix", "acme/").succeeded())
        .contains("which added");
    assertMatchesModel();

    up().succeeded();
    kill(0);
    Path examples = Path.of("docs/examples").toAbsolutePath();
    assertThat(Outcome.ofProcess(temp, "python3", "-B", "-c", PYTHON, examples, dir()).succeeded())
        .isEqualTo("2\n1\n");
    assertMatchesModel();
    assertThat(run("rollout").succeeded()).containsPattern("pin_seconds +7200");
    assertThat(launch("revert", "--to", 5, "acme/1").err()).contains("never had snapshot 5");
    assertThat(run("rollout", "--pin-seconds", 60).succeeded()).containsPattern("pin_seconds +60");
  }

  private static long before(String summary) {
    return Long.parseLong(summary.replaceFirst("(?s).*The snapshot before was (\\d+).*", "$1"));
  }
}
