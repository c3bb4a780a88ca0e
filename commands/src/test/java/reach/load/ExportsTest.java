package reach.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.folder.Inputs;

/// The lists, columns, IDs and file names that other tools write.
class ExportsTest {
  private static final String LISTS = "household,segments\n";
  private static final String ONE_NAME = "h1,\"Autos,Luxury\"\n";

  @TempDir Path folder;

  private void write(String path, String text) throws IOException {
    Files.createDirectories(folder.resolve(path).getParent());
    Files.writeString(folder.resolve(path), text);
  }

  private static String json(String segments) {
    return "{\"household\": \"h1\", \"segments\": " + segments.replace('\'', '"') + "}\n";
  }

  private static LoadReport erase(String text) {
    var in = new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    return new HouseholdFiles().read(List.of(Path.of("-")), in, _ -> 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          ['Autos, Luxury', 'b']  @ Autos, Luxury
          ['a', 'b']              @ Autos, Luxury
          ['Autos | Sport', 'b']  @ Autos | Luxury
          """)
  void aSegmentAloneAmongArraysIsNotSplit(String array, String name) {
    String alone = json("'" + name + "'");
    for (String text : List.of(json(array) + alone, alone + json(array))) {
      assertThat(Loaded.text(text).refusal()).contains(name, "one segment or several");
      assertThat(Loaded.text(text, "--list-separator=;").saved()).hasSize(3).contains(name + ">h1");
    }
    String csv = "household\tsegments\nh1\t" + array + "\nh2\t" + name + "\n";
    assertThat(Loaded.text(csv).refusal()).contains(name, "one segment or several");
  }

  @Test
  void listsInBracketsGoWithOthersThatReadInOneWay() {
    assertThat(Loaded.text(json("['a, b', 'c']") + json("'d'") + json("'e|f'")).saved())
        .containsExactly("a, b>h1", "c>h1", "d>h1", "e>h1", "f>h1");
    assertThat(Loaded.text(json("[]") + json("'a,b'")).saved()).hasSize(2);
    assertThat(Loaded.text(LISTS + "h1,\"[a, b]\"\nh2,c,d\n").saved()).hasSize(4);
    assertThat(Loaded.text(LISTS + "h1,\"[a, b]\"\nh2,\"c,d\"\n", "--list-separator=,").saved())
        .hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({
    "part-0.csv,part-1.csv,a|b",
    "part-10.csv,part-9.csv,'a,b'",
    "state=OH/000000_0,state=TX/000000_0,'\"[a, b]\"'",
    "0a1b2c3d-face-4222.csv,9f8e7d6c-1b2c-4aaa.csv,a;b"
  })
  void thePartsOfAnExportAgreeOnTheirLists(String first, String second, String list)
      throws IOException {
    write(first, LISTS + "h2," + list + "\n");
    write(second, LISTS + ONE_NAME);
    assertThat(Loaded.files(folder).refusal()).contains("Autos,Luxury", "--list-separator");
  }

  @Test
  void aSmallPartIsNotSavedBeforeALargeOneContradictsIt() throws IOException {
    write("part-0.csv", LISTS + ONE_NAME);
    String row = "h2,a|" + "b".repeat(200) + "\n";
    write("part-1.csv", LISTS + row.repeat(Inputs.CHECKED_BYTES / 200));
    assertThat(Loaded.files(folder).refusal()).contains("Autos,Luxury");
  }

  @Test
  void partsWithTwoSeparatorsAreFirstAdvisedToLoadApart() throws IOException {
    write("vendor=acme/a.csv", LISTS + "h1,a|b\n");
    write("vendor=zenith/a.csv", LISTS + "h2,c;d\n");
    assertThat(Loaded.files(folder).refusal())
        .containsSubsequence("one by one", "--list-separator", "part of IDs");
  }

  @Test
  void eachExportHasItsOwnSeparator() throws IOException {
    write("acme2027.csv", LISTS + "h1,a|b\n");
    write("zenith2027.csv", LISTS + "h2,\"c,d\"\n");
    write("north/part-0.csv", LISTS + "h3,e;f\n");
    write("south/part-0.csv", LISTS + "h4,\"[g, h]\"\n");
    for (String part : List.of("west/part-0.csv", "west/part-1.csv")) {
      write(part, LISTS + "h5,\"i,j\"\n");
    }
    assertThat(Loaded.files(folder).report().errors()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "__$operation,1",
    "SYS_CHANGE_OPERATION,D",
    "_fivetran_active,false",
    "dbt_valid_to,2026-12-01",
    "_dlt_valid_to,2026-12-01",
    "header__change_oper,D",
    "_hoodie_operation,D",
    "OPERATION$,D",
    "scd_is_current,0"
  })
  void aToolsColumnOfChangesIsIgnoredOnlyOnRequest(String name, String value) {
    String text = "%s,segment,household\n%s,a,h1\n".formatted(name, value);
    assertThat(Loaded.text(text).refusal()).contains("--ignore-column \"" + name);
    assertThat(Loaded.text(text, "--ignore-column", name).saved()).containsExactly("a>h1");
  }

  @Test
  void otherColumnsThatEndAlikeLoad() {
    String names = "call_to_action,last_active,_fivetran_synced,dbt_valid_from,price_change";
    assertThat(Loaded.text("segment,household," + names + "\na,h1,1,2,3,4,5\n").saved()).hasSize(1);
  }

  @Test
  void rowsThatAnUnusualFlagEndsAreNoAdds() {
    assertThat(Loaded.text("segment,household,flag\na,h1,1\na,h2,0\n").pairs())
        .doesNotContain("a>h2");
    String json = "{\"segment\":\"a\",\"household\":\"h1\",\"valid\":%s}\n";
    assertThat(Loaded.text(json.formatted(true) + json.formatted(false)).refusal())
        .contains("--ignore-column");
    assertThat(Loaded.text("segment,household,homeowner\na,h1,1\na,h2,0\n").saved()).hasSize(2);
    assertThat(Loaded.text("segment,household,flag\na,h1,1\na,h2,1\n").saved()).hasSize(2);
  }

  @Test
  void rowsThatAllLackConsentAreNoAdds() {
    assertThat(Loaded.text("segment,household,consent\na,h1,false\na,h2,false\n").pairs())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"has_consent,N,Y", "opt_in,0.0,1.0", "is_excluded,1,0", "cancelled,true,false"})
  void aFlagWithOneValueIsRefusedOnlyWhereItEndsRowsThatWouldBeAdded(
      String name, String ends, String keeps) {
    String text = "segment,household," + name + "\na,h1,#\na,h2,#\n";
    String ended = text.replace("#", ends);
    assertThat(Loaded.text(ended).refusal()).contains("--ignore-column \"" + name);
    assertThat(Loaded.text(ended, "--ignore-column", name).saved()).hasSize(2);
    assertThat(Loaded.text(text.replace("#", keeps)).saved()).hasSize(2);
    assertThat(Loaded.text(ended, "--remove").report().errors()).isEmpty();
    String removal = "segment,household,op,%s\na,h1,remove,%s\n".formatted(name, ends);
    assertThat(Loaded.text(removal, "--op-column", "op").report().errors()).isEmpty();
    assertThat(erase("household,%s\nh1,%s\n".formatted(name, ends)).errors()).isEmpty();
  }

  @Test
  void aPartitionWithoutConsentIsRefused() throws IOException {
    write("consent=true/part-0.csv", "segment,household\na,h1\n");
    write("consent=false/part-0.csv", "segment,household\na,h2\n");
    assertThat(Loaded.files(folder).pairs()).isEmpty();
    assertThat(Loaded.files(folder.resolve("consent=false")).refusal())
        .contains("--ignore-column \"consent");
  }

  @ParameterizedTest
  @CsvSource({
    "type,ID,0",
    "flag,10,0",
    "grade,ABCD,4",
    "flag,012,3",
    "homeowner,01,2",
    "tier,AD,2",
    "type,AD,0"
  })
  void codesAreJudgedOverAllThePartsOfAnExport(String name, String codes, int pairs)
      throws IOException {
    for (int part = 0; part < codes.length(); part++) {
      char code = codes.charAt(part);
      write("by/%s=%s/part-0.csv".formatted(name, code), "segment,household\na,h" + part + "\n");
      write(
          "cut/part-" + part + ".csv",
          "segment,household,%s\na,h%d,%s\n".formatted(name, part, code));
    }
    for (Path export : List.of(folder.resolve("by"), folder.resolve("cut"))) {
      assertThat(Loaded.files(export).pairs()).hasSize(pairs);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"segment\":\"a\",\"household\":\"h1\",\"#\":{\"valid\":0}}\n",
        "segment,household,#.valid\na,h1,false\n",
        "segment,household,#\na,h1,{'valid': false}\n"
      })
  void aNestedFlagEndsRowsUnlessItsParentIsItsSubject(String text) {
    assertThat(Loaded.text(text.replace("#", "meta")).refusal())
        .contains("--ignore-column \"meta.valid");
    assertThat(Loaded.text(text.replace("#", "address")).saved()).hasSize(1);
  }

  @Test
  void aSegmentNamedNoneIsNotDroppedWhereASeparatorKeepsNamesWhole() {
    String text = "household,segment\nh1,Cat|Dog\nh2,None\n";
    assertThat(Loaded.text(text, "--list-separator=^").refusal()).contains("--allow-segment");
    assertThat(Loaded.text(text, "--list-separator=^", "--allow-segment=None").saved()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "1,0,\\N",
    "1,0,NULL",
    "TRUE,FALSE,NA",
    "Y,N,U",
    "true,false,1",
    "Yes,No,Pending",
    "1,0,.",
    "true,false,undefined"
  })
  void aGapOrASecondSpellingHidesNoFlag(String yes, String no, String odd) {
    for (String name : List.of("consent", "flag")) {
      String text =
          "segment,household,%s\na,h1,%s\na,h2,%s\na,h3,%s\n".formatted(name, yes, no, odd);
      assertThat(Loaded.text(text).refusal()).contains("--ignore-column");
    }
  }

  @Test
  void rowsThatSayAddButAllLackConsentAreRefused() {
    String text = "segment,household,op,consent\na,h1,add,false\n";
    assertThat(Loaded.text(text, "--op-column", "op").report().errors()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "segment,household,consent,op\na,h1,#,add\na,h2,false,remove\n",
        """
        {"segment":"a","household":"h1","consent":#,"op":"add"}
        {"segment":"a","household":"h2","consent":false,"op":"remove"}
        """
      })
  void onlyRemovalsMayLackConsent(String text) {
    assertThat(Loaded.text(text.replace("#", "true"), "--op-column=op").saved()).hasSize(2);
    assertThat(Loaded.text(text.replace("#", "false"), "--op-column=op").refusal())
        .contains("--ignore-column \"consent");
  }

  @Test
  void aPartitionWithoutConsentMayHoldOnlyRemovals() throws IOException {
    write("consent=false/part-0.csv", "segment,household,op\na,h1,remove\n");
    assertThat(Loaded.file(folder, "--op-column=op").saved()).hasSize(1);
    write("consent=false/part-0.csv", "segment,household,op\na,h1,remove\na,h2,add\n");
    assertThat(Loaded.file(folder, "--op-column=op").refusal()).contains("consent");
  }

  @ParameterizedTest
  @CsvSource({
    "marketing_consent,false,true",
    "consent_status,denied,granted",
    "consent,Not Given,pending",
    "consent,0,-1",
    "consent,No,Ask again",
    "opt_in_status,N,Y",
    "hasGdprConsent,0,1"
  })
  void consentHasManySpellings(String name, String no, String other) {
    String text = "segment,household," + name + "\na,h1,%s\na,h2,%s\n";
    assertThat(Loaded.text(text.formatted(no, no)).refusal()).contains(name);
    assertThat(Loaded.text(text.formatted(other, no)).refusal()).contains(name);
    assertThat(Loaded.text(text.formatted(other, other)).saved()).hasSize(2);
    assertThat(Loaded.text(text.formatted(no, no), "--remove").saved()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "do_not_sell,true,false",
    "DoNotSellOrShare,1,0",
    "limit_ad_tracking,Y,N",
    "do_not_sell,1,9",
    "status,Cancelled,active",
    "consent,FALSCH,WAHR",
    "consent,non,oui",
    "valid,FAUX,VRAI",
    "valid,0,-1",
    "excluded,-1,0",
    "subscribed,0,maybe",
    "in_segment,N,ask again",
    "excluded,1,maybe"
  })
  void soHaveOtherEndings(String name, String ends, String keeps) {
    String text = "segment,household," + name + "\na,h1,%s\na,h2,%s\n";
    assertThat(Loaded.text(text.formatted(keeps, ends)).refusal()).contains(name);
    assertThat(Loaded.text(text.formatted(keeps, keeps)).saved()).hasSize(2);
    assertThat(Loaded.text(text.formatted(ends, ends), "--remove").saved()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "do_not_call,true,false",
    "order_status,cancelled,paid",
    "valid,0,12",
    "tier_code,A,D",
    "party,D,I",
    "age_group,A,D"
  })
  void theseEndNoRow(String name, String first, String second) {
    String text = "segment,household,%s\na,h1,%s\na,h2,%s\n".formatted(name, first, second);
    assertThat(Loaded.text(text).saved()).hasSize(2);
  }

  @Test
  void aVagueNameDoesNotExplainALogOfChanges() {
    assertThat(Loaded.text("segment,household,record_class\na,h1,I\na,h2,U\na,h3,D\n").refusal())
        .contains("record_class");
    assertThat(Loaded.text("segment,household,op_group_cd\na,h1,A\na,h2,D\n").refusal())
        .contains("op_group_cd");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"segment\":\"a\",\"household\":\"h1\",\"consent\":#.0}\n",
        "{\"segment\":\"a\",\"household\":\"h1\",\"meta\":{\"consent\":#.0}}\n",
        "segment,household,properties\na,h1,\"{\"\"consent\"\": #, \"\"cars\"\": 0}\"\n"
      })
  void consentMayBeAnyKindOfNumber(String text) {
    assertThat(Loaded.text(text.replace("#", "0")).refusal()).contains("consent");
    assertThat(Loaded.text(text.replace("#", "1")).saved()).hasSize(1);
  }

  @Test
  void aNoToSomethingElseEndsNoRow() {
    String names = "sms_consent,needs_consent,double_opt_in,loan,status";
    assertThat(Loaded.text("segment,household," + names + "\na,h1,N,N,N,denied,declined\n").saved())
        .hasSize(1);
  }

  @Test
  void aColumnOfChangeCodesIsRefusedWhateverItsName() {
    assertThat(Loaded.text("segment,household,chg\na,h1,I\na,h2,D\n").refusal())
        .contains("--ignore-column \"chg");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s  -",
        "%s -",
        "%s *-",
        "%s  mail.txt",
        "SHA2-256(stdin)= %s",
        "SHA256 (-) = %s"
      })
  void aChecksumProgramsLineIsNoHousehold(String form) {
    String lines =
        form.replace("%s", "0a".repeat(32)) + "\n" + form.replace("%s", "b1".repeat(32)) + "\n";
    assertThat(erase(lines).errors()).singleElement().asString().contains("sha256sum");
    assertThat(Loaded.text(lines, "--segment=a", "--verbatim-ids").saved()).hasSize(2);
  }

  @Test
  void anErasureIsAdvisedAnOptionThatItHas() {
    assertThat(erase("household\nh1;7\nh2;8\n").errors())
        .singleElement()
        .asString()
        .contains("--whole-lines")
        .doesNotContain("--delimiter");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "remove,removed,removal,delete,deleted,del,drop,dropped,exit",
        "exited,expire,expired,inactive,unsubscribe,unsubscribed,optout,opt-out,opt_out",
        "opted_out,revoke,revoked",
        "gdpr_delete,OP_DELETE,sms_opt_out"
      })
  void everyWordForARemovalIsRefused(String words) {
    for (String word : words.split(",", -1)) {
      assertThat(Loaded.text("segment,household,why\na,h1," + word + "\n").refusal())
          .contains(word);
    }
  }
}
