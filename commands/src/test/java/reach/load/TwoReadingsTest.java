package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Exports whose own rows show that a cell is not what it seems, and sound ones that are like them.
class TwoReadingsTest {
  private static final String PAIRS = "segment,household\n";
  private static final List<IntFunction<String>> KINDS =
      List.of(
          n -> Integer.toString(4_100_200 + 37 * n),
          n -> "h-" + (990 + n),
          n -> "user" + n + "@example.com",
          n -> UUID.nameUUIDFromBytes(Integer.toString(n).getBytes(UTF_8)).toString(),
          TwoReadingsTest::base64);

  @TempDir Path folder;

  private static String base64(int seed) {
    byte[] bytes = new byte[32];
    new Random(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static String lines(int from, int to, IntFunction<String> line) {
    return IntStream.range(from, to).mapToObj(line).collect(joining("\n", "", "\n"));
  }

  private void write(String path, String text) throws IOException {
    Files.createDirectories(folder.resolve(path).getParent());
    Files.writeString(folder.resolve(path), text);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 11, 12_000})
  void theSeamOfTwoListsIsNoHousehold(int first) {
    for (IntFunction<String> kind : KINDS) {
      for (String header : List.of("", "household\n")) {
        String above = header + lines(0, first, kind);
        String below = header + lines(first, first + 5, kind);
        assertThat(Loaded.erase(above.strip() + below).refusal()).contains("joined");
        assertThat(Loaded.erase(above + below).saved()).hasSize(first + 5);
      }
    }
  }

  @Test
  void idsOfTwiceTheLengthMayFollowTheFirstRows() {
    String text = lines(10_000, 30_000, n -> "" + n) + lines(10_000, 10_005, n -> "55501" + n);
    assertThat(Loaded.erase(text).saved()).hasSize(20_005);
  }

  @Test
  void aListThatRunsOnIntoASecondHeaderIsRefused() {
    String text = "household,segments\nh1,a,b";
    assertThat(Loaded.text(text + text + "\n").refusal()).contains("joined");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ";web", ",web,2027"})
  void householdsAboveAHeaderOfAnotherWidthAreNoTitle(String more) {
    for (IntFunction<String> kind : KINDS) {
      String export = "household,source\n" + lines(1, 9, n -> kind.apply(n) + ",web");
      assertThat(Loaded.erase(kind.apply(0) + more + "\n" + export).refusal())
          .contains("line 1", "--skip-title");
      assertThat(Loaded.erase("Opt-outs\nQ1-2027\n2027-01-06\n" + export).saved()).hasSize(8);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "segment,acme/1|acme/2,acme/3,|",
    "segment_id,7101;7102,7103,;",
    "audiences,'vip,autos',pets,','"
  })
  void aListIsNotOneSegment(String column, String list, String other, String separator) {
    String text = "household\t%s\nh1\t%s\nh2\t%s\n".formatted(column, list, other);
    String json =
        "{'household':1,'%s':'%s'}\n{'household':2,'%1$s':'%s'}\n".formatted(column, list, other);
    String named = "--segment-column=" + column;
    for (String input : List.of(text, json.replace('\'', '"'))) {
      assertThat(Loaded.text(input, named).refusal()).contains(list, "--list-separator");
      assertThat(Loaded.text(input, named, "--list-separator=" + separator).saved()).hasSize(3);
      assertThat(Loaded.text(input, named, "--list-separator=^").saved()).hasSize(2);
    }
  }

  @Test
  void aCellIsAListOnceTwoOfItsItemsStandAlone() {
    String text = PAIRS + "\"New York, New York\",h1\nautos|vip,h2\nvip,h3\n";
    assertThat(Loaded.text(text).saved()).hasSize(3);
    assertThat(Loaded.text(text + "autos,h4\n").refusal()).contains("autos|vip");
  }

  @Test
  void idsOfManyLengthsHaveNoSeams() {
    var random = new Random(1);
    String text = lines(0, 20_000, n -> "c7" + base64(n).substring(0, 10 + random.nextInt(28)));
    assertThat(Loaded.erase("household\n" + text).saved()).hasSize(20_000);
  }

  @Test
  void labelsSortedLettersAndATitleWithANumberLoad() {
    String text =
        "Account,5512345\n\nsegment,household,party,topic,consent,week_end_date\n"
            + lines(
                0,
                2_100,
                n ->
                    "a,%d,%s,Hair Removal,not_opted_out,"
                        .formatted(4_100_200 + n, "DIR".charAt(n / 700)));
    assertThat(Loaded.text(text).saved()).hasSize(2_100);
  }

  @Test
  void aTaxonomyAndAKeyOfTwoPartsAreNoLists() {
    String text = "Autos,1|17\nAutos|Luxury,1|18\n\"Food, Drink\",2|17\n";
    assertThat(Loaded.text(PAIRS + text).saved()).hasSize(3);
    assertThat(Loaded.text(PAIRS + "a,17|18\nb,19\n").refusal())
        .contains("one household or several");
  }

  @ParameterizedTest
  @ValueSource(strings = {"# 2027-01-05", "3 #", "# web"})
  void twoColumnsWithASpaceAreNotOneHousehold(String form) {
    String text = lines(0, 30, n -> form.replace("#", KINDS.getFirst().apply(n)));
    for (String header : List.of("", "household\n")) {
      assertThat(Loaded.text(header + text, "--segment=a", "--remove").refusal())
          .contains("two columns");
    }
    assertThat(Loaded.text(PAIRS + "a/1,4100163\na/1," + form.replace("#", "4100200")).refusal())
        .contains("two columns");
  }

