package reach.gateway.batch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import reach.base.Refusal;
import reach.base.Scope;

class BatchCsvTest {
  private static final String HEADER = "segment,household\n";
  private static final String FIELD = "(\"(?:[^\"]|\"\"){1,256}+\"|[^\",\r\n]{1,256}+)";
  private static final Pattern ROW = Pattern.compile(FIELD + "," + FIELD + "(?:\r?\n|\\z)");

  @Test
  void keepsEveryByteOfAnId() throws IOException {
    assertThat(read("\uFEFF\"segment\",household\r\n a , 007\r\n\"x\r\ny\",\"\"\"\"\n#é,\0"))
        .containsExactly(" a ", " 007", "x\r\ny", "\"", "#é", "\0");
  }

  static Stream<Arguments> badBodies() {
    return Stream.of(
        arguments(
            "",
            "line 1: the header must be segment,household or segment,household,op (the body is empty)"),
        arguments("household,segment\n", "line 1: the header must be"),
        arguments("Segment,Household\n", "line 1: the header must be"),
        arguments("segment,household,x\n", "line 1: the header must be"),
        arguments(HEADER + ",1", "line 2: the segment is empty"),
        arguments(HEADER + "a,\"\"", "line 2: the household is empty"),
        arguments(HEADER + "\"a\nb\",1\nc,", "line 4: the household is empty"),
        arguments(HEADER + "a,1\n\nb,2", "line 3: the line is empty"),
        arguments(HEADER + "a,1" + "\r\n".repeat(50_000) + "b,2", "line 3: the line is empty"),
        arguments(HEADER + "a\n", "line 2: the row has one field"),
        arguments(HEADER + "a,1,\n", "line 2: the row has more than two fields"),
        arguments(HEADER + "a,1\rb,2", "line 2: a carriage return"),
        arguments(HEADER + "a,1\r", "line 2: a carriage return"),
        arguments(HEADER + "a\"b,1", "line 2: the segment has a quote"),
        arguments(HEADER + "\"a\"b,1", "line 2: the segment goes on after"),
        arguments(HEADER + "a,\"1\n", "line 2: the household has no closing quote"),
        arguments(HEADER + "é".repeat(128) + "x,1", "line 2: the segment is longer than 256"),
        arguments(HEADER + "a," + "x".repeat(200_000), "line 2: the household is longer"),
        arguments(HEADER + "a,\"" + "x".repeat(200_000), "line 2: the household is longer"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("badBodies")
  void refusalsNameTheLineAndTheCause(String body, String detail) {
    assertThatThrownBy(() -> read(body)).isInstanceOf(Refusal.class).hasMessageStartingWith(detail);
  }

  @Test
  void refusalListsEveryBadRowUpToAnOpenQuote() {
    String rows = "a\na,1\n,2\n\n\"x\ny\",1,2\nb," + "x".repeat(200_000) + "\nc,3\nd,\"4\ne\n";
    assertThatThrownBy(() -> read(HEADER + rows))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal ->
                assertThat(refusal.badRows())
                    .extracting(Refusal.BadRow::line)
                    .containsExactly(2, 4, 5, 6, 8, 10));
    assertThatThrownBy(() -> read(HEADER + "a\n".repeat(5000)))
        .hasMessageEndingWith("bad_rows lists the first 1,000 rows");
  }

  @Test
  void emptyLinesAfterTheLastRowAreNotRows() throws IOException {
    assertThat(read(HEADER + "a,1\n" + "\n\r\n".repeat(50_000))).containsExactly("a", "1");
  }

  @Test
  void refusesBrokenOverlongAndSurrogateEncodings() {
    for (String id : List.of("\351", "\303", "\300\200", "\355\240\200", "\"\364\220\200\200\"")) {
      assertThatThrownBy(() -> read((HEADER + "a," + id).getBytes(ISO_8859_1)))
          .hasMessage("line 2: the household is not valid UTF-8");
    }
  }

  @Test
  void rowsOfEveryLengthSurviveRefills() throws IOException {
    var random = new Random(4);
    List<String> letters = List.of("\"", "\"", "x", ",", "\n", "\r", " ");
    List<String> ids = new ArrayList<>();
    var csv = new StringBuilder(HEADER);
    for (int field = 0; field < 40_000; field++) {
      int length = random.nextBoolean() ? 256 : 1 + random.nextInt(256);
      String id = letters.get(random.nextInt(letters.size())).repeat(length);
      ids.add(id);
      csv.append(id.matches("[x ]+") ? id : '"' + id.replace("\"", "\"\"") + '"');
      csv.append(field % 2 == 0 ? "," : random.nextBoolean() ? "\r\n" : "\n");
    }
    assertThat(read(csv.toString())).isEqualTo(ids);
  }

  @Test
  void agreesWithTheGrammarOnEveryShortBody() throws IOException {
    byte[] letters = {'a', ',', '"', '\r', '\n'};
    for (int code = 0; code < 20_000; code++) {
      var rows = new StringBuilder();
      for (int rest = code; rest > 0; rest = (rest - 1) / letters.length) {
        rows.append((char) letters[(rest - 1) % letters.length]);
      }
      agreesWithTheGrammar(rows.toString().getBytes(UTF_8));
    }
  }

  @FuzzTest(maxDuration = "1m")
  void agreesWithTheGrammar(byte[] rows) throws IOException {
    String bytes = new String(rows, ISO_8859_1);
    Optional<List<String>> scanned;
    try {
      scanned = Optional.of(read((HEADER + bytes).getBytes(ISO_8859_1)));
    } catch (Refusal refusal) {
      scanned = Optional.empty();
    }
    assertThat(scanned).as(bytes).isEqualTo(byGrammar(bytes));
  }

  /// @param bytes one character for each byte
  private static Optional<List<String>> byGrammar(String bytes) {
    List<String> ids = new ArrayList<>();
    Matcher row = ROW.matcher(bytes);
    for (int at = 0; at < bytes.length(); at = row.end()) {
      if (bytes.substring(at).replace("\r\n", "\n").chars().allMatch(c -> c == '\n')) {
        break;
      }
      if (!row.region(at, bytes.length()).lookingAt()) {
        return Optional.empty();
      }
      for (String field : List.of(row.group(1), row.group(2))) {
        String value = field.startsWith("\"") ? field.substring(1, field.length() - 1) : field;
        byte[] id = value.replace("\"\"", "\"").getBytes(ISO_8859_1);
        ids.add(new String(id, UTF_8));
        if (!Arrays.equals(ids.getLast().getBytes(UTF_8), id)) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(ids);
  }

  private static List<String> read(String csv) throws IOException {
    return read(csv.getBytes(UTF_8));
  }

  /// Every ID, two for each row.
  private static List<String> read(byte[] csv) throws IOException {
    List<String> ids = new ArrayList<>();
    int rows =
        BatchCsv.read(
            new ByteArrayInputStream(csv),
            null,
            Scope.ALL,
            "",
            (bytes, segment, segmentLength, household, householdLength, _) -> {
              ids.add(new String(bytes, segment, segmentLength, UTF_8));
              ids.add(new String(bytes, household, householdLength, UTF_8));
            });
    assertThat(ids).hasSize(2 * rows);
    return ids;
  }
}
