package reach.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import reach.gateway.TestGateway.Pair;
import reach.gateway.http.Limits;

class RemovalsTest extends WithGateway {
  private static final String HEADER = "segment,household,op\n";

  private HttpResponse<String> upload(String csv) {
    return server.send(server.batch(BodyPublishers.ofString(csv)).header("Idempotency-Key", "k"));
  }

  @Test
  void rowsKeepTheirOrderWhetherOrNotTheirNamesAreKnown() {
    server.upload("segment,household\ns0,h\ns7,h\n");
    server.blocks.clear();
    var random = new Random(1);
    var csv = new StringBuilder(HEADER);
    List<Pair> sent = new ArrayList<>();
    for (int row = 0; row < 200_000; row++) {
      String segment = "s" + random.nextInt(10);
      boolean removes = random.nextBoolean();
      csv.append(segment).append(removes ? ",h,remove\r\n" : ",h,\"add\"\n");
      sent.add(Pair.of((removes ? "-" : "") + segment, "h"));
    }

    assertThat(json(upload(csv.toString()), 200).get("pairs").asInt()).isEqualTo(sent.size());
    assertThat(server.saved()).isEqualTo(sent);
  }

  @Test
  void anOpColumnNeedsAKey() {
    assertThat(problem(server.upload(HEADER + "a,1,add\n"), 400)).contains("Idempotency-Key");
    problem(server.upload(HEADER), 400);
    server.assertNothingSaved();
  }

  @Test
  void eachBadOpIsListed() {
    var refusal = json(upload(HEADER + "a,1,REMOVE\na,1\na,1,\na,1,add\na,1,add,x\n"), 400);

    assertThat(refusal.get("bad_rows").findValuesAsString("detail"))
        .containsExactly(
            "the op must be add or remove, got " + Limits.quoted("REMOVE"),
            "the row has two fields, and must have three",
            "the op must be add or remove, got " + Limits.quoted(""),
            "the row has more than three fields");
    assertThat(problem(upload("segment,household,add\na,1,add\n"), 400)).contains("third column");
    assertThat(problem(upload("segment,household\na,1,remove\n"), 400)).contains("two fields");
    server.assertNothingSaved();
  }
}
