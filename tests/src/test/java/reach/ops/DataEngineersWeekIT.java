package reach.ops;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reach.api.PlanAnswer;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.api.When;
import reach.base.Reason;
import reach.base.Refusal;
import reach.client.ReachClient;
import reach.faults.TestPorts;
import reach.io.SafeFiles;
import tools.jackson.databind.JsonNode;

/// A week of a data engineer's work through the commands, held to plain sets after every day.
class DataEngineersWeekIT extends WithModel {
  private final Set<String> optedOut = new HashSet<>();

  @Test
  void theDataIsRightEveryDayAndSurvivesTheLossOfTheCluster() throws Exception {
    Path place = temp.resolve("nightly backups");
    up("--port", TestPorts.reserve(), "--nodes", 3, "--groups", 2).succeeded();
    List<Pair> events = pairs("events/", 40, 60_000);
    launch("load", file(events)).succeeded();
    events.forEach(this::add);
    // Plans then sample, so that their picks depend on the spec and on every pair.
    run("rollout", "--seed", 7, "--covered-households", 500, "--sketch-pairs", 2_000).succeeded();

    for (int day = 1; day <= 5; day++) {
      refreshAndApplyDeltas(events);
      switch (day) {
        case 2 -> optOut();
        case 3 -> loadABadFileAndPutItRight();
        case 4 -> run("backup", "--to", place).succeeded();
        default -> {}
      }
      assertMatchesModel();
    }

    optOut();
    PlanAnswer plan;
    JsonNode spec;
    try (ReachClient client = client()) {
      String load = client.openLoad().load();
      byte[] unfinished = "segment,household\nvendor/0,staged\n".getBytes(UTF_8);
      client.stage(load, unfinished, Duration.ofMinutes(1), Set.of());
      plan = client.plan(plan(When.NOW));
      spec = client.get("/v1/sketch-specs/current", JsonNode.class);
    }
    assertThat(launch("backup", "--to", place.getFileName()).succeeded())
        .startsWith("Saved snapshot " + plan.snapshot() + ":");
    assertThat(run("backup", "--to", place).succeeded()).contains("of which 0 had to be sent");
    assertThat(run("restore", "--from", place).err()).contains("the cluster is not empty");
    ingest("after the backup");

    kill(0, 1, 2);
    SafeFiles.deleteTree(dir());
    up("--port", TestPorts.reserve(), "--nodes", 3, "--groups", 3, "--shards", 7).succeeded();
    assertThat(run("backup", "--to", place).err()).contains("belongs to cluster");
    run("restore", "--from", place).succeeded();
    assertMatchesModel();
    assertIsRestored(plan, spec);

    refreshAndApplyDeltas(events);
    assertMatchesModel();
    assertThat(run("restore", "--from", place).err()).contains("the cluster is not empty");
    try (ReachClient client = client()) {
      long newest = client.snapshot();
      assertThat(newest).isGreaterThan(1L << 40);
      assertThat(run("backup", "--to", place, "--take-over").succeeded())
          .startsWith("Saved snapshot " + newest);
    }
  }

  /// The files still name households that have opted out, as vendors' files do.
  private void refreshAndApplyDeltas(List<Pair> events) throws Exception {
    List<Pair> refresh = pairs("vendor/", 8, 20_000);
    launch("load", "--replace", file(refresh)).succeeded();
    refresh.forEach(pair -> model.remove(pair.segment()));
    refresh.forEach(this::add);
    launch("load", "--op-column", "action", deltas(events)).succeeded();
    model.values().forEach(households -> households.removeAll(optedOut));
  }

  private void optOut() throws Exception {
    Set<String> list =
        Stream.generate(() -> "h" + random.nextInt(HOUSEHOLDS))
            .limit(1_000)
            .collect(Collectors.toSet());
    launch("erase", write(String.join("\n", list) + "\n")).succeeded();
    optedOut.addAll(list);
    model.values().forEach(households -> households.removeAll(optedOut));
  }

  /// One file went in under the wrong prefix, and another had pairs that belong nowhere.
  private void loadABadFileAndPutItRight() throws Exception {
    Path stray = file(List.of(new Pair("events/1", "stray-1"), new Pair("events/2", "stray-2")));
    launch("load", file(pairs("vendr/", 8, 5_000)), stray).succeeded();
    launch("delete", "--prefix", "vendr/").succeeded();
    launch("load", "--remove", stray).succeeded();
  }

  private void assertIsRestored(PlanAnswer before, JsonNode spec) throws Exception {
    try (ReachClient client = client()) {
      PlanAnswer after = client.plan(plan(When.NOW));
      assertThat(after.segments()).isEqualTo(before.segments());
      assertThat(after.reach()).isEqualTo(before.reach());
      assertThat(after.sketch().spec()).isEqualTo(before.sketch().spec());
      JsonNode restored = client.get("/v1/sketch-specs/current", JsonNode.class);
      for (String setting : List.of("seed", "covered_households", "sketch_pairs")) {
        assertThat(restored.get(setting)).isEqualTo(spec.get(setting));
      }

      // Neither the old cluster's snapshots nor those of the half-filled one can be pinned.
      assertThat(after.snapshot()).isGreaterThan(before.snapshot());
      for (long pin : List.of(1L, before.snapshot(), after.snapshot() - 1)) {
        assertThatThrownBy(() -> client.plan(plan(new When(pin, null, When.NOW.timeoutMs()))))
            .isInstanceOfSatisfying(
                Refusal.class,
                gone -> assertThat(gone.reason()).isEqualTo(Reason.SNAPSHOT_EXPIRED));
      }
    }
    assertThat(get(0, "/metrics").body()).contains("reach_names " + model.size() + ".0");
  }

  private static PlanRequest plan(When when) {
    var none = new Selection(List.of(), List.of());
    return new PlanRequest(10, null, none, List.of(), Target.EVERYONE, false, false, when);
  }
}
