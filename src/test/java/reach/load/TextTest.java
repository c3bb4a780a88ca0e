package reach.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextTest {
  private static final List<String> PAIRS = List.of("a>007", "é>007", "a>7");
  private static final String PLAIN = "segment,household\na,007\né,007\na,7\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        PLAIN,
        "\uFEFFsegment,household\r\na,007\r\né,007\r\na,7",
        "segment,household\ra,007\ré,007\ra,7\r",
        "segment;household\na;007\né;007\na;7\n",
        "segment\thousehold\na\t007\né\t007\na\t7\n",
        "segment|household\na|007\né|007\na|7\n",
        "\"Segment ID\";\"HOUSEHOLD_ID\"\n\"a\";\"007\"\n\"é\";\"007\"\n\"a\";\"7\"\n",
        "household_id,note,segment_id\n007,\"x,\ny\",a\n007,,é\n7,z,a\n",
        "segment,household,note\na,007\né,007,x\na,7,,\n",
        "Export of segment, household\n\"Q1\" draft\n,,\n\n" + PLAIN,
        "\"Never closed\n" + PLAIN,
        "sep=;\nsegment;household\na;007\né;007\na;7\n",
        "segment,household\n\na,007\n,\n  \né,007\na,7\n,\n\n",
        "segment, household\na, 007\né, \"007\"\na , 7\n",
        "segment,household\na,007\n\uFEFFsegment,household\né,007\na,7\n",
        "household,segments\n007,a|é\n8,\n7,a\n",
        "household,segment_ids\n007,a;é;\n7,a\n",
        "household,segments\n007,\"a, é\"\n7,a\n",
        "household,segments\n007,a,é\n7,a,\n",
        "household\tsegments\n007\t[\"a\", \"\\u00e9\"]\n8\t[]\n7\t['a']\n"
      })
  void ordinaryFilesReadAlike(String text) {
    assertThat(Loaded.text(text).saved()).isEqualTo(PAIRS);
  }

  @Test
  void spreadsheetsUnicodeTextIsRead() {
    assertThat(Loaded.bytes(PLAIN.getBytes(UTF_16), Loaded.FROM_HEADER).saved()).isEqualTo(PAIRS);
  }

  static Stream<Arguments> badFiles() {
    return Stream.of(
        arguments("", "standard input: it is empty"),
        arguments("a,1\nb,2\n", "line 1: found \"a,1\" where a header should have"),
        arguments(PLAIN + "b,\n", "line 5: the household is empty"),
        arguments("Title\n\n" + PLAIN + ",9\n", "line 7: the segment is empty"),
        arguments(PLAIN + "\"x\ny\",1\nb\n", "line 7: the header has 2 columns and this row has 1"),
        arguments(PLAIN + "b,c,9\n", "line 5: the header has 2 columns and this row has 3"),
        arguments(PLAIN + "b,\"9\nc,10\n", "line 5: a quote is opened and never closed"),
        arguments(PLAIN + "\"b\"c,9\n", "line 5: text follows a closing quote"),
        arguments(PLAIN + "b," + "é".repeat(129), "is 258 bytes long, and the limit is 256"),
        arguments(PLAIN + "b,\"" + "x".repeat(3_000_000), "line 5: the row is over 1,048,576"),
        arguments(
            "\nsegment,segment_id,household\n", "line 2: the columns \"segment\", \"segment_id\""),
        arguments(
            "household,segments\n1,a|b\n2,c;d\n", "line 3: the lists contain both '|' and ';'"),
        arguments("household,segments\n1,a b\n", "line 2: \"a b\" could be one segment or several"),
        arguments("household,segments\n1,a||b\n", "line 2: the segment is empty"),
        arguments("household,segments\n,\n,a\n", "line 3: the household is empty"),
        arguments("household;segments\n1;[a, b]\n", "line 2: \"[a, b]\" is not a list like"),
        arguments("household;segments\n1;['\\ud800']\n", "is not valid UTF-8"),
        arguments("PK\3\4 and so on", "it is a workbook"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("badFiles")
  void badFileSavesNothingAndIsExplained(String text, String message) {
    assertThat(Loaded.text(text).refusal()).contains(message);
  }

  @Test
  void otherEncodingIsRefusedOnlyWhereItTouchesAnId() {
    assertThat(Loaded.bytes(PLAIN.getBytes(ISO_8859_1), Loaded.FROM_HEADER).refusal())
        .contains("line 3: the segment", "not valid UTF-8");
    byte[] inNote = "segment,household,note\na,1,é\n".getBytes(ISO_8859_1);
    assertThat(Loaded.bytes(inNote, Loaded.FROM_HEADER).saved()).containsExactly("a>1");
  }

  @Test
  void spacesAreKeptWithANoteUnlessTrimmed() {
    Loaded kept = Loaded.text("segment,household\na, 1\n");
    assertThat(kept.saved()).containsExactly("a> 1");
    assertThat(kept.report().notes()).singleElement().asString().contains("--trim");
    var trim = new Layout(null, null, null, null, null, true);
    assertThat(Loaded.text("segment,household\na, 1\n", trim).saved()).containsExactly("a>1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1.23457E+11", "1,2e+15", "1234.0", "1,234", "1\u00a0234", "#N/A", "#REF!"})
  void idThatASpreadsheetMayHaveChangedIsKeptWithOneNote(String id) {
    Loaded loaded = Loaded.text("segment;household\na;7\nb;@\n@;8\n".replace("@", id));
    assertThat(loaded.saved()).containsExactly("a>7", "b>" + id, id + ">8");
    assertThat(loaded.report().notes()).singleElement().asString().contains(id + "\" on line 3");
  }

  @Test
  void ordinaryIdsDrawNoNote() {
    assertThat(Loaded.text("segment;household\n3e5;10.0.0.0\n#sale;007\n").report().notes())
        .isEmpty();
    assertThat(Loaded.text("segments;household\n101,102;7\n").report().notes()).isEmpty();
  }

  @Test
  void optionsSettleWhatAHeaderDoesNot() {
    var headless = new Layout(List.of("household", "segment"), null, null, null, null, null);
    assertThat(Loaded.text("1\ta\n2\tb\n", headless).saved()).containsExactly("a>1", "b>2");
    assertThat(Loaded.text("1\ta,b\n", headless).refusal()).contains("--delimiter");
    var named = new Layout(null, "Audience", "hh", null, ' ', null);
    assertThat(Loaded.text("HH,segment,audience\n1,x,a;b  c\n", named).saved())
        .containsExactly("a;b>1", "c>1");
  }

  @Test
  void laterListsShowThatASpaceIsPartOfAnId() {
    assertThat(Loaded.text("household,segments\n1,new cars\n2,a|b\n").saved())
        .containsExactly("new cars>1", "a>2", "b>2");
  }

  @Provide
  Arbitrary<String> ids() {
    return Arbitraries.strings()
        .withChars("a07,;|\t\"'\r\n #?é\\\0[")
        .ofMinLength(1)
        .ofMaxLength(12)
        .filter(id -> !id.isBlank());
  }

  @Property(seed = "1", tries = 300)
  void anyIdArrivesUnchanged(@ForAll("ids") String segment, @ForAll("ids") String household)
      throws IOException {
    for (char delimiter : ",;\t".toCharArray()) {
      var text = new StringWriter();
      try (CsvWriter csv = CsvWriter.builder().fieldSeparator(delimiter).build(text)) {
        csv.writeRecord("household", "segment").writeRecord(household, segment);
      }
      assertThat(Loaded.text(text.toString()).saved()).containsExactly(segment + ">" + household);
    }
  }
}
