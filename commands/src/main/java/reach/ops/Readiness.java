package reach.ops;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import reach.base.Deadline;
import reach.base.Json;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.recovery.history.IncarnationTracker;
import reach.client.ReachClient;
import reach.cluster.Member;
import reach.manifest.ClusterStatus;
import reach.node.Node;
import reach.ops.blueprint.Blueprint;
import reach.ops.deploy.ClusterFolder;
import reach.ops.deploy.NodeProcesses;

/// Waits until every node of a local cluster has caught up and all data has its full copies.
final class Readiness {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(15);

  /// A running node takes a moment to notice that what it was stuck on has been repaired.
  private static final Duration STUCK_FOR = Duration.ofSeconds(8);

  private static final int LOG_LINES = 12;

  private final ClusterFolder folder;
  private final Blueprint blueprint;
  private final Map<Member, Long> pids;
  private final Map<Member, Deadline> stuck = new HashMap<>();
  private final Set<Member> missedOnce = new HashSet<>();
  private int groups;

  Readiness(ClusterFolder folder, Blueprint blueprint, Map<Member, Long> pids) {
    this.folder = folder;
    this.blueprint = blueprint;
    this.pids = pids;
    groups = blueprint.sharding().groups();
  }

  /// @param found whether to send `init` first. Only a folder that was just made is surely new.
  void await(boolean found, Duration timeout, PrintWriter progress)
      throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(timeout);
    Deadline report = Deadline.after(REPORT_EVERY);
    boolean blank = found;
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        ReachClient client = new ReachClient(blueprint.urls(), folder.token())) {
      while (true) {
        requireAllRunning();
        Optional<String> obstacle = blank ? init(client, deadline) : Optional.empty();
        blank = obstacle.isPresent();
        SequencedMap<Member, String> unready = blank ? new LinkedHashMap<>() : unreadyNodes(http);
        if (!blank) {
          obstacle =
              unready.isEmpty() ? missingCopies(client) : Optional.of(describe(unready, found));
        }
        if (obstacle.isEmpty()) {
          return;
        }
        if (deadline.passed()) {
          throw new Refusal(
              Reason.UNAVAILABLE,
              "after %d s, %s. The nodes are still running; their logs are in %s%s"
                  .formatted(
                      timeout.toSeconds(),
                      obstacle.get(),
                      folder.dir().resolve("nodes"),
                      blank
                          ? ". To go on, run `reach init --dir %s`".formatted(folder.dir())
                          : hint(unready)));
        }
        if (report.passed()) {
          progress.println("Waiting: " + obstacle.get());
          report = Deadline.after(REPORT_EVERY);
        }
        Thread.sleep(POLL);
      }
    }
  }

  /// Waits only until the cluster can say how it is, healthy or not.
  ClusterStatus awaitStatus(Duration timeout) throws IOException, InterruptedException {
    Deadline deadline = Deadline.after(timeout);
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        ReachClient client = new ReachClient(blueprint.urls(), folder.token())) {
      while (true) {
        requireAllRunning();
        // This refuses if a node is stuck.
        unreadyNodes(http);
        try {
          return StatusCommand.fetch(client);
        } catch (Refusal refusal) {
          if (!refusal.reason().retryable() || deadline.passed()) {
            throw refusal;
          }
        }
        Thread.sleep(POLL);
      }
    }
  }

  /// Says why the cluster could not be founded yet, if it could not.
  private static Optional<String> init(ReachClient client, Deadline deadline) {
    try {
      client.init(deadline.atMost(InitCommand.ATTEMPT).remaining(), UUID.randomUUID().toString());
      return Optional.empty();
    } catch (Refusal refusal) {
      if (refusal.reason().retryable()) {
        return Optional.of("the cluster is not founded yet (%s)".formatted(refusal.detail()));
      }
      // An earlier attempt got through. If a node has an obstacle instead, its probe gives that.
      if (refusal.reason() == Reason.CONFLICT) {
        return Optional.empty();
      }
      throw refusal;
    }
  }

  /// The nodes that are not ready, each with the cause that it gives.
  private SequencedMap<Member, String> unreadyNodes(HttpClient http) {
    List<Member> members = folder.members(blueprint);
    var probes = members.stream().map(member -> probe(http, member)).toList();
    var unready = new LinkedHashMap<Member, String>();
    for (int i = 0; i < members.size(); i++) {
      Optional<HttpResponse<String>> answer = probes.get(i).join();
      Member member = members.get(i);
      answer.ifPresent(response -> refuseIfStuck(member, response));
      if (answer
          .filter(ready -> ready.statusCode() == 200 || cause(ready).equals(Node.FORGOTTEN))
          .isEmpty()) {
        unready.put(member, answer.map(Readiness::cause).orElse("this node does not answer yet"));
      }
    }
    return unready;
  }

  /// @param founded whether `init` was just sent. A node asks for it until the news arrives.
  static String describe(SequencedMap<Member, String> unready, boolean founded) {
    Map.Entry<Member, String> first = unready.firstEntry();
    boolean isLate = founded && first.getValue().contains(IncarnationTracker.BLANK);
    return "these nodes are not ready: %s (%s: %s)"
        .formatted(
            unready.keySet().stream().map(Member::name).collect(joining(" ")),
            first.getKey().name(),
            isLate ? "it has not yet heard that the cluster is founded" : first.getValue());
  }

  /// A node logs what it waits for, such as peers that run another build.
  private String hint(SequencedMap<Member, String> unready) throws IOException {
    if (unready.isEmpty()) {
      return "";
    }
    Member first = unready.firstEntry().getKey();
    return "%n  %s last logged: %s".formatted(first.name(), tail(logOf(first), 1));
  }

  private CompletableFuture<Optional<HttpResponse<String>>> probe(HttpClient http, Member member) {
    HttpRequest probe =
        HttpRequest.newBuilder(blueprint.url(member).resolve("/readyz"))
            .timeout(PROBE_TIMEOUT)
            .build();
    return http.sendAsync(probe, HttpResponse.BodyHandlers.ofString())
        .handle((response, _) -> Optional.ofNullable(response));
  }

  /// A gateway gives the cause in a problem document, and any other node as text.
  private static String cause(HttpResponse<String> answer) {
    String text = answer.body().strip();
    return text.startsWith("{") ? Json.MAPPER.readTree(text).path("detail").asString() : text;
  }

  private void refuseIfStuck(Member member, HttpResponse<String> answer) {
    if (answer.statusCode() != Reason.CONFLICT.status()) {
      stuck.remove(member);
    } else if (stuck.computeIfAbsent(member, _ -> Deadline.after(STUCK_FOR)).passed()) {

      throw new Refusal(Reason.CONFLICT, cause(answer));
    }
  }

  /// As of the last status, since the cluster may have been regrouped.
  int groups() {
    return groups;
  }

  private Optional<String> missingCopies(ReachClient client) {
    try {
      ClusterStatus status = StatusCommand.fetch(client);
      groups = requireNonNullElse(status.groups(), groups);
      return status.healthy() ? Optional.empty() : Optional.of(StatusText.troubles(status));
    } catch (Refusal refusal) {
      if (!refusal.reason().retryable()) {
        throw refusal;
      }
      return Optional.of(refusal.detail());
    }
  }

  /// A process that is just starting hides its command line for an instant, so one miss is allowed.
  private void requireAllRunning() throws IOException {
    for (Map.Entry<Member, Long> node : pids.entrySet()) {
      Member member = node.getKey();
      if (NodeProcesses.isRunning(node.getValue(), folder.node(member))) {
        missedOnce.remove(member);
      } else if (!missedOnce.add(member)) {
        Path log = logOf(member);
        throw new Refusal(
            Reason.UNAVAILABLE,
            "%s has stopped. The end of %s:%n%s"
                .formatted(member.name(), log, tail(log, LOG_LINES)));
      }
    }
  }

  private Path logOf(Member member) {
    return folder.node(member).resolve(NodeProcesses.LOG_NAME);
  }

  private static String tail(Path log, int count) throws IOException {
    if (!Files.exists(log)) {
      return "";
    }
    List<String> lines =
        new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
            .lines()
            .filter(line -> !line.startsWith("\t"))
            .toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - count), lines.size()));
  }
}
