package reach.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reach.api.PlanAnswer;
import reach.api.PlanAnswer.Pick;
import reach.api.PlanRequest;
import reach.base.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// A one-thread server over a [PlainModel], into which a bug can be planted.
final class FakeGateway implements AutoCloseable {
  enum Bug {
    NONE,
    /// Not a bug: every third batch is saved, and its reply lost.
    LOSES_REPLIES,
    DROPS_LIVE_BATCHES,
    IGNORES_REMOVALS,
    STALE_SNAPSHOT,
    INFLATES_REACH,
    STOPS_SHORT,
    REORDERS_A_REPEAT,
    /// Reorders only the repeats that come to [#secondUrl].
    SECOND_GATEWAY_DIFFERS
  }

  private final HttpServer server;
  private final Bug bug;
  private final PlainModel model = new PlainModel();
  private final Map<JsonNode, PlanAnswer> answered = new HashMap<>();
  private long snapshot;

  FakeGateway(Bug bug) throws IOException {
    this.bug = bug;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/snapshot", http -> reply(http, 200, Map.of("snapshot", snapshot)));
    server.createContext("/v1/fence", http -> reply(http, 200, Map.of("mark", snapshot)));
    server.createContext("/v1/batches", this::ingest);
    server.createContext("/v1/plans", this::plan);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /// The same server under another name.
  String secondUrl() {
    return "http://localhost:" + server.getAddress().getPort();
  }

  private void ingest(HttpExchange http) throws IOException {
    List<String> rows =
        new String(http.getRequestBody().readAllBytes(), UTF_8).lines().skip(1).toList();
    if (bug != Bug.DROPS_LIVE_BATCHES || snapshot == 0) {
      for (String row : rows) {
        String[] cells = row.split(",", -1);
        if (!row.endsWith(",remove")) {
          model.add(cells[0], cells[1]);
        } else if (bug != Bug.IGNORES_REMOVALS) {
          model.remove(cells[0], cells[1]);
        }
      }
    }
    snapshot++;
    int status = bug == Bug.LOSES_REPLIES && snapshot % 3 == 0 ? 503 : 200;
    reply(http, status, Map.of("snapshot", snapshot, "pairs", rows.size()));
  }

  private void plan(HttpExchange http) throws IOException {
    ObjectNode json = (ObjectNode) Json.MAPPER.readTree(http.getRequestBody());
    json.putObject("when").set("timeout_ms", json.remove("timeout_ms"));
    PlanAnswer first = json.remove("snapshot") == null ? null : answered.get(json);
    if (first != null) {
      List<Pick> picks = first.segments();
      boolean second = secondUrl().endsWith(http.getRequestHeaders().getFirst("Host"));
      boolean differs =
          bug == Bug.REORDERS_A_REPEAT || (bug == Bug.SECOND_GATEWAY_DIFFERS && second);
      reply(http, 200, answer(first.snapshot(), differs ? picks.reversed() : picks));
      return;
    }
    List<Pick> picks = model.plan(Json.MAPPER.treeToValue(json, PlanRequest.class));
    if (bug == Bug.STOPS_SHORT) {
      picks = picks.subList(0, picks.size() / 2);
    } else if (bug == Bug.INFLATES_REACH) {
      picks = picks.stream().map(p -> new Pick(p.id(), 2 * p.gain(), p.size())).toList();
    }
    answered.put(json, answer(bug == Bug.STALE_SNAPSHOT ? 0 : snapshot, picks));
    reply(http, 200, answered.get(json));
  }

  private static PlanAnswer answer(long snapshot, List<Pick> picks) {
    long reach = picks.stream().mapToLong(Pick::gain).sum();
    var effort = new PlanAnswer.Effort(1, 2, 3, 4, 5, 6);
    return new PlanAnswer(snapshot, reach, reach, reach, true, picks, effort, null);
  }

  private static void reply(HttpExchange http, int status, Object body) throws IOException {
    try (http) {
      byte[] bytes = Json.write(body);
      http.sendResponseHeaders(status, bytes.length);
      http.getResponseBody().write(bytes);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
