package reach.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Paths and first lines that could be read in two ways.
class AmbiguousNamesTest {
  @TempDir Path folder;

  private void write(String path) throws IOException {
    Files.writeString(
        Files.createDirectories(folder.resolve(path)).resolve("x.csv"), "household\nh1\n");
  }

  @Test
  void aPartitionBelowAnotherMayBeMoreOfItsValue() throws IOException {
    write("segment=demo/age=25");
    assertThat(Loaded.files(folder).pairs()).doesNotContain("demo>h1");
    assertThat(Loaded.file(folder, "--ignore-column=age").saved()).containsExactly("demo>h1");
  }

  @ParameterizedTest
  @CsvSource({
    "segment=a%2fb/country=us,x.csv,a/b>h1",
    "segment=a/country=us,part-00000-0a1b2c3d-1111-2222-3333-444444444444.c000.csv,a>h1",
    "segment=a/country=us,000000_0,a>h1"
  })
  void aWriterThatEscapesMayHaveAnyPartitions(String path, String name, String pair)
      throws IOException {
    write(path);
    Files.move(folder.resolve(path, "x.csv"), folder.resolve(path, name));
    assertThat(Loaded.files(folder).saved()).containsExactly(pair);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "auto/1",
        "7101",
        "2027",
        "auto/day=1",
        "age=25/day=1",
        "year=2020",
        "day=monday",
        "2027-01-07/auto",
        "20011905",
        "20270107/55/66"
      })
  void foldersBelowAPartitionMayBeMoreOfItsValue(String below) throws IOException {
    write("segment=acme/" + below);
    assertThat(Loaded.files(folder).refusal()).contains("could be \"acme\" or \"acme/");
    assertThat(Loaded.file(folder, "--partition-subfolders").saved()).containsExactly("acme>h1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "day=1/more",
        "year=2027/month=1",
        "made=2027-01-07/country=us",
        "2027-01-07",
        "20270107",
        "2027/01/07/13",
        "HIVE_UNION_SUBDIR_1"
      })
  void daysAndOtherPartitionsBelowAPartitionAreNoPartOfItsValue(String below) throws IOException {
    write("source=a/exports/segment=acme/" + below);
    assertThat(Loaded.files(folder).saved()).containsExactly("acme>h1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Opt-outs 2027-01-07\nhh_id;date\nh1;2027-01-07\nh2;2027-01-07\n",
        "# exported 2027-01-07\nh1|2027-01-07\nh2|2027-01-07\n",
        "# exported 2027-01-07\nh1\nh2\n",
        "v2\nh1|a1\nh2|a2\n",
        "household\nh1|20270105\nh1|20270106\nh2|20270105\nh2|20270106\n",
        "household\nh1|web\nh1|app\nh2|web\nh2|app\nh3|web\nh3|app\n",
        "household\nh1;7\nh2;8\n",
        "household\nh1|2027-01-07\nh2|\nh3|2027-01-07\n",
        "household\nh1|1799353538\nh2|1799353538\nh3|1799353539\n",
        "household\nh1|2027-01-07\nh2|2027-01-07\n"
      })
  void aRowOrATitleIsNotTakenForAHousehold(String text) {
    assertThat(Loaded.text(text, "--segment=a").refusal())
        .containsAnyOf("--columns", "--delimiter");
  }

  @Test
  void manyNamesBeforeABarAreNoProviders() {
    var text = new StringBuilder("household\n");
    for (int row = 0; row < 300; row++) {
      text.append("h").append(row / 3).append('|').append(1799353538 + row).append('\n');
    }
    assertThat(Loaded.text(text.toString(), "--segment=a").refusal()).contains("--delimiter");
  }

  @ParameterizedTest
  @CsvSource({
    "h1;,--trim,h1",
    "h1|,--trim,h1",
    "auth0|1,--trim,auth0|1",
    "h1;7,'--delimiter=,',h1;7"
  })
  void oneColumnKeepsItsIds(String row, String option, String id) {
    assertThat(Loaded.text("household\n" + row + "\n", "--segment=a", option).saved())
        .containsExactly("a>" + id);
  }
}