  @ParameterizedTest
  @CsvSource({
    "kind,+I,-D",
    "effective_end_date,9999-12-31,2026-03-01",
    "status,Subscribed,Opted Out",
    "event,Audience Entered,Audience Exited",
    "event,added_to_list,removed_from_list",
    "sign,1,-1",
    "end_dt,,2026-03-01",
    "valid_to_ts,,2026-03-01",
    "exitedAt,,2026-03-01",
    "x,c,d",
    "x,+,-"
  })
  void endedRowsAreNoAdds(String column, String current, String ended) {
    String text = "segment,household,%s\na,h1,%s\na,h2,%s\n".formatted(column, current, ended);
    assertThat(Loaded.text(text).refusal()).contains("--ignore-column");
    assertThat(Loaded.text(text, "--ignore-column", column).saved()).hasSize(2);
  }

  @Test
  void columnsThatOnlyLookLikeChangesLoad() {
    String text =
        """
        segment,household,grade,party,sign,score,label,weekend_day
        a,h1,A,D,Leo,1,Expired Warranty,Sunday
        a,h2,D,I,Libra,-1,Price Drop,Sunday
        a,h3,B,R,Aries,1,Marina del Rey,Sunday
        """;
    assertThat(Loaded.text(text).saved()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cars", "acme/1"})
  void typesAndSubtotalsAreNoPairs(String segment) {
    String rows = lines(0, 40, n -> segment + "," + KINDS.getFirst().apply(n));
    assertThat(Loaded.text(PAIRS + "String,UInt64\n" + rows).refusal()).contains("line 2");
    for (String label : List.of(segment + " Count", segment + " Anzahl", "Grand Count")) {
      assertThat(Loaded.text(PAIRS + rows + label + ",40\n").refusal()).contains("totals");
    }
    assertThat(Loaded.text(PAIRS + rows + segment + " Total,4100200\n").saved()).hasSize(41);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NULL", "{NULL}", "[null]"})
  void aNullListAddsNothing(String list) {
    assertThat(Loaded.text("household,segments\nh1,a|b\nh2," + list + "\n").saved())
        .containsExactly("a>h1", "b>h1");
  }

  @Test
  void aRandomFirstCellIsNoCommentAndAnAddressNoLabel() {
    String text = "uid2,household,segment\n" + lines(0, 50, n -> base64(n) + ",h" + n + ",a");
    assertThat(Loaded.text(text + "//a/" + base64(50).substring(4) + ",h50,a\n").saved())
        .hasSize(51);
    assertThat(Loaded.text(text + "//a/" + base64(50).substring(2) + ",h50,a\n").refusal())
        .contains("comment");
    assertThat(Loaded.erase(lines(0, 50, n -> "10.0.0." + n) + "2001:db8::1\n").saved())
        .hasSize(51);
  }

  @Test
  void anExportOfOptOutsIsErasedWithTheOptionsThatItsRefusalNames() {
    for (String column : List.of("segment", "opt_out_date")) {
      String text = "household," + column + "\nh1,x\n";
      assertThat(Loaded.erase(text).refusal())
          .contains("--ignore-column")
          .doesNotContain("--op-column", "--segment");
      assertThat(Loaded.erase(text, "--ignore-column", column).saved()).containsExactly("h1");
    }
    assertThat(Loaded.erase("household,reason\nh1,letter\nh22,web").saved()).hasSize(2);
  }

  @Test
  void aPartitionIsARivalToAColumnOfAnotherName() throws IOException {
    write("segment_id=7101/part-0.csv", PAIRS + "Autos,h1\n");
    assertThat(Loaded.file(folder).refusal()).contains("could each be the segment");
    assertThat(Loaded.file(folder, "--segment-column=segment_id").saved())
        .containsExactly("7101>h1");
    assertThat(Loaded.file(folder, "--segment-column=segment").saved()).containsExactly("Autos>h1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_NULL_", "__DEFAULT_PARTITION__"})
  void aNullPartitionIsNoSegment(String mark) throws IOException {
    write("segment=" + mark + "/p.csv", "household\nh1\n");
    assertThat(Loaded.file(folder).refusal()).contains("missing value");
  }

  @ParameterizedTest
  @CsvSource({
    "000002_0.deflate,x",
    "000002_0.packed,x\3\20x",
    "000002_0.csv.asc,-----BEGIN PGP MESSAGE-----",
    "rest.asc,-----BEGIN PGP MESSAGE-----"
  })
  void aPartThatCannotBeUnpackedStopsTheLoad(String name, String start) throws IOException {
    write("000000_0.csv", PAIRS + "a,h1\n");
    write("000000_0.asc", "-----BEGIN PGP SIGNATURE-----\n");
    assertThat(Loaded.file(folder).saved()).hasSize(1);
    write(name, start);
    assertThatThrownBy(() -> Loaded.file(folder)).hasMessageContainingAll(name, "may hold pairs");
  }

  @ParameterizedTest
  @CsvSource({"notes.txt,--segment-from-name", "rowcount.txt,--segment=a", "sent.txt,--segment=a"})
  void textAboutAnExportIsNoListOfHouseholds(String name, String option) throws IOException {
    write("part-0.txt", "4100200\n");
    write("part-1.txt", "4100237\n");
    write(name, "2\n");
    assertThatThrownBy(() -> Loaded.file(folder, option)).hasMessageContaining(name);
  }
}
