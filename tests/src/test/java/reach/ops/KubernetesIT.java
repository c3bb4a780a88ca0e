package reach.ops;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import reach.base.Json;
import reach.cluster.Member;
import reach.faults.TestPorts;
import reach.ops.blueprint.HostList;

/// The steps of docs/kubernetes.md, on [Pods].
@Timeout(400)
class KubernetesIT {
  private static final Path ONE_ZONE = Path.of("deploy/kubernetes");
  private static final Path ZONES = ONE_ZONE.resolve("zones");

  @TempDir Path temp;

  @Test
  void podsAreFoundedFromOneSecretAndKeepTheirDataThroughARollWithNewAddresses() throws Exception {
    int port = TestPorts.reserve();
    Path secret = configure(ONE_ZONE, port);
    List<String> files = List.of(secret.toFile().list());
    assertThat(files).doesNotContain("ca.key");

    try (var pods = new Pods(ONE_ZONE, temp, secret, port)) {
      startAndAwait(pods, pods.all(), () -> reach(pods, "init"));
      assertThat(pods.log(pods.all().getFirst())).contains("MaxHeapSize=" + (1 << 30));
      load(pods, "before");

      // Each StatefulSet replaces one pod at a time, and all of them do so at once.
      for (int step = 1; step <= 5; step++) {
        int fromLast = step;
        List<Pods.Pod> next =
            pods.all().stream()
                .filter(pod -> pod.ordinal() == pod.set().at("/spec/replicas").asInt() - fromLast)
                .toList();
        for (Pods.Pod pod : next) {
          pods.stop(pod);
        }
        startAndAwait(pods, next, () -> load(pods, "step" + fromLast));
      }

      assertThat(reach(pods, "plan", "--exact", "--url", "https://api.reach.svc:" + port))
          .contains("Reach: 6 households");
      assertDashboardHasItsMetrics(pods, Files.readString(secret.resolve("token")).strip());
    }
    assertThat(secret.toFile().list()).hasSameElementsAs(files);
  }

  @Test
  void eachZoneIsAFailureDomainAndTheLossOfOneWithItsVolumesLosesNothing() throws Exception {
    int port = TestPorts.reserve();
    Path secret = configure(ZONES, port);
    try (var pods = new Pods(ZONES, temp, secret, port)) {
      assertThat(HostList.read(ZONES.resolve("hosts.txt"), port))
          .extracting(node -> node.host().replaceFirst("\\..*", ""), Member::domain)
          .containsExactlyInAnyOrderElementsOf(
              pods.all().stream().map(pod -> tuple(pod.name(), pod.zone())).toList());
      startAndAwait(pods, pods.all(), () -> reach(pods, "init"));
      load(pods, "before");

      List<Pods.Pod> zone = pods.all().stream().filter(pod -> pod.zone().equals("zone-a")).toList();
      assertThat(zone).hasSize(5);
      for (Pods.Pod pod : zone) {
        pods.lose(pod);
      }
      load(pods, "without");
      assertThat(reach(pods, "plan", "--exact")).contains("Reach: 2 households");

      startAndAwait(pods, zone, () -> load(pods, "after"));
      assertThat(reach(pods, "plan", "--exact")).contains("Reach: 3 households");
    }
  }

  /// Returns the folder of the Secret.
  private Path configure(Path manifests, int port) {
    Path dir = temp.resolve("prod");
    Path hosts = manifests.resolve("hosts.txt");
    Outcome outcome =
        Outcome.of("configure", "--kubernetes", "--hosts", hosts, "--dir", dir, "--port", port);
    outcome.succeeded();
    assertThat(outcome.err()).doesNotContain("warning");
    return dir.resolve("pods");
  }

  private static void startAndAwait(Pods pods, List<Pods.Pod> some, Callable<?> meanwhile)
      throws Exception {
    for (Pods.Pod pod : some) {
      pods.start(pod);
    }
    meanwhile.call();
    for (Pods.Pod pod : some) {
      for (String probe : List.of("startupProbe", "livenessProbe", "readinessProbe")) {
        await(pod.name() + " " + probe)
            .atMost(WithCluster.WAIT)
            .pollDelay(Duration.ZERO)
            .ignoreExceptionsInstanceOf(IOException.class)
            .untilAsserted(() -> pods.probe(pod, probe));
      }
    }
  }

  private String load(Pods pods, String household) throws Exception {
    return reach(
        pods,
        "load",
        Files.writeString(
            temp.resolve("pairs.csv"), "segment,household\ncars," + household + "\n"));
  }

  private String reach(Pods pods, String command, Object... options) throws Exception {
    Stream<Object> start = Stream.of(Outcome.LAUNCHER, command, "--dir", "prod/pods");
    return Outcome.ofProcess(
            pods.environment(), temp, Stream.concat(start, Stream.of(options)).toArray())
        .succeeded();
  }

  private void assertDashboardHasItsMetrics(Pods pods, String token) throws Exception {
    // Refusals have no metric before the first.
    Pods.Pod gateway =
        pods.all().stream().filter(pod -> pod.name().equals("gateway-0")).findAny().orElseThrow();
    assertThatThrownBy(() -> pods.get(gateway, "/metrics", "wrong")).hasMessageContaining("401");
    var metrics = new StringBuilder();
    for (Pods.Pod pod : pods.all()) {
      metrics.append(pods.get(pod, "/metrics", token));
    }
    List<String> queries =
        Json.MAPPER.readTree(Path.of("deploy/dashboard.json")).findValuesAsString("expr");
    assertThat(
            Pattern.compile("(\\w+)\\{")
                .matcher(String.join(" ", queries))
                .results()
                .map(name -> name.group(1)))
        .isNotEmpty()
        .allMatch(name -> metrics.indexOf("\n" + name) >= 0);

    var rules =
        queries.stream()
            .map(query -> Map.of("alert", "Panel", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    Path file =
        Files.write(
            temp.resolve("rules.json"),
            Json.write(Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules)))));
    Outcome.ofProcess(temp, "promtool", "check", "rules", "--lint=none", file).succeeded();
  }
}
