package reach.load.text;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static reach.load.Loaded.erase;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Loaded;

/// Headers, comments and notes that tools and people leave among IDs, and IDs that only look so.
class StrayLinesTest {
  private final Random random = new Random(1);

  private byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  private String digest(int length) {
    return HexFormat.of().formatHex(bytes(length / 2));
  }

  private String uuid() {
    return UUID.nameUUIDFromBytes(bytes(8)).toString();
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining("\n", "", "\n"));
  }

  /// A list of each usual kind of ID.
  private List<String> lists(int count) {
    return List.of(
        lines(count, n -> "h-" + (100 + n)),
        lines(count, n -> Integer.toString(480_000 + 7 * n)),
        lines(count, n -> "user" + n + "@example.com"),
        lines(count, _ -> digest(64)),
        lines(count, _ -> uuid()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0", "_col0", "_c0", "V1", "x", "f0_", "column0", "$1", "?column?", "Unnamed: 0"})
  void aToolsOwnHeaderIsNoHousehold(String name) {
    for (String list : lists(4)) {
      String text = name + "\n" + list;
      assertThat(Loaded.text(text, "--segment=a").refusal()).contains("line 1", "may be a header");
      assertThat(erase(text).refusal()).contains("line 1", "may be a header");
      assertThat(Loaded.text(text, "--segment=a", "--household-column=" + name).saved()).hasSize(4);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,1", "_col0,_col1", "V1,V2", "f0_,f1_"})
  void aToolsOwnHeaderIsNoPair(String names) {
    for (String list : lists(4)) {
      String text = names + "\n" + list.replaceAll("(?m)^(?=.)", "cars,");
      assertThat(Loaded.text(text, "--columns=segment,household").refusal())
          .contains("line 1", "like a header");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# added by the spring mailing",
        "#h-105",
        "-- old",
        "//h-105",
        "Some data may have been omitted.",
        "(4 rows)",
        "4 rows selected.",
        "EOF",
        "...",
        "\\.",
        "rows=4",
        "_col0",
        "06/01/2027",
        "2027-01-06",
        "subscriber"
      })
  void aCommentOrNoteIsNoHouseholdWhereverItIs(String note) {
    for (int count : List.of(4, 12_000)) {
      for (String list : count == 4 ? lists(count) : List.of(lines(count, n -> "h-" + n))) {
        String line = "line " + (count + 2);
        String text = "household\n" + list + note + "\n";
        assertThat(Loaded.text(text, "--segment=a").refusal()).contains(line);
        if (count == 4) {
          assertThat(Loaded.text(text + list, "--segment=a", "--remove").refusal()).contains(line);
          assertThat(erase(text).refusal()).contains(line);
        }
      }
    }
  }

  @Test
  void aShortLineAmongDigestsOrACountOfTheRowsIsNoHousehold() {
    String digests = lines(5, _ -> digest(32));
    assertThat(Loaded.text(digests + "V1\n" + digests, "--segment=a").refusal())
        .contains("line 6", "--mixed-ids");
    for (String list : List.of(lines(5, n -> "h-10" + n), lines(5, n -> "48000" + n))) {
      assertThat(Loaded.text(list + "5\n", "--segment=a").refusal()).contains("line 6");
      assertThat(Loaded.text(list + "0\n" + list, "--segment=a").refusal()).contains("line 6");
      assertThat(Loaded.text(list + "7\n", "--segment=a").saved()).hasSize(6);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "audience,subscriber",
        "TRAILER,5",
        "Report date,2027-01-06",
        "# checked,ann",
        "#cars,h-105",
        "_col0,_col1",
        "#acme/boats,h-105"
      })
  void aNoteAsWideAsARowIsNoPair(String note) {
    String text = "segment,household\n" + lines(5, n -> "cars,h-10" + n) + note + "\n";
    assertThat(Loaded.text(text).refusal()).contains("line 7", "remove the line");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRL0000006",
        "TRL0000007",
        "T000008",
        "EOF6",
        "COUNT6",
        "X0006",
        "T006",
        "CNT0006",
        "TRAILER202701080000006"
      })
  void aTrailerThatCountsTheRowsIsNoHouseholdAmongCodes(String trailer) {
    List<String> lists = new ArrayList<>(lists(6));
    lists.add(lines(6, n -> "CUS%07d".formatted(n + 1)));
    lists.add(lines(6, _ -> Long.toString(random.nextLong() >>> 13, 36)));
    for (String list : lists) {
      String text = "household\n" + list + trailer + "\n";
      assertThat(Loaded.text(text, "--segment=a").refusal()).contains("line 8", "trailer");
      assertThat(erase(text + "\n").refusal()).contains("line 8", "--mixed-ids");
      assertThat(Loaded.text(text, "--segment=a", "--mixed-ids").saved()).hasSize(7);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRL0000001 TRL0000002 TRL0000003 TRL0000004",
        "CUS0000009 CUS0000001 CUS0000007 CUS0000003",
        "US0001 DE0002 FR0003 JP0004",
        "CUS0000019 CUS0000011 CUS0000017 WEB0000003 WEB0000012",
        "h7 h8 h9 x4"
      })
  void anIdWhoseNumberIsTheCountOfRowsLoadsIfOthersAreLikeIt(String ids) {
    String text = ids.replace(' ', '\n') + "\n";
    assertThat(Loaded.text(text, "--segment=a").saved()).hasSize((int) text.lines().count());
  }

  @Test
  void aTrailerThatIsACodeAndCountsNothingIsNoHousehold() {
    assertThat(Loaded.text("CUS101\nCUS102\nCUS103\nTRL999\n", "--segment=a").pairs())
        .doesNotContain("a>TRL999");
  }

  @Test
  void aNoteOfMoreLinesThanThereAreIdsIsRefused() {
    assertThat(
            Loaded.text("h1\nh2\nIt is private.\nDo not send it.\nCall us.\n", "--segment=a")
                .refusal())
        .contains("line 3");
  }

  @Test
  void mixedIdsAreTakenOnRequestAndMarkersStillAreNot() {
    String text = "h1\nh2\nh3\nann\n";
    assertThat(Loaded.text(text, "--segment=a").refusal()).contains("--mixed-ids");
    assertThat(Loaded.text(text, "--segment=a", "--mixed-ids").saved()).endsWith("a>ann");
    assertThat(erase(text, "--mixed-ids").saved()).endsWith("ann");
    assertThat(Loaded.text(text + "\\N\n", "--segment=a", "--mixed-ids").refusal())
        .contains("missing value");
    assertThat(Loaded.text("ann\nh1\nh2\nh3\n", "--segment=a", "--columns=household").saved())
        .startsWith("a>ann");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 1 2 3",
        "7 15 230 1000",
        "1001 1002 1003 1004 A17",
        "CUST-00017 1001 1002 1003",
        "A1234 1001 1002 1003",
        "-5 17 +15550100 -300",
        "ann bob cy h4",
        "h1 h2 ann",
        "a1 b2 c3 d4",
        "ann@example.com 1001 1002 1003 _bob@example.com",
        "#1001 #1002 #1003",
        "urn:id:1 urn:id:2 urn:id:3 h4",
        "Smith Jones van~Dyke Lee",
        "1~Main~St 2~Main~St h3"
      })
  void aSmallListOfMixedIdsLoads(String ids) {
    String text = ids.replace(' ', '\n').replace('~', ' ') + "\n";
    assertThat(Loaded.text(text, "--segment=a").saved()).hasSize((int) text.lines().count());
  }

  @Test
  void randomIdsLoadThoughSomeHaveNoDigitOrStartWithMarks() {
    List<IntFunction<String>> kinds =
        List.of(
            _ -> Base64.getEncoder().encodeToString(bytes(8)),
            _ -> "x" + Base64.getUrlEncoder().encodeToString(bytes(6)),
            _ -> Base64.getUrlEncoder().withoutPadding().encodeToString(bytes(16)),
            _ -> Long.toString(random.nextLong() >>> 1, 36),
            _ -> digest(8),
            n -> Integer.toHexString(0xA0000 + n * 3),
            n -> (n % 10_000 == 4 ? "idfa:" : "") + uuid(),
            n -> n % 3 == 0 ? uuid() : digest(64),
            n -> n % 500 == 499 ? "X" + n : Integer.toString(20_000 - n));
    for (IntFunction<String> kind : kinds) {
      for (int count : List.of(5, 20_000)) {
        assertThat(Loaded.text(lines(count, kind), "--segment=a").saved()).hasSize(count);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "xXVOCxN1874XZepWvdHlOw",
        "_BTrz3IIJxME0gYRD5Gn9qJZje",
        "ID5*ndRIBtKxxiV2PlNmzlPoUNn9_kE2",
        "$device:07be621e-a6bb-aa75-8f6d-a28a22770328"
      })
  void aGeneratedIdIsNoHeaderOrNoteInAnyList(String id) {
    for (String list : lists(4)) {
      assertThat(Loaded.text(id + "\n" + list, "--segment=a").saved()).hasSize(5);
      assertThat(erase(list + id + "\n").saved()).hasSize(5);
    }
  }

  @Test
  void randomIdsOfManyLengthsMayStartWithAnyOfThem() {
    var encoder = Base64.getUrlEncoder().withoutPadding();
    String cookies = lines(50, n -> encoder.encodeToString(bytes(15 + n % 7)));
    String dashed = "--mht32kR9OgGkuIL5dSAmz-E\n";
    assertThat(Loaded.text(cookies + dashed, "--segment=a").saved()).hasSize(51);

    String numbers = lines(7_000, _ -> Integer.toHexString(random.nextInt()));
    assertThat(Loaded.text("db48dc26\n" + numbers, "--segment=a").saved()).hasSize(7_001);

    String names = "bo_k7\nann.lee\nmaria\nsam\nchen.wu12\nalice_garcia\nomar.novak88\n";
    assertThat(Loaded.text("zoe_xie85\n" + names, "--segment=a").saved()).hasSize(8);
    assertThat(Loaded.text("column0\n" + names, "--segment=a").refusal()).contains("line 1");
  }

  @Test
  void pairsThatAreWrittenByHandMayMixWordsWithShortCodes() {
    String text = "segment,household\nsports,h1\nsports,h2\nnews,h3\nnews,h4\npets,bob\n";
    assertThat(Loaded.text(text).saved()).endsWith("pets>bob");
    assertThat(Loaded.text(text.replace("news", "acme/news")).refusal()).contains("line 6");
    assertThat(Loaded.text(text + "Note,rows were left out\n").refusal()).contains("line 7");
  }

  @Test
  void aKnownSegmentOrAPathVouchesForAnUnusualHousehold() {
    String text =
        "segment,household\n"
            + lines(3_000, n -> (n % 2 == 0 ? "cars," : "new vans,") + digest(64))
            + "cars,ann\nacme/boats,7\ns1,"
            + digest(64)
            + "\ns22,bob\n#sale,"
            + digest(64);
    assertThat(Loaded.text(text).saved()).hasSize(3_005);
  }

  @Test
  void anErasureWithNoHeaderRefusesASpaceInsideALine() {
    String text = "h1 2027-01-07\nh2 2027-01-07\n";
    assertThat(erase(text).refusal()).contains("line 1", "--whole-lines");
    assertThat(erase(text, "--whole-lines").saved()).hasSize(2);
    assertThat(erase("h1\nh2\nh3\n4 Main St\n", "--whole-lines").saved()).endsWith("4 Main St");
    assertThat(erase("household\n1 Main St\n2 Main St\n").saved()).hasSize(2);
  }

  @Test
  void aHeaderWithTheShapeOfTheIdsIsNoHouseholdOnceItIsNamed() {
    assertThat(Loaded.text("0\n1\n2\n", "--segment=a", "--household-column=0").saved())
        .containsExactly("a>1", "a>2");
  }

  @Test
  void aSecondHeaderAmongWordsIsNoPair() {
    assertThat(Loaded.text("segment,household\ncars,ann\naudience,subscriber\n").pairs())
        .doesNotContain("audience>subscriber");
  }
}
