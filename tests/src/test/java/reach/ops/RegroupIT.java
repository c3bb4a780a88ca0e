package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.api.OpenLoad;
import reach.base.Json;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.io.SafeFiles;

/// Pins, names, reverts, open loads, erasures and backups from before a regrouping, after it.
class RegroupIT extends WithModel {
  @Test
  void nothingButTheStatusShowsThatTheGroupsHaveChanged() throws Exception {
    up("--port", TestPorts.reserve(), "--nodes", 3, "--shards", 90, "--groups", 2).succeeded();
    List<Pair> first = pairs("a/", 20, 30_000);
    run("load", file(first)).succeeded();
    first.forEach(this::add);
    run("describe", write("segment,name\na/1,Red cars\na/2,Blue cars\na/3,Boats\n")).succeeded();
    Path place = temp.resolve("backups");
    run("backup", "--to", place).succeeded();
    erase("h1");
    long pin = snapshot();
    String pinned = launch("plan", "--k", 5, "--snapshot", pin).succeeded();
    assertThat(pinned).contains("a/");
    run("delete", "a/2").succeeded();

    try (ReachClient client = client()) {
      String forgotten = client.openLoad().load();
      client.stage(forgotten, "segment,household\nc,h2\n".getBytes(UTF_8), WAIT, Set.of());
      awaitStored();
      client.regroup(7);
      client.cancelRegrouping();
      // Enough groups for hubs and relays.
      client.regroup(66);
      OpenLoad opened = openUnderOneKey();
      String load = opened.load();
      client.stage(load, "segment,household\nb,h2\nb,h3\nb,h4\n".getBytes(UTF_8), WAIT, Set.of());
      assertThat(run("status").out()).contains("DELETE /v1/loads/" + forgotten.split("\\.", 2)[0]);
      client.abandon(forgotten);

      assertThat(run("regroup", "--groups", 66).succeeded()).contains("has 66 groups");
      assertThat(openUnderOneKey()).isEqualTo(opened);
      client.commit(load);
    }
    Stream.of("h2", "h3", "h4").forEach(household -> add(new Pair("b", household)));
    assertThat(run("status", "--json").out()).contains("\"groups\":66");
    assertThat(run("regroup", "--cancel").err()).contains("has ended");
    run("revert", "--to", pin, "a/2").succeeded();
    run("load", write("segment,household\na/1,h1\n")).succeeded();
    erase("h2");
    assertMatchesModel();
    assertThat(launch("segments", "cars").succeeded()).contains("Red cars", "Blue cars");
    assertThat(launch("plan", "--k", 5, "--snapshot", pin).succeeded()).isEqualTo(pinned);

    run("regroup", "--groups", 3).succeeded();
    kill(0, 1, 2);
    assertThat(up().succeeded()).contains("in 3 groups");
    assertMatchesModel();
    assertThat(launch("plan", "--k", 5, "--snapshot", pin).succeeded()).isEqualTo(pinned);
    run("backup", "--to", place).succeeded();
    erase("h3");

    down();
    SafeFiles.deleteTree(dir());
    up("--port", TestPorts.reserve(), "--nodes", 1, "--groups", 1).succeeded();
    run("regroup", "--groups", 2).succeeded();
    run("restore", "--from", place).succeeded();
    assertMatchesModel();
    assertThat(launch("segments", "boats").succeeded()).contains("a/3");
  }

  private OpenLoad openUnderOneKey() throws Exception {
    var request =
        HttpRequest.newBuilder(folder().blueprint().urls().getFirst().resolve("/v1/loads"))
            .header("Authorization", "Bearer " + folder().token())
            .header("Idempotency-Key", "opening")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(Map.of("mode", "replace"))));
    try (HttpClient http = HttpClient.newHttpClient()) {
      var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      assertThat(answer.statusCode()).isEqualTo(200);
      return Json.read(answer.body(), OpenLoad.class);
    }
  }

  private void erase(String household) throws IOException {
    try (ReachClient client = client()) {
      client.erase(List.of(household));
    }
    List.copyOf(model.keySet()).forEach(segment -> remove(new Pair(segment, household)));
  }
}
