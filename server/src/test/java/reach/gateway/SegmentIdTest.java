package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import org.junit.jupiter.api.Test;

class SegmentIdTest extends WithGateway {
  @Test
  void aSegmentsIdIsKnownButNotToAnotherTeam() {
    json(server.upload("segment,household\na|b,h\n"), 200);
    assertThat(server.get("/v1/segment-ids?id=a%7Cb").body()).contains("\"known\":true");
    assertThat(server.get("/v1/segment-ids?id=a").body()).contains("\"known\":false");
    problem(server.get("/v1/segment-ids"), 400);

    String team = "{\"name\": \"z\", \"role\": \"planner\", \"prefixes\": [\"z/\"]}";
    String token = json(server.post("/v1/tokens", team), 201).get("token").asString();
    var asTeam =
        server.anonymous("/v1/segment-ids?id=a%7Cb").header("Authorization", "Bearer " + token);
    assertThat(server.send(asTeam).body()).contains("\"known\":false");
  }
}
