package reach.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.api.Fence;
import reach.api.Headers;
import reach.change.Change;
import reach.change.Detail;
import reach.change.DetailColumn;
import tools.jackson.databind.JsonNode;

class DetailRouteTest extends WithGateway {
  @BeforeEach
  void addSegments() {
    json(server.upload("segment,household\na,h\nb,h\n\"c,é\",h\n"), 200);
    server.blocks.clear();
  }

  private HttpResponse<String> describe(byte[] csv, String... headers) {
    var request = server.request("/v1/details").POST(BodyPublishers.ofByteArray(csv));
    return server.send(headers.length == 0 ? request : request.headers(headers));
  }

  private HttpResponse<String> describe(String csv, String... headers) {
    return describe(csv.getBytes(UTF_8), headers);
  }

  private List<String> saved() {
    List<String> values = new ArrayList<>();
    for (Change change : server.changes()) {
      if (change instanceof Change.Describe(DetailColumn column)) {
        for (int i = 0; i < column.size(); i++) {
          byte[] value = column.value(i);
          boolean isPrice = column.detail() == Detail.CPM && value.length > 0;
          values.add(
              "%s %s=%s"
                  .formatted(
                      server.dictionary.names().name(column.segments()[i]),
                      column.detail(),
                      isPrice ? Detail.thousandthsIn(value) : new String(value, UTF_8)));
        }
      }
    }
    return values;
  }

  @Test
  void theLastRowOfEachKnownSegmentIsSavedInOneBlock() {
    String csv =
        "\uFEFFcpm,segment,name\r\n9,a,old\r\n0,b,\n1,x,\n1000.000,\"c,é\",\" \"\"É\"\",\n\"\n2,x,\n0.125,a,new\n\n";
    assertThat(json(describe(csv), 200))
        .hasToString("{\"snapshot\":2,\"rows\":6,\"unknown_segments\":[\"x\"]}");
    assertThat(server.blocks).hasSize(1);
    assertThat(saved())
        .containsExactlyInAnyOrder(
            "a NAME=new",
            "a CPM=125",
            "b NAME=",
            "b CPM=0",
            "c,é NAME= \"É\",\n",
            "c,é CPM=1000000");
    assertThat(server.dictionary.names().size()).isEqualTo(3);
  }

  @Test
  void anAbsentColumnChangesNothing() {
    json(describe("segment,cpm\na,\n"), 200);
    json(describe("segment,name\nb," + "é".repeat(64)), 200);
    assertThat(saved()).containsExactly("a CPM=", "b NAME=" + "é".repeat(64));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "segment",
        "name,cpm",
        "segment,price",
        "segment,name,name",
        "segment,name,cpm,size",
        "Segment,Name"
      })
  void anyOtherHeaderIsRefused(String header) {
    assertThat(problem(describe(header), 400)).startsWith("line 1: the header must");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-1",
        "1000.001",
        "0.0001",
        "1e2",
        "$1",
        " 1",
        "NaN",
        "\"1,5\"",
        "٣",
        "99999999999"
      })
  void aPriceIsAPlainDecimalInRange(String cpm) {
    assertThat(problem(describe("segment,cpm\na," + cpm), 400)).startsWith("line 2: the cpm must");
  }

  @Test
  void everyBadRowIsListedByItsLineAndNoRowIsSaved() {
    String csv =
        "segment,name\na,fine\n,x\nb\nb,\u00ff\nunknown,"
            + "x".repeat(129)
            + "\nb,x,y\nb,\"two\nlines\"\nb,\"open\nb,x\n";
    JsonNode rows = json(describe(csv.getBytes(ISO_8859_1)), 400).get("bad_rows");
    assertThat(rows.valueStream().map(row -> row.get("line") + ": " + row.get("detail").asString()))
        .containsExactly(
            "3: the segment is empty",
            "4: the row must have 2 fields, got 1",
            "5: the name is not valid UTF-8",
            "6: the name is longer than 128 bytes",
            "7: the row must have 2 fields, got 3",
            "10: the row is far too long, or a quoted cell does not end at its closing quote");
    assertThat(problem(describe("segment,name\na," + "x".repeat(1 << 20)), 400))
        .startsWith("line 2: the row is far too long");
    assertThat(problem(describe("segment,name\na,\"b\"c\n"), 400)).startsWith("line 2: ");
    assertThat(server.blocks).isEmpty();
  }

  @Test
  void aRequestHoldsUpToAHundredThousandRows() {
    String full = "segment,cpm\n" + "a,1\n".repeat(100_000);
    assertThat(problem(describe(full + "b,1\n"), 413)).contains("100,000");
    assertThat(server.blocks).isEmpty();
    json(describe(full), 200);
  }

  @Test
  void aRetryListsWhatWasUnknownWhenTheChangeTookEffect() {
    String csv = "segment,name\na,A\nlater,L\n";
    HttpResponse<String> first = describe(csv, Headers.IDEMPOTENCY_KEY, "k");
    json(server.upload("segment,household\nlater,h\n"), 200);
    HttpResponse<String> retry = describe(csv, Headers.IDEMPOTENCY_KEY, "k");
    assertThat(retry.body()).isEqualTo(first.body()).contains("later");
    assertThat(retry.headers().firstValue(Headers.REPLAYED)).hasValue("true");
    assertThat(saved()).containsExactly("a NAME=A");
    problem(describe(csv + "b,B\n", Headers.IDEMPOTENCY_KEY, "k"), 422);
  }

  @Test
  void aFenceYieldsToLaterDetailsButNotToPairs() {
    long mark = json(server.get("/v1/fence"), 200).get("mark").asLong();
    String fence = new Fence(mark, mark, 0).header();
    json(server.upload("segment,household\na,other\n"), 200);
    json(describe("segment,cpm\na,2\n", Headers.IDEMPOTENCY_KEY, "new", Headers.FENCE, fence), 200);
    problem(
        describe("segment,cpm\na,1\n", Headers.IDEMPOTENCY_KEY, "held", Headers.FENCE, fence), 412);
    assertThat(saved()).containsExactly("a CPM=2000");
  }
}
