package reach.load.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Loaded;

/// Which of a folder's files are loaded, refused and skipped.
class FolderTest {
  private static final String HEADER = "segment,household\n";

  @TempDir Path folder;

  private void write(String path, String text) throws IOException {
    Files.createDirectories(folder.resolve(path).getParent());
    Files.writeString(folder.resolve(path), text);
  }

  private static String json(String household) {
    return "{\"segment\": \"a\", \"household\": \"%s\"}\n".formatted(household);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_NULL_", "__HIVE_DEFAULT_PARTITION__", "_state=TX"})
  void theRowsOfEveryPartitionAreLoaded(String partition) throws IOException {
    write("state=OH/data_0.csv", HEADER + "a,h1\n");
    write(partition + "/data_0.csv", HEADER + "a,h2\n");
    assertThat(Loaded.files(folder).saved()).containsExactlyInAnyOrder("a>h1", "a>h2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_other/0.csv", "day=1/.net/0.csv", "_more.csv", ".pairs.csv.Xa3b9"})
  void hiddenPairsAreRefused(String path) throws IOException {
    write("pairs.csv", HEADER + "a,h1\n");
    write(path, HEADER + "a,h2\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContainingAll(path, "hidden");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_log.txt", "_COMPLETE_20270106", ".venv/top_level.txt", ".cache/0.csv.lock"})
  void aHiddenFileThatNamesNoColumnsIsSkippedWithANote(String path) throws IOException {
    write("pairs.csv", HEADER + "a,h1\n");
    write(path, "started\nfinished\n");
    Loaded loaded = Loaded.files(folder);
    assertThat(loaded.saved()).containsExactly("a>h1");
    assertThat(loaded.report().notes()).singleElement().asString().contains(path, "skipped");
  }

  @ParameterizedTest
  @ValueSource(strings = {".env", ".keep", "_DONE", "_README.txt", ".pig_header", ".dvc/tmp/lock"})
  void aHiddenFileWithNoDataFilesNameIsSkippedThoughAnyTextCouldBeIds(String path)
      throws IOException {
    write("segment=cars/x.csv", "h1\n");
    write("segment=cars/" + path, "household\n");
    Loaded loaded = Loaded.files(folder);
    assertThat(loaded.saved()).containsExactly("cars>h1");
    assertThat(loaded.report().notes()).singleElement().asString().contains(path, "skipped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tech/.net", "tech/_old", "geo/_unknown/day=1"})
  void theRestOfAValueIsNoHiddenFolderWhateverItsFilesAreCalled(String value) throws IOException {
    write("segment=cars/x.csv", "household\nh1\n");
    write("segment=" + value + "/x.csv", "household\nh2\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContainingAll(value, "%2F");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "segment=cars/.hive-staging_hive_2027/-ext-10000",
        ".spark-staging-1/segment=cars",
        "_old/segment=tech/.net",
        "segment=cars/.ipynb_checkpoints"
      })
  void aStagingFolderOrAnOldCopyIsSkippedWithOneNote(String hidden) throws IOException {
    write("segment=cars/x.csv", "household\nh1\n");
    write(hidden + "/000000_0", "household\nh2\n");
    write(hidden + "/000001_0", "household\nh3\n");
    Loaded loaded = Loaded.files(folder);
    assertThat(loaded.saved()).containsExactly("cars>h1");
    assertThat(loaded.report().notes()).singleElement().asString().contains("skipped");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_SUCCESS", "_metadata", "_common_metadata", ".x.csv.crc", "._x.csv", ".DS_Store"})
  void aToolsMarksNeedNoNote(String name) throws IOException {
    write("segment=cars/x.csv", "household\nh1\n");
    write("segment=cars/" + name, "PAR1\0");
    Loaded loaded = Loaded.files(folder);
    assertThat(loaded.saved()).containsExactly("cars>h1");
    assertThat(loaded.report().notes()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pairs.csv.metadata.json | {"rows": 1}
          metadata.json           | {"columns": {"segment": "string", "household": "string"}}
          2027.meta.json          | {"segment": "string", "household": "string"}
          stats-1.json            | {"segment": "a", "households": 1}
          _manifest.json          | {"rows": 1}
          manifest.json           | {"rows": 1, "made": "2027-01-07"}
          delete_delta_1.sql      | DELETE FROM pairs
          """)
  void aDescriptionIsSkippedWithANote(String name, String text) throws IOException {
    write("pairs.csv", HEADER + "a,h1\n");
    write(name, text);
    Loaded loaded = Loaded.files(folder);
    assertThat(loaded.saved()).containsExactly("a>h1");
    assertThat(loaded.report().notes()).singleElement().asString().contains(name);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"base_1/pairs.csv", "delta_1_1/pairs.csv", "delete_delta_1.csv", "manifest.csv"})
  void pairsAreLoadedUnderANameThatATableAlsoUses(String path) throws IOException {
    write(path, HEADER + "a,h1\n");
    assertThat(Loaded.files(folder).saved()).containsExactly("a>h1");
  }

  @Test
  void jsonFilesAreLoadedIfTheyHoldRows() throws IOException {
    write("audience-000000000000.json", json("h1"));
    write("audience-000000000001.json", "");
    write("pairs.json", json("h2") + json("h3"));
    write("shipping_manifest.json", json("h4") + json("h5"));
    assertThat(Loaded.files(folder).saved())
        .containsExactlyInAnyOrder("a>h1", "a>h2", "a>h3", "a>h4", "a>h5");

    write("audience-000000000001.json", "{\"segm");
    assertThat(Loaded.files(folder).refusal()).contains("audience-000000000001.json");
  }

  @Test
  void everyListOfAPartMayBeNullIfItsExportHasLists() throws IOException {
    write("audience-0.json", "{\"household\": \"h1\", \"day\": 7}\n");
    write("audience-1.json", "{\"household\": \"h2\", \"segments\": [\"a\"]}\n");
    assertThat(Loaded.files(folder).saved()).containsExactly("a>h2");
    write("audience-1.json", json("h2"));
    assertThat(Loaded.files(folder).refusal()).contains("audience-0.json, line 1: it has");
  }

  @Test
  void oneObjectThatMayDescribeTheColumnsIsNoPair() throws IOException {
    write("pairs.csv", HEADER + "a,h1\n");
    write("types.json", json("string"));
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("types.json may hold");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          9f8e-manifest.csv | s3://b/x/1.csv;s3://b/x/2.csv;
          manifest          | 1.csv;2.csv;
          manifest.json     | {"files": [{"name": "1.csv"}, {"name": "x/2.csv"}]}
          manifest.json     | {"rows": {"1.csv": 1, "2.csv": 1}}
          """)
  void aManifestOfAnyFormIsObeyed(String name, String text) throws IOException {
    write(name, text.replace(';', '\n'));
    write("1.csv", HEADER + "a,h1\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("2.csv, which the folder");
    write("2.csv", HEADER + "a,h2\n");
    assertThat(Loaded.files(folder).saved()).containsExactlyInAnyOrder("a>h1", "a>h2");
    write("3.csv", HEADER + "a,h3\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("3.csv is not listed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ustar\00000", "ustar  \0", ""})
  void aTarArchiveOfAnyKindIsRefusedAsOne(String magic) throws IOException {
    var header = new StringBuilder("\0".repeat(512));
    header.replace(0, 5, "a.csv").replace(100, 108, "0000644\0").replace(148, 156, "010354\0 ");
    write("bundle.tar", header.replace(257, 257 + magic.length(), magic) + HEADER + "a,h1\n");
    assertThat(Loaded.files(folder).refusal()).contains("it is a tar archive");
  }

  @ParameterizedTest
  @CsvSource({"promo/day=1,promo", "top%20cars,top cars", "cars/,cars"})
  void aValidPartitionIsReadAsThatPartition(String path, String loaded) throws IOException {
    write("segment=" + path + "/x.csv", "household\nh1\n");
    assertThat(Loaded.files(folder).saved()).containsExactly(loaded + ">h1");
  }

  @Test
  void anIdThatLooksLikeAPartitionIsKeptByEscapingIt() throws IOException {
    write("segment=promo%2Fday%3D1/x.csv", "household\nh1\n");
    assertThat(Loaded.files(folder).saved()).containsExactly("promo/day=1>h1");
  }

  @Test
  void aPartitionWithUnfinishedPartsIsRefusedAndAnotherIsNot() throws IOException {
    write("day=1/part-0.csv", HEADER + "a,h1\n");
    write("day=2/part-0.csv", HEADER + "a,h2\n");
    write("_temporary/0/task_1/day=2/part-1.csv", HEADER + "a,h3\n");
    assertThat(Loaded.files(folder.resolve("day=1")).saved()).containsExactly("a>h1");
    assertThatThrownBy(() -> Loaded.files(folder.resolve("day=2")))
        .hasMessageContaining("has not finished");
  }

  @Test
  void aNestedPartitionIsJudgedByItsWholePath() throws IOException {
    write("year=1/month=1/day=8/part-0.csv", HEADER + "a,h1\n");
    write("year=1/month=2/day=8/part-0.csv", HEADER + "a,h2\n");
    write("_temporary/0/task_1/year=1/month=2/day=8/part-1.csv", HEADER + "a,h3\n");
    assertThat(Loaded.files(folder.resolve("year=1/month=1/day=8")).saved())
        .containsExactly("a>h1");
    assertThatThrownBy(() -> Loaded.files(folder.resolve("year=1/month=2/day=8")))
        .hasMessageContaining("has not finished");
    assertThatThrownBy(() -> Loaded.files(folder.resolve("year=1")))
        .hasMessageContaining("has not finished");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "day=2"})
  void anEarlierJobsSuccessDoesNotVouchForTheNext(String loaded) throws IOException {
    String staged = "_temporary/0/task_1/day=2/part-0.csv";
    write("day=2/part-0.csv", HEADER + "a,h1\n");
    write(staged, HEADER + "a,h2\n");
    write("_SUCCESS", "");
    date(staged, "2027-01-02T03:00:05Z");
    date("_SUCCESS", "2027-01-02T03:00:00Z");
    assertThat(Loaded.files(folder.resolve(loaded)).saved()).containsExactly("a>h1");

    date("_SUCCESS", "2027-01-01T03:00:00Z");
    assertThatThrownBy(() -> Loaded.files(folder.resolve(loaded)))
        .hasMessageContaining("has not finished");
  }

  @Test
  void aCopyThatHasLostItsTimesIsStillRefusedAsUnfinished() throws IOException {
    String staged = "_temporary/0/task_1/part-1.csv";
    write("part-0.csv", HEADER + "a,h1\n");
    write(staged, HEADER + "a,h2\n");
    write("_SUCCESS", "");
    date(staged, "2027-01-02T03:00:00Z");
    date("_SUCCESS", "2027-01-02T03:00:00Z");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("has not finished");
  }

  private void date(String path, String time) throws IOException {
    Files.setLastModifiedTime(folder.resolve(path), FileTime.from(Instant.parse(time)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", "\uFEFF[\r\n  "})
  void aManifestThatIsABareArrayIsObeyed(String start) throws IOException {
    write("part-0.csv", HEADER + "a,h1\n");
    write("manifest.json", start + "\"part-0.csv\", \"part-1.csv\"]");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("which the folder lacks");
    write("part-1.csv", HEADER + "a,h2\n");
    assertThat(Loaded.files(folder).saved()).containsExactlyInAnyOrder("a>h1", "a>h2");
  }

  @Test
  void twoAddressesAreOnePartOnlyIfTheirFoldersNamesMatchWhole() throws IOException {
    write("a.csv", HEADER + "a,h1\n");
    write("manifest.json", "{\"files\": [\"1/a.csv\", \"/1/a.csv\", \"s3://b/1/a.csv\"]}");
    assertThat(Loaded.files(folder).saved()).containsExactly("a>h1");
    write("manifest.json", "{\"files\": [\"1/a.csv\", \"11/a.csv\"]}");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("one file for both");
  }

  @Test
  void aHiddenManifestIsObeyedAndOneFileStandsForOnePart() throws IOException {
    write("part-0.csv", HEADER + "a,h1\n");
    write("_manifest.json", "{\"files\": [\"part-0.csv\", \"part-1.csv\"]}");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("which the folder lacks");
    write("_manifest.json", "{\"files\": [\"day=1/part-0.csv\", \"day=2/part-0.csv\"]}");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("one file for both");
  }
}
