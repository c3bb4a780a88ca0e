package reach.gateway.http;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static reach.gateway.TestGateway.json;

import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reach.api.Headers;
import reach.base.Json;
import reach.gateway.WithGateway;
import tools.jackson.databind.JsonNode;

class AccessLogTest extends WithGateway {
  @Test
  void eachLineNamesTheTokenAndHoldsNoSecretOrId() throws IOException {
    String secret =
        json(server.post("/v1/tokens", "{\"name\": \"ana\", \"role\": \"planner\"}"), 201)
            .path("token")
            .asString();
    get("/healthz", secret);
    get("/v1/segments?prefix=private", secret);
    get("/v1/tokens", secret);
    get("/v1/snapshot", "wrong");
    server.send(server.request("/v1/tokens/" + secret).DELETE());
    server.send(server.request("/v1/token/" + secret).DELETE());
    server.send(server.request("/v1/tokens/ana").DELETE());

    await()
        .untilAsserted(
            () ->
                assertThat(Files.readString(dir.resolve("access/0.log")))
                    .hasLineCount(7)
                    .contains(
                        "127.0.0.1 (founding) \"POST /v1/tokens\" 201 ",
                        " ana \"GET /v1/segments\" 200 ",
                        " ana \"GET /v1/tokens\" 403 ",
                        "\"DELETE /v1/tokens/-\" 404 ",
                        "\"DELETE /v1/tokens/ana\" 200 ",
                        " - \"GET /v1/snapshot\" 401 ")
                    .doesNotContain(secret, "private"));
  }

  @Test
  void theJsonLinesHaveEachQuestionAndTheIdThatItsAnswerCarried() {
    String answered = idOf(server.post("/v1/plans", "{\"k\": 7}"));
    String refused = idOf(server.send(server.request("/v1/tokens/a-secret").DELETE()));
    String many = IntStream.range(0, 9_000).mapToObj("\"s%d\""::formatted).toList().toString();
    String large = idOf(server.post("/v1/reach", "{\"segments\": " + many + "}"));

    await()
        .untilAsserted(
            () -> {
              Map<String, JsonNode> lines =
                  Files.readAllLines(dir.resolve("access/0.jsonl")).stream()
                      .map(Json.MAPPER::readTree)
                      .collect(toMap(line -> line.get("request_id").asString(), line -> line));
              assertThat(lines).containsOnlyKeys(answered, refused, large);
              assertThat(lines.get(answered).at("/question/k").asInt()).isEqualTo(7);
              assertThat(lines.get(refused).get("path").asString()).isEqualTo("/v1/tokens/-");
              assertThat(lines.get(large).get("question").asString()).isEqualTo("too long");
            });
  }

  private static String idOf(HttpResponse<String> answer) {
    return answer.headers().firstValue(Headers.REQUEST_ID).orElseThrow();
  }

  private void get(String path, String token) throws IOException {
    String request =
        "GET %s HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(path, token);
    try (Socket socket = server.raw(request)) {
      assertThat(socket.getInputStream().readAllBytes()).isNotEmpty();
    }
  }
}
