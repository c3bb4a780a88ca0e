package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.gateway.TestGateway.json;
import static reach.gateway.TestGateway.problem;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.TestGateway.Pair;

class BatchesTest extends WithGateway {
  private static final String HEADER = "segment,household\n";

  @Test
  void savesEveryRowAndCountsRepeats() {
    HttpResponse<String> answer = server.upload(HEADER + "a,1\na,1\n\"b,\"\"\",1 1\r\né,007");

    assertThat(answer.body()).isEqualTo("{\"snapshot\":1,\"pairs\":4,\"expired\":0}");
    assertThat(server.saved())
        .containsOnly(Pair.of("a", "1"), Pair.of("b,\"", "1 1"), Pair.of("é", "007"));
  }

  @Test
  void knownAndNewNamesMixWithinABatch() {
    server.upload(
        HEADER
            + IntStream.range(0, 900).mapToObj(n -> 3 * n + ",x\n").collect(Collectors.joining()));
    server.blocks.clear();
    var csv = new StringBuilder(HEADER);
    IntStream.range(0, 9000).forEach(row -> csv.append(row / 3 + "," + row + "\n"));
    json(server.upload(csv.toString()), 200);

    assertThat(Set.copyOf(server.saved()))
        .isEqualTo(
            IntStream.range(0, 9000)
                .mapToObj(row -> Pair.of("" + row / 3, "" + row))
                .collect(Collectors.toSet()));
    assertThat(server.catalog.namesLogged()).isEqualTo(3000);
  }

  @Test
  void householdsThatLookLikeNumbersStayDistinct() {
    List<String> ids =
        List.of("1", "4294967297", "9007199254740992", "9007199254740993", "9".repeat(38));
    server.upload(HEADER + "a," + String.join("\na,", ids));

    assertThat(Set.copyOf(server.saved())).hasSize(5);
  }

  @Test
  void anEmptyHouseholdNamesItsLineAndSavesNothingNotEvenNames() {
    String good =
        IntStream.range(0, 200_000).mapToObj(n -> "s" + n + ",h\n").collect(Collectors.joining());

    assertThat(problem(server.upload(HEADER + good + "a,\nb,2\n"), 400))
        .isEqualTo("line 200002: the household is empty");
    server.assertNothingSaved();
  }

  @Test
  void aClientThatIsStillSendingGetsItsRefusal() {
    String large = HEADER + ",1\n" + ("a," + "h".repeat(61) + "\n").repeat(500_000);

    assertThat(problem(server.upload(large), 400)).startsWith("line 2:");
    problem(server.send(server.anonymous("/v1/batches").POST(BodyPublishers.ofString(large))), 401);
  }

  @Test
  void aMillionRowsIsTheLimit() {
    String full = HEADER + "a,1\n".repeat(1_000_000);

    assertThat(problem(server.upload(full + "a,1"), 413)).contains("1,000,000 rows");
    server.assertNothingSaved();
    assertThat(json(server.upload(full), 200).get("pairs").asInt()).isEqualTo(1_000_000);
  }

  @Test
  void newNamesThatOverflowToDiskKeepTheirHouseholds() {
    int rows = 100_000;
    var csv = new StringBuilder(HEADER);
    IntStream.range(0, rows).forEach(row -> csv.append(longId(row) + "," + longId(row) + "\n"));
    json(server.upload(csv.toString()), 200);

    assertThat(server.saved())
        .hasSize(rows)
        .allMatch(pair -> pair.equals(Pair.of(pair.segment(), pair.segment())));
    assertThat(server.dictionary.names().size()).isEqualTo(rows);
    assertThat(dir.resolve("names")).isDirectoryNotContaining(file -> !file.endsWith("orders"));
  }

  @Test
  void aHeaderAloneMakesNoSnapshot() {
    assertThat(server.upload(HEADER).body())
        .isEqualTo("{\"snapshot\":0,\"pairs\":0,\"expired\":0}");
    server.assertNothingSaved();
  }

  @Test
  void anUploadCutOffBetweenRowsSavesNothing() throws IOException {
    String chunked =
        "POST /v1/batches HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n"
                .formatted(TestGateway.TOKEN)
            + "Transfer-Encoding: chunked\r\n\r\n16\r\n"
            + HEADER
            + "a,1\n\r\n";
    for (Socket socket :
        List.of(server.unfinished("/v1/batches", 1000, HEADER + "a,1\n"), server.raw(chunked))) {
      try (socket) {
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 503")
            .contains("cut off");
      }
    }
    server.assertNothingSaved();
  }

  /// Jetty mostly closes such a connection before it can answer, so one attempt shows little.
  @Test
  void aRequestCutOffInItsHeadersGetsNoFinalRefusal() throws IOException {
    for (int attempt = 0; attempt < 1_000; attempt++) {
      try (Socket socket = server.raw("POST /v1/batches HTTP/1.1\r\nHost: x\r\nAuthoriz")) {
        socket.shutdownOutput();
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .doesNotStartWith("HTTP/1.1 4");
      }
    }
  }

