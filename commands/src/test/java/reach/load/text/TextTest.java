package reach.load.text;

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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Loaded;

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
        "segment,household\na,007,\né,007,\na,7,\n",
        "segment|household|\na|007|\né|007|\na|7|\n",
        "household,segments\n007,\"[a, é]\"\n8,[]\n7,[a]\n",
        "household;segments\n007;{a,\"é\"}\n8;{}\n7;{a}\n",
        "household\tsegments\n007\ta\2é\n7\ta\n",
        "{\"household\": \"007\", \"segments\": [\"a\", \"é\"], \"x\": {\"y\": [1.5]}}\n"
            + "{\"household\": 8, \"segments\": null}\r\n\n{\"Segment\": \"a\", \"household_id\": 7}",
        "Export of segment, household, and more\n\"Q1\" draft\n,,\n\n" + PLAIN,
        "\"Never closed\n" + PLAIN,
        "sep=;\nsegment;household\na;007\né;007\na;7\n",
        "segment,household\n\na,007\n,\n  \né,007\na,7\n,\n\n",
        "segment, household\na, 007\né, \"007\"\na , 7\n",
        "segment,household\na,007\n\uFEFFsegment,household\né,007\na,7\n",
        "household,segments\n007,a|é\n8,\n7,a\n",
        "household;segments\n007;{'a', 'é'}\n8;set()\n7;{'a'}\n",
        "household,segment_ids\n007,a;é;\n7,a\n",
        "household,segments\n007,\"a,é\"\n7,a\n",
        "household,segments\n007,a,é\n7,a,\n",
        "household\tsegments\n007\t[\"a\", \"\\u00e9\"]\n8\t[]\n7\t['a']\n"
      })
  void ordinaryFilesReadAlike(String text) {
    assertThat(Loaded.text(text).saved()).isEqualTo(PAIRS);
  }

  @Test
  void spreadsheetsUnicodeTextIsRead() {
    assertThat(Loaded.bytes(PLAIN.getBytes(UTF_16)).saved()).isEqualTo(PAIRS);
  }

  static Stream<Arguments> badFiles() {
    return Stream.of(
        arguments("", "standard input: it is empty"),
        arguments("a,1\nb,2\n", "line 1: found the columns \"a\", \"1\" where a header"),
        arguments("a,1\n" + PLAIN, "line 1: \"a\", \"1\" looks like a row"),
        arguments(
            PLAIN + "household,segment\n1,b\n", "line 5: \"household\", \"segment\" is a header"),
        arguments(PLAIN + "Total,3\n", "line 5: \"Total\", \"3\" looks like a row of totals"),
        arguments("segment,household,day\na,100,1\na,1", "line 3: the header has 3 columns"),
        arguments("segment|household|x\na|1|\na|b|2|\n", "line 3: the first row has 3 cells"),
        arguments("segment|household|x\na|b|2|\na|1|\n", "line 3: the first row has 4 cells"),
        arguments("x|segment|household|y\nx\\|x|a|1|\n", "does not escape the delimiter"),
        arguments("household|segments\n1|a\\|b\n", "ends in a backslash"),
        arguments("household,segments\n1,h1,a\n2,h2,a\n", "line 2: the rows seem to start with"),
        arguments("household,segments\nx,h1,a|b\n", "the lists contain both ',' and '|'"),
        arguments("household,segments\nx,a|b\ny,c,d\n", "line 3: the header has 2 columns"),
        arguments("household;segments\n1;[a, NULL]\n", "a marker for a missing value"),
        arguments("household;segments\n1;('a','b')\n", "is part of a list"),
        arguments("{\"segment\": \"a\", \"household\": 1.0}", "holds a floating-point number"),
        arguments(
            "{\"segment\": \"a\", \"household\": 1}\n{\"segm", "line 2: it is not JSON Lines"),
        arguments("{\"segment\": \"a\", \"household\": 1, \"x\": \"delete\"}", "--ignore-column"),
        arguments("pairs.csv" + "\0".repeat(248) + "ustar\0" + PLAIN, "it is a tar archive"),
        arguments(PLAIN + "b,\n", "line 5: the household is empty"),
        arguments("Title\n\n" + PLAIN + ",9\n", "line 7: the segment is empty"),
        arguments(
            "segment,household,x\na,1,\"x\ny\"\nb\n",
            "line 4: the header has 3 columns and this row has 1"),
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
        arguments("household;segments\n1;[a b]\n", "line 2: \"[a b]\" is not a list like"),
        arguments("household;segments\n1;['\\ud800']\n", "is not valid UTF-8"),
        arguments("[\n {\"segment\": \"a\"}]", "it is one JSON array"),
        arguments("PK\3\4 and so on", "it is a workbook"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("badFiles")
  void badFileSavesNothingAndIsExplained(String text, String message) {
    assertThat(Loaded.text(text).refusal()).contains(message);
  }

  @Test
  void otherEncodingIsRefusedOnlyWhereItTouchesAnId() {
    assertThat(Loaded.bytes(PLAIN.getBytes(ISO_8859_1)).refusal())
        .contains("line 3: the segment", "not valid UTF-8");
    byte[] inNote = "segment,household,note\na,1,é\n".getBytes(ISO_8859_1);
    assertThat(Loaded.bytes(inNote).saved()).containsExactly("a>1");
  }

  @Test
  void spacesAroundIdsAreRefusedUntilAnOptionSaysWhatTheyAre() {
    String text = "segment,household\na, 1\u00a0\n";
    assertThat(Loaded.text(text).refusal()).contains("line 2", "--trim", "--no-trim");
    assertThat(Loaded.text(text, "--trim").saved()).containsExactly("a>1");
    assertThat(Loaded.text(text, "--no-trim").saved()).containsExactly("a> 1\u00a0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.23457E+11", "1234.0", "\\N", "b'1'", "[1]", "a\2b", "-----", "a\\"})
  void changedIdIsRefusedFarIntoAFileUnlessMeant(String id) {
    String start = "segment;household\n" + "a;7\n".repeat(20_000);
    for (String row : List.of("b;" + id, id + ";8")) {
      assertThat(Loaded.text(start + row).refusal())
          .contains("line 20002", row.endsWith(id) ? "--verbatim-ids" : "--allow-segment");
      assertThat(Loaded.text(start + row, "--verbatim-ids").saved())
          .endsWith(row.replace(';', '>'));
    }
  }

  @Test
  void lookAlikesLoad() {
    assertThat(Loaded.text("household,segments\n007,iab:12,auto\\suv\n8,iab:13").saved())
        .containsExactly("iab:12>007", "auto\\suv>007", "iab:13>8");
    assertThat(Loaded.text("household,segments\n1,a,b\n2,a,c\n").saved()).hasSize(4);
    assertThat(Loaded.text("segments;household\n101,102;7\n").saved()).hasSize(2);
    assertThat(Loaded.text("segment,household,title,transaction\nhousehold,1,x,y\n").saved())
        .containsExactly("household>1");
  }

  @Test
  void digestsInBothCasesAreLeftToTheGatewayOrFolded() {
    String digest = "ab".repeat(16);
    String text = "segment,household\nA," + "AB".repeat(16) + "\nB," + digest + "\nC,Bob\n";
    assertThat(Loaded.text(text).saved())
        .containsExactly("A>" + "AB".repeat(16), "B>" + digest, "C>Bob");
    assertThat(Loaded.text(text, "--fold-case").saved())
        .containsExactly("A>" + digest, "B>" + digest, "C>Bob");
  }

  @ParameterizedTest
  @CsvSource({
    "action,D",
    "Expires At,2030-01-01",
    "is_deleted,0",
    "TTL,30",
    "kind,Remove",
    "SOFTDELETED,0",
    "hasOptedOut,0",
    "email_opt_out,0"
  })
  void columnThatRemovesOrEndsPairsIsIgnoredOnlyOnRequest(String name, String value) {
    String text = "segment,household,%s\na,1,\na,2,%s\n".formatted(name, value);
    assertThat(Loaded.text(text).refusal()).contains("--ignore-column \"" + name);
    assertThat(Loaded.text(text, "--ignore-column", name).saved()).containsExactly("a>1", "a>2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a:-1", "12:1440", "-a", "~a", "a^b", "d_unsid=12", "a:remove", "12#13"})
  void markInsideAListIsRefusedUnlessMeant(String item) {
    String text = "household,segments\n1,c|" + item;
    assertThat(Loaded.text(text).refusal()).contains("line 2", "mark of removal");
    assertThat(Loaded.text(text, "--verbatim-ids").saved()).containsExactly("c>1", item + ">1");
  }

  @Test
  void raggedRowsLoadOnlyOnRequest() {
    String text = "segment,household,note\na,007\né,007,x\na,7,,\n";
    assertThat(Loaded.text(text).refusal()).contains("line 2", "--ragged-rows");
    assertThat(Loaded.text(text, "--ragged-rows").saved()).isEqualTo(PAIRS);
  }

  @Test
  void quoteThatSwallowsRowsIsRefusedUntilAnOptionSaysWhatItIs() {
    String text = "segment\tnote\thousehold\na\t\"x\t1\na\ty\t2\na\t5\"\t3\n";
    assertThat(Loaded.text(text).refusal()).contains("line 2", "--no-quotes");
    assertThat(Loaded.text(text, "--no-quotes").saved()).containsExactly("a>1", "a>2", "a>3");
    assertThat(Loaded.text(text, "--quotes").saved()).containsExactly("a>3");
  }

  @Test
  void unnamedCellsAfterAListAreRefusedUntilAnOptionSaysWhatTheyAre() {
    String padded = "household,segments,,\n007,a,exit,c\n008,b,,\n";
    assertThat(Loaded.text(padded).refusal()).contains("line 2", "no name", "--list-separator");
    assertThat(Loaded.text(padded, "--list-separator=,").saved())
        .containsExactly("a>007", "exit>007", "c>007", "b>008");
    String dated = "household,segments,\n" + "1,a,\n".repeat(20_000) + "2,a,2027-01-06\n";
    assertThat(Loaded.text(dated).refusal()).contains("line 20002", "no name");
    assertThat(Loaded.text(dated, "--list-separator=|").saved()).containsOnly("a>1", "a>2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Unnamed: 0", "#", "col1", "0", "2026", "h7"})
  void secondHeaderIsRefusedWhateverItsOtherColumnIsCalled(String name) {
    for (String prefix : List.of("", "h")) {
      String text =
          "household,source\n%s100,web\n%s,household\n0,%1$s101\n".formatted(prefix, name);
      assertThat(Loaded.text(text, "--segment=a").refusal()).contains("joined");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "household,address2\nh1,Apt4\nh2,Apt5\n",
        "household,2026\nh1,1500\nh2,1500\n",
        "user.domain,household\ngmail.com,h1\ngmail.com,h2\n",
        "Client name,Acme Motors\n\nhousehold,score,day\nh1,4,1\nh2,4,1\n",
        "sep=,\nhousehold\nh1\nh2\n",
        "Buyers of 2027,,\nhousehold,score,day\nh1,4,1\nh2,4,1\n",
        "Buyers of 2027\n# from the shop\nhousehold\nh1\nh2\n"
      })
  void headerAboveIdsIsAHeaderWhateverIsBesideOrAboveIt(String text) {
    assertThat(Loaded.text(text, "--segment=a").saved()).containsExactly("a>h1", "a>h2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'status': unsubscribed}        | meta.status
          {'n': 1, 'is': removed, 'm': 2} | meta.is
          {who=O'Neil, op=D, by=O'Hara}   | meta.op
          {kind=remove}                   | meta.kind
          [new, removed]                  | meta
          """)
  void removalWithoutQuotesInANestedCellIsRefused(String cell, String path) {
    String text = "segment;household;meta\na;1;{'note': 'stop, drop, roll'}\na;2;" + cell + "\n";
    assertThat(Loaded.text(text).refusal()).contains("line 3", "--ignore-column \"" + path + '"');
    assertThat(Loaded.text(text, "--ignore-column", path).saved()).containsExactly("a>1", "a>2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,\"news, local\",b\n", "1,a,b\n2,\"c,d\"\n", "1,\"c,d\"\n2,a,b\n"})
  void quotedDelimiterAmongListsThatRunOnIsNotGuessedAt(String rows) {
    String text = "household,segments\n" + rows;
    assertThat(Loaded.text(text).refusal()).contains("--list-separator");
    assertThat(Loaded.text(text, "--list-separator=,").saved()).hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ID,ID Type\nh1,household\nh2,household\nh9,device\n",
        "ID,ID Type\nh1,device\n\nh2,household\nh3,device\n",
        "ID,ID Type\nann,device\nbob,household\ncy,device\n",
        "ID,ID Type\nh1,device\nh2,household\n",
        "h1,household\nh2,device\n",
        "ID #,ID Type\n7,household\nx100,device\nx101,household\n",
        "ID (hashed),ID Type\n7,household\nx100,device\n",
        "7,household\nx100,device\n",
        "ann,household\nbob,household\ncy,device\n"
      })
  void rowThatSaysHouseholdIsNotTakenForTheHeader(String text) {
    assertThat(Loaded.text(text, "--segment=a").refusal()).containsPattern("--(household-)?column");
  }

  @Test
  void anotherColumnMaySayHousehold() {
    assertThat(Loaded.text("household_id,level\nh1,household\nh2,person\n", "--segment=a").saved())
        .containsExactly("a>h1", "a>h2");
    assertThat(
            Loaded.text("household,level\nh1,x\nlevel,household\nx,h2\n", "--segment=a").refusal())
        .contains("joined");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new cars,h1\nnew cars,h2\nsegment,household\nvans,h10\n",
        "cars,h1\n\nsegment,household\nvans,h2\n",
        "Export\ncars,0a1b\nsegment,household\nvans,9f3c\n",
        "new cars,h1\nsegment,household\n",
        "new cars,106000\nsegment,household\n",
        "new cars,98\nnew cars,99\nsegment,household\nvans,100\n",
        "new cars,7\nold cars,8\nred cars,99\nsegment,household\nvans,100\n",
        "used vans,99\nsegment,household\nused vans,100\n"
      })
  void rowsAboveTheHeaderAreNoTitle(String text) {
    assertThat(Loaded.text(text).refusal()).contains("looks like a row");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Summer sale,smith", "acme/boats,smith jr"})
  void rowAboveTheHeaderIsKnownByItsSegment(String row) {
    String text = row + "\n\nsegment,household\nSummer sale,h-1\nacme/cars,h-2\n";
    assertThat(Loaded.text(text).refusal()).contains("looks like a row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Made by,Ann\n",
        "Made by,Ann\n\n",
        "Report date,2027-01-06\n",
        "Export\n\nRow count,100,\n"
      })
  void rowAboveTheHeaderIsNoTitleWhateverItsIds(String above) {
    assertThat(Loaded.text(above + PLAIN).refusal()).contains("--skip-title");
    assertThat(Loaded.text(above + PLAIN, "--skip-title").saved()).isEqualTo(PAIRS);
  }

  @Test
  void lineAboveTheHeaderOfOneColumnIsNoTitleIfItIsLikeTheHouseholds() {
    for (String text : List.of("ann\n\nhousehold\nh1\n", "1 Main St\nhousehold\n2 Main St\n")) {
      assertThat(Loaded.text(text, "--segment=a").refusal()).contains("--skip-title");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "seg_id,hh_id",
        "user_id,audience",
        "household,seg",
        "segment,email_sha256",
        "segment,sha256_email",
        "segment,hashed_md5_email",
        "SegmentName,CookieID"
      })
  void secondHeaderWithOtherNamesIsNoPair(String header) {
    String text = "segment,household\n" + "a,h-10001\n".repeat(10_000) + header + "\nb,h2\n";
    assertThat(Loaded.text(text).refusal()).contains("line 10002", "joined");
    assertThat(Loaded.text(text, "--verbatim-ids").saved()).hasSize(10_002);
  }

  @Test
  void idOfLettersMaySpellAColumnsName() {
    assertThat(Loaded.text("household\n9z\nic\nid\nie\n", "--segment=a").saved()).hasSize(4);
    assertThat(Loaded.text("h1\nh2\nuser_id\nh3\n", "--segment=a").refusal()).contains("joined");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"Autos, Luxury\"", "Autos | Luxury", "Autos ;Luxury", "Autos, Luxury"})
  void separatorBesideASpaceIsRefusedUntilAnOptionSaysWhatItIs(String cell) {
    String text = "household,segments\nh1," + cell + "\n";
    assertThat(Loaded.text(text).refusal()).contains("line 2", "one segment or several");
    assertThat(Loaded.text(text, "--list-separator=" + cell.replaceAll("[\\w\" ]", "")).saved())
        .containsExactly("Autos>h1", "Luxury>h1");
  }

  @Test
  void separatorWithNoSpaceBesideItSplitsAList() {
    String text = "household;segments\nh1;New cars,Used vans\n";
    assertThat(Loaded.text(text).saved()).containsExactly("New cars>h1", "Used vans>h1");
    assertThat(Loaded.text(text, "--list-separator=|").saved()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b,...(41)",
        "a|…|z",
        "a|acme/au...",
        "acme/au…",
        "a|and 41 more",
        "a|b[truncated]",
        "[\"a\", \"...\"]",
        "[a, ... 41 more fields]"
      })
  void listThatAToolCutShortIsRefused(String list) {
    assertThat(Loaded.text("household\tsegments\nh1\t" + list + "\n").refusal())
        .containsAnyOf("cut short", "is not a list like");
  }

  @Test
  void allowedSegmentLetsNoOtherMarkerIn() {
    String text = "segment,household\nNA,h1\nTotal,h2\n";
    String[] allowed = {"--allow-segment=NA", "--allow-segment=Total"};
    assertThat(Loaded.text(text).refusal()).contains("--allow-segment \"NA\"");
    assertThat(Loaded.text(text, allowed).saved()).containsExactly("NA>h1", "Total>h2");
    for (String row : List.of("NA,\\N\n", "NA,NA\n", "NULL,h3\n")) {
      assertThat(Loaded.text(text + row, allowed).refusal()).contains("line 4", "missing value");
    }
    assertThat(
            Loaded.text(
                    "household,segments\nh1,-5|more...\n",
                    "--allow-segment=-5",
                    "--allow-segment=more...")
                .saved())
        .containsExactly("-5>h1", "more...>h1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "grade_letter",
        "gradeLetter",
        "GRADELETTER",
        "pre_mover",
        "adopt_outcome",
        "net_tls"
      })
  void columnWhoseWordsOnlyJoinToSpellARemovalIsIgnored(String name) {
    assertThat(Loaded.text("segment,household," + name + "\na,1,x\n").saved()).hasSize(1);
  }

  @Test
  void textThatSpellsAnotherFormatsMagicLoads() {
    String start = "segment,household\n" + "a".repeat(232) + ",1\n";
    assertThat(Loaded.text(start + "xxNeustar > Auto,2\n").saved()).hasSize(2);
    assertThat(Loaded.text("PAR1001\nPAR1002\n", "--segment=a").saved()).hasSize(2);
  }

  @Test
  void listMayRunOnOverManyCells() {
    assertThat(Loaded.text("household,segments\n1" + ",a".repeat(40_000)).saved()).hasSize(40_000);
  }

  @Test
  void optionsSettleWhatAHeaderDoesNot() {
    String headless = "--columns=household,segment";
    assertThat(Loaded.text("1\ta\n2\tb\n", headless).saved()).containsExactly("a>1", "b>2");
    assertThat(Loaded.text("1\ta,b\n", headless).refusal()).contains("--delimiter");
    assertThat(Loaded.text("uid,seg_code\n1,a\n", headless).refusal()).contains("like a header");
    String[] named = {"--segment-column=Audience", "--household-column=hh", "--list-separator= "};
    assertThat(Loaded.text("HH,segment,audience\n1,x,a;b  c\n2,x,['d' 'e']\n", named).saved())
        .containsExactly("a;b>1", "c>1", "d>2", "e>2");
  }

  @Test
  void fileOfHouseholdsTakesItsSegmentFromAnOption() {
    for (String text : List.of("h1\nh2", "Household ID\nh1\nh2\n", "x;household\n;h1\n;h2\n")) {
      assertThat(Loaded.text(text, "--segment=a").saved()).containsExactly("a>h1", "a>h2");
    }
    assertThat(Loaded.text("person\nh1\n", "--segment=a").refusal()).contains("--household-column");
    assertThat(Loaded.text("h1,x\n", "--segment=a").refusal()).contains("--columns");
    assertThat(Loaded.text(PLAIN, "--segment=a").refusal()).contains("has a column of segments");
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
      assertThat(Loaded.text(text.toString(), "--verbatim-ids").saved())
          .containsExactly(segment + ">" + household);
    }
  }
}