  @Test
  void gzipIsReadOnlyIfItIsWhole() throws IOException {
    byte[] whole = gzip(HEADER + "a,1\n");
    for (int length = 0; length < whole.length; length++) {
      assertThat(problem(encoded("gzip", Arrays.copyOf(whole, length)), 400)).contains("gzip");
    }
    server.assertNothingSaved();

    json(encoded("gzip", whole), 200);
    assertThat(server.saved()).containsExactly(Pair.of("a", "1"));
  }

  @Test
  void everyGzipMemberMustBeWhole() throws IOException {
    byte[] first = gzip(HEADER + "a,1\na,2");
    byte[] second = gzip("2\n");
    for (int length = 1; length < second.length; length++) {
      byte[] cut = joined(List.of(first, Arrays.copyOf(second, length)));
      assertThat(problem(encoded("gzip", cut), 400)).contains("gzip");
    }
    problem(encoded("gzip", joined(List.of(first, "not gzip".getBytes(UTF_8)))), 400);
    byte[] nothing = joined(Collections.nCopies(20_000, gzip("")));
    assertThat(problem(encoded("gzip", nothing), 400)).contains("empty");
    byte[] namedHeader = {0x1f, (byte) 0x8b, 8, 8, 0, 0, 0, 0, 0, 0};
    byte[] endlessName = joined(List.of(first, namedHeader, "n".repeat(3 << 20).getBytes(UTF_8)));
    assertThat(problem(encoded("gzip", endlessName), 400)).contains("unpacks to nothing");
    server.assertNothingSaved();

    json(encoded("gzip", joined(List.of(first, nothing, second))), 200);
    assertThat(server.saved()).containsOnly(Pair.of("a", "1"), Pair.of("a", "22"));
  }

  @Test
  void changedIdsAreListedAndSavedOnlyIfMeant() {
    String csv = HEADER + "a,1000000000.0\na,7\nNULL,8\na, 9\n";

    assertThat(json(server.upload(csv), 400).get("bad_rows"))
        .extracting(row -> row.get("line").asInt())
        .containsExactly(2, 4, 5);
    assertThat(problem(withQuery("verbatim_ids=1", csv), 400)).contains("true or false");
    server.assertNothingSaved();

    json(withQuery("verbatim_ids=true", csv), 200);
    assertThat(server.saved()).hasSize(4).contains(Pair.of("a", " 9"));
  }

  @Test
  void anAllowedSegmentLetsNoOtherMarkerIn() {
    String csv = HEADER + "NA,h1\nN/A,h2\n";
    String allowed = "allow_segment=NA&allow_segment=N%2FA";
    assertThat(problem(server.upload(csv), 400)).contains("allow_segment=NA");
    for (String row : List.of("NA,\\N\n", "NA,NA\n", "NULL,h3\n")) {
      assertThat(problem(withQuery(allowed, csv + row), 400)).contains("line 4", "missing value");
    }
    server.assertNothingSaved();

    json(withQuery(allowed, csv), 200);
    assertThat(server.saved()).containsExactlyInAnyOrder(Pair.of("NA", "h1"), Pair.of("N/A", "h2"));
  }

  @Test
  void swappedColumnsAddNoNameUnlessMeant() {
    server.upload(HEADER + "cars,h1\nboats,h2\n");
    String swapped =
        IntStream.range(0, 2000)
            .mapToObj(n -> "h" + n + (n % 2 == 0 ? ",cars\n" : ",boats\n"))
            .collect(Collectors.joining("", HEADER, ""));

    assertThat(problem(server.upload(swapped), 400)).contains("swapped", "many_segments=true");
    assertThat(server.dictionary.names().size()).isEqualTo(2);
    json(withQuery("many_segments=true", swapped), 200);
  }

  @Test
  void otherTypesAndEncodingsAreRefused() {
    assertThat(problem(encoded("br", new byte[1]), 415)).contains("Content-Encoding");
    assertThat(problem(typed("application/json"), 415)).contains("text/csv");
    problem(typed("text/csv; charset=iso-8859-1"), 415);
    server.assertNothingSaved();
    json(typed("application/x-www-form-urlencoded"), 200);
    json(typed("Text/CSV;charset=UTF-8; header=present"), 200);
  }

  @Test
  void aLogThatRefusesIsNeverAcknowledged() {
    server.beforeAppend =
        () -> {
          throw new Refusal(Reason.UNAVAILABLE, "no log node has room");
        };
    assertThat(problem(server.upload(HEADER + "a,1"), 503)).isEqualTo("no log node has room");
  }

  private HttpResponse<String> withQuery(String query, String csv) {
    return server.send(
        server
            .anonymous("/v1/batches?" + query)
            .header("Authorization", "Bearer " + TestGateway.TOKEN)
            .POST(BodyPublishers.ofString(csv)));
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static byte[] joined(List<byte[]> parts) {
    var bytes = new ByteArrayOutputStream();
    parts.forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }

  private static String longId(int number) {
    return "x".repeat(249) + (1_000_000 + number);
  }

  private HttpResponse<String> encoded(String encoding, byte[] body) {
    return server.send(
        server.batch(BodyPublishers.ofByteArray(body)).header("Content-Encoding", encoding));
  }

  private HttpResponse<String> typed(String type) {
    return server.send(
        server.batch(BodyPublishers.ofString(HEADER + "a,1")).setHeader("Content-Type", type));
  }
}
