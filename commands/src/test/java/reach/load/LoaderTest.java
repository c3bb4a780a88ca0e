package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.base.Reason;
import reach.base.Refusal;
import reach.load.folder.Inputs;

class LoaderTest {
  private static final String HEADER = "segment,household\n";
  private static final String LONG_ROW = "s".repeat(200) + ",1\n";

  /// Enough long rows that the input is not checked before it is sent.
  private static final int MANY = Inputs.CHECKED_BYTES / LONG_ROW.length() + 1;

  @TempDir Path folder;

  @Test
  void folderIsReadByContentWithoutItsMarkersAndNotes() throws IOException {
    Files.write(folder.resolve("a.csv.gz"), gzip(HEADER + "a,1\n", "a,2\n"));
    Files.write(folder.resolve("misnamed.csv"), Zstd.compress((HEADER + "b,1\n").getBytes(UTF_8)));
    Files.writeString(
        Files.createDirectory(folder.resolve("day=1")).resolve("part-00000"), HEADER + "c,1\n");
    Files.writeString(folder.resolve("part-00001"), "");
    Files.writeString(folder.resolve("_SUCCESS"), "x");
    Files.writeString(folder.resolve(".a.csv.crc"), "x");
    Files.writeString(folder.resolve("README.md"), "x");

    Loaded loaded = Loaded.files(folder);

    assertThat(loaded.saved()).containsExactlyInAnyOrder("a>1", "a>2", "b>1", "c>1");
    assertThat(loaded.report().notes()).hasSize(2).allMatch(note -> note.contains("skipped"));
  }

  @Test
  void partsOfAHiveTableAreLoaded() throws IOException {
    Files.writeString(folder.resolve("part-00000"), HEADER + "a,1\n");
    Files.writeString(folder.resolve("part-00008-14dfc2ed-661c.c000"), HEADER + "a,2\n");
    assertThat(Loaded.files(folder).saved()).containsExactlyInAnyOrder("a>1", "a>2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pairs.csv.1         | a,2
          pairs.csv.part      | a,2
          part-1.snappy.orc   | ORC
          pairs.dat           | Household ID;Segment
          xaa                 | segment,household
          events.log          | {"household": 2, "segment": "a"}
          pairs.json          | [{"household": 2, "segment": "a"}]
          export.bin          | PAR1
          """)
  void fileThatMayHoldPairsIsNeverSkippedForItsName(String name, String text) throws IOException {
    Files.writeString(folder.resolve("pairs.csv"), HEADER + "a,1\n");
    Files.writeString(folder.resolve(name), text);
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining(name + " may hold pairs");
  }

  @Test
  void descriptionsAndOldCopiesAreSkipped() throws IOException {
    Files.writeString(folder.resolve("pairs.csv"), HEADER + "a,1\n");
    Files.writeString(folder.resolve("pairs.csv.bak"), HEADER + "a,2\n");
    Files.writeString(folder.resolve("pairs.csv.md5"), "d41d8cd98f00b204e9800998ecf8427e");
    Files.writeString(folder.resolve("schema.json"), "[{\"name\": \"household\"}]");
    Files.writeString(folder.resolve("export.log"), "wrote 1 household");
    Loaded loaded = Loaded.files(folder);
    assertThat(loaded.saved()).containsExactly("a>1");
    assertThat(loaded.report().notes()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"op": "remove"}                | meta.op
          {"a": {"kind": "Delete"}}       | meta.a.kind
          [1.5, {"is_deleted": true}, 2]  | meta.is_deleted
          ["new", "removed"]              | meta
          ["removed", 1.5]                | meta
          "{'op': 'D'}"                   | meta.op
          """)
  void removalInANestedFieldIsRefused(String value, String path) {
    String row = "{\"segment\": \"a\", \"meta\": %s, \"household\": 1}\n";
    String rows = row.formatted("{\"source\": [\"web\"]}") + row.formatted(value);
    assertThat(Loaded.text(rows).refusal()).contains("line 2", "--ignore-column \"" + path + '"');
    assertThat(Loaded.text(rows, "--ignore-column", path).saved()).containsExactly("a>1", "a>1");
    assertThat(Loaded.text(rows, "--ignore-column", "meta").saved()).hasSize(2);
  }

  @Test
  void nestedRemovalInCsvIsRefused() {
    assertThat(Loaded.text("segment,household,meta.op\na,1,D\n").refusal()).contains("meta.op");
    assertThat(Loaded.text("segment,household,x\na,1,\"{\"\"is\"\":\"\"remove\"\"}\"\n").refusal())
        .contains("\"x.is\" says \"remove\"");
  }

  @Test
  void secondCopyOfAPartDoesNotStandInForAMissingOne() throws IOException {
    Files.write(folder.resolve("a-00001-of-00002.csv.gz"), gzip(HEADER + "a,1\n"));
    Files.writeString(folder.resolve("a-00001-of-00002.csv"), HEADER + "a,1\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("only 1 of its parts");
  }

  @Test
  void numbersInPathsAreOrderedByValue() throws IOException {
    for (String hour : List.of("9,add", "10,remove")) {
      Path partition = Files.createDirectory(folder.resolve("hour=" + hour.replaceAll(",.*", "")));
      Files.writeString(
          partition.resolve("0.csv"), "segment,household,op\na,1," + hour.replaceAll(".*,", ""));
    }
    assertThat(Loaded.file(folder, "--op-column=op").saved()).containsExactly("a>1", "-a>1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-9.csv part-10.csv part-100.csv",
        "2027-01-07/part-9.csv 2027-01-07/part-10.csv 2027-01-08/part-0.csv"
      })
  void changesAreReadInTheOrderThatTheirNamesMean(String names) throws IOException {
    int next = 0;
    for (String name : names.split(" ", -1)) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.writeString(folder.resolve(name), "segment,household,op\na," + next++ + ",add\n");
    }
    assertThat(Loaded.file(folder, "--op-column=op").saved()).containsExactly("a>0", "a>1", "a>2");
  }

  @Test
  void filesOfOneNameAreOneSegmentOnlyIfThatIsMeant() throws IOException {
    for (String provider : List.of("1", "2")) {
      Files.writeString(
          Files.createDirectory(folder.resolve(provider)).resolve("cars.csv"), provider);
    }
    assertThatThrownBy(() -> Loaded.file(folder, "--segment-from-name"))
        .hasMessageContainingAll("1/cars.csv", "2/cars.csv", "--merge-files");
    assertThat(Loaded.file(folder, "--segment-from-name", "--merge-files").saved())
        .containsExactlyInAnyOrder("cars>1", "cars>2");
  }

  @Test
  void changesWhoseNamesHaveTwoOrdersAreRefused() throws IOException {
    for (String name : List.of("1799000000.csv", "1798000000000.csv")) {
      Files.writeString(folder.resolve(name), "segment,household,op\na,1,add\n");
    }
    assertThatThrownBy(() -> Loaded.file(folder, "--op-column=op"))
        .hasMessageContainingAll("1799000000", "--op-column", "name the files");
    assertThat(Loaded.file(folder, "--ignore-column=op").saved()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          q.csv.metadata | hive segment household
          q.csv.done     | 9
          schema.json    | {"segment": "string", "household": "string"}
          """)
  void whatAnExportWritesBesideItsDataIsSkipped(String name, String text) throws IOException {
    Files.writeString(folder.resolve("q.csv"), HEADER + "a,1\n");
    Files.writeString(folder.resolve(name), text);
    assertThat(Loaded.files(folder).saved()).containsExactly("a>1");
  }

  @Test
  void listOfHouseholdsMayBeCalledLicense() throws IOException {
    Files.writeString(folder.resolve("license.txt"), "1\n2\n");
    assertThat(Loaded.file(folder, "--segment-from-name").saved())
        .containsExactly("license>1", "license>2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"metadata/v1.metadata.json", "data/_spark_metadata/0"})
  void onePartitionOfATableIsRefusedLikeTheTable(String log) throws IOException {
    Path partition = Files.createDirectories(folder.resolve("data/day=1"));
    Files.writeString(partition.resolve("part-0.csv"), HEADER + "a,1\n");
    Files.createDirectories(folder.resolve(log).getParent());
    Files.createFile(folder.resolve(log));
    assertThatThrownBy(() -> Loaded.files(partition)).hasMessageContaining("shows a table");
  }

  @Test
  void checksumsAndReadmeAreNoSegments() throws IOException {
    Files.writeString(folder.resolve("cars.txt"), "1\n");
    Files.writeString(folder.resolve("SHA256SUMS"), "0a1b  cars.txt\n");
    Files.writeString(folder.resolve("README.txt"), "Export 7\n");
    assertThat(Loaded.file(folder, "--segment-from-name").saved()).containsExactly("cars>1");
  }

  @Test
  void partThatUnpacksToNothingIsSkipped() throws IOException {
    Files.write(folder.resolve("part-0.csv.gz"), gzip(""));
    Files.write(folder.resolve("part-1.csv.gz"), gzip(HEADER + "a,1\n"));
    assertThat(Loaded.files(folder).saved()).containsExactly("a>1");
  }

  @Test
  void laterGzipMemberThatIsCutSavesNothing() throws IOException {
    byte[] whole = gzip(HEADER + "a,1\n", "a,2\n");
    for (int length = gzip(HEADER + "a,1\n").length + 1; length < whole.length; length++) {
      assertThat(Loaded.bytes(Arrays.copyOf(whole, length)).refusal()).startsWith("cannot read");
    }
  }

  @Test
  void zstdWithTheLongestWindowIsRead() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new ZstdOutputStream(bytes)) {
      out.write((HEADER + "a,1\n").getBytes(UTF_8));
    }
    byte[] frame = bytes.toByteArray();
    // The sixth byte holds the window's logarithm, less ten, above three bits of fraction.
    frame[5] = (byte) ((31 - 10) << 3);
    assertThat(Loaded.bytes(frame).saved()).containsExactly("a>1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_delta_log", ".hoodie", "v1.metadata.json", "_temporary", "a-1-of-2.csv"})
  void folderThatHoldsOtherThanItsCurrentRowsIsRefused(String marker) throws IOException {
    Path part = Files.writeString(folder.resolve("part-0.csv"), HEADER + "a,1\n");
    Files.createFile(folder.resolve(marker));
    assertThatThrownBy(() -> Loaded.files(folder))
        .hasMessageContaining(marker.replace("1-of-2.csv", ""));
    assertThat(Loaded.files(part).saved()).containsExactly("a>1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "base_0000002",
        "base_0000002_v0000031",
        "delta_0000001_0000001_0000",
        "delta_3_3",
        "base_4"
      })
  void transactionsOfAHiveTableAreRefused(String transaction) throws IOException {
    Path inside = Files.createDirectories(folder.resolve("day=1").resolve(transaction));
    Path part = Files.writeString(inside.resolve("000000_0"), HEADER + "a,1\n");
    assertThatThrownBy(() -> Loaded.files(folder))
        .hasMessageContainingAll(transaction, "replaced rows");
    assertThat(Loaded.files(part).saved()).containsExactly("a>1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"base_1000", "base_2027", "base_123456"})
  void transactionsOfAnImpalaTableAreRefusedWhateverTheirNumber(String transaction)
      throws IOException {
    Path inside = Files.createDirectories(folder.resolve(transaction));
    String part = "1a2b3c4d5e6f7a8b-9c0d1e2f00000000_123456789_data.0.txt";
    Files.writeString(inside.resolve(part), HEADER + "a,1\n");
    assertThatThrownBy(() -> Loaded.files(folder))
        .hasMessageContainingAll(transaction, "replaced rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"base_2027/part-0", "delta_20270101_20270102/part-0", "base_0000002"})
  void namesThatAreOnlyLikeThemAreRead(String name) throws IOException {
    Path part = folder.resolve(name);
    Files.createDirectories(part.getParent());
    Files.writeString(part, HEADER + "a,1\n");
    assertThat(Loaded.files(folder).saved()).containsExactly("a>1");
  }

  @Test
  void partitionOfAHudiTableIsRefusedWhateverItsName() throws IOException {
    Files.writeString(folder.resolve("part-0.csv"), HEADER + "a,1\n");
    Files.createFile(folder.resolve(".hoodie_partition_metadata"));
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("replaced rows");
  }

  @Test
  void folderMustMatchItsDatabricksCommits() throws IOException {
    Path old = Files.writeString(folder.resolve("part-0-tid-1-x.csv"), HEADER + "a,1\n");
    Files.createFile(folder.resolve("_started_1"));
    Files.writeString(
        folder.resolve("_committed_1"), "{\"added\":[\"part-0-tid-1-x.csv\"],\"removed\":[]}");
    assertThat(Loaded.files(folder).saved()).containsExactly("a>1");

    Files.createFile(folder.resolve("_started_2"));
    assertThat(Loaded.files(folder).saved()).containsExactly("a>1");
    Path fresh = Files.writeString(folder.resolve("part-0-tid-2-x.csv"), HEADER + "a,2\n");
    assertThatThrownBy(() -> Loaded.files(folder))
        .hasMessageContainingAll("tid-2", "not committed");

    Files.writeString(
        folder.resolve("_committed_2"),
        "{\"added\":[\"part-0-tid-2-x.csv\"],\"removed\":[\"part-0-tid-1-x.csv\"]}");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContainingAll("tid-1", "overwritten");
    Files.delete(old);
    Files.writeString(
        folder.resolve("_committed_vacuum3"), "{\"added\":[],\"removed\":[\"_committed_1\"]}");
    Files.copy(
        folder.resolve("_committed_2"),
        Files.createDirectory(folder.resolve("_old")).resolve("_committed_2"));
    assertThat(Loaded.files(folder).saved()).containsExactly("a>2");

    Files.move(fresh, folder.resolve("other.csv"));
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContainingAll("tid-2", "lacks");
  }

  @Test
  void folderMustMatchItsManifest() throws IOException {
    Files.writeString(
        folder.resolve("manifest"),
        """
        {"entries": [{"url": "s3://b/x/first"}, {"url": "s3://b/x/1", "meta": {"content_length": 23}}]}
        """);
    Files.writeString(folder.resolve("first"), HEADER + "a,1\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("lists s3://b/x/1");
    Files.writeString(folder.resolve("1"), HEADER + "a,2");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("has 21 bytes");
    Files.writeString(folder.resolve("1"), HEADER + "a,22\n");
    assertThat(Loaded.files(folder).saved()).containsExactlyInAnyOrder("a>1", "a>22");
    Files.writeString(folder.resolve("2"), HEADER + "old,1\n");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("2 is not listed");
  }

  @Test
  void pathsSupplySegmentsAndAreCheckedLikeColumns() throws IOException {
    Path partition = Files.createDirectory(folder.resolve("segment=a%2Fb"));
    Files.write(partition.resolve("v1.2.csv.gz"), gzip("1\n"));
    assertThat(Loaded.file(folder).saved()).containsExactly("a/b>1");
    assertThat(Loaded.file(folder, "--segment-from-name").saved()).containsExactly("v1.2>1");
    Files.writeString(Files.createDirectory(partition.resolve("kind=remove")).resolve("0"), "1\n");
    assertThat(Loaded.file(folder).refusal()).contains("the column \"kind\" says \"remove\"");
  }

  @Test
  void missingFileAndFolderWithoutDataAreRefused() throws IOException {
    assertThatThrownBy(() -> Loaded.files(folder.resolve("a.csv")))
        .hasMessageEndingWith("a.csv: no such file");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("holds no CSV");
    Files.writeString(folder.resolve("data_0.json"), "{}");
    assertThatThrownBy(() -> Loaded.files(folder)).hasMessageContaining("data_0.json, name them");
  }

  @Test
  void compressedFileCutAnywhereSavesNothing() throws IOException {
    String text = HEADER + "a,1\n".repeat(20);
    for (byte[] whole : List.of(gzip(text), Zstd.compress(text.getBytes(UTF_8)))) {
      for (int length = 1; length < whole.length; length++) {
        assertThat(Loaded.bytes(Arrays.copyOf(whole, length)).refusal()).contains("standard input");
      }
    }
  }

  @Test
  void smallBadFileKeepsTheOthersFromBeingSaved() throws IOException {
    Path good = Files.writeString(folder.resolve("good.csv"), HEADER + "a,1\n");
    Path bad =
        Files.writeString(
            folder.resolve("bad.csv"), HEADER + "a,1\n".repeat(2 * Batcher.MOST_PAIRS) + "a,\n");
    assertThat(Loaded.files(good, bad).refusal())
        .startsWith(bad + ", line 400002: the household is empty");
  }

  @Test
  void largeBadFileIsSavedExactlyUpToItsBadRow() throws IOException {
    Path good = Files.writeString(folder.resolve("good.csv"), HEADER + "a,1\n");
    Path bad =
        Files.writeString(folder.resolve("bad.csv"), HEADER + LONG_ROW.repeat(MANY) + "b,\nc,1\n");

    Loaded loaded = Loaded.files(bad, good);

    assertThat(loaded.pairs().size()).isEqualTo(MANY + 1);
    assertThat(loaded.report().errors())
        .containsExactly(
            ("%s, line %d: the household is empty. Its rows through line %d were saved (%,d pairs),"
                    + " and none after. Fix it, and repeat the command.")
                .formatted(bad, MANY + 2, MANY + 1, MANY),
            "Every other file was saved whole.");
  }

  @Test
  void checkCountsDistinctIdsAcrossFilesAndShowsSomePairs() throws IOException {
    Files.writeString(folder.resolve("1.csv"), HEADER + "a,1\na,1\n\"b,c\",1\n");
    Files.writeString(folder.resolve("2.csv"), HEADER + "a,1\n");
    Census census = censusOfFolder();
    assertThat(census.segments().value()).isEqualTo(2);
    assertThat(census.households().value()).isOne();
    assertThat(census.samples()).contains("segment a, household 1", "segment \"b,c\", household 1");

    Files.write(
        folder.resolve("2.csv"),
        IntStream.range(0, 1_500_000).mapToObj(i -> i == 0 ? HEADER : "a,h" + i).toList());
    census = censusOfFolder();
    assertThat(census.segments().isExact()).isTrue();
    assertThat(census.households().isExact()).isFalse();
    assertThat(census.households().value()).isBetween(1_492_000L, 1_508_000L);
  }

  private Census censusOfFolder() {
    var census = new Census();
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), Loaded.options());
    assertThat(loader.check(census, Progress.NONE).errors()).isEmpty();
    return census;
  }

  @Test
  void rowLongerThanABatchIsSplit() {
    int count = 2 * Batcher.MOST_PAIRS + 1;
    assertThat(Loaded.text("household,segments\n1," + "a|".repeat(count)).saved().size())
        .isEqualTo(count);
  }

  @Test
  void refusedBatchStopsTheLoadAndCountsOnlyWhatWasAcknowledged() {
    var batches = new AtomicInteger();
    InputStream pipe =
        new ByteArrayInputStream((HEADER + "a,1\n".repeat(5 * Batcher.MOST_PAIRS)).getBytes(UTF_8));

    LoadReport report =
        new Loader(List.of(Path.of("-")), pipe, Loaded.options())
            .load(
                (_, _) -> {
                  if (batches.incrementAndGet() == 2) {
                    throw new Refusal(Reason.UNAVAILABLE, "no log node");
                  }
                  return 1;
                },
                1,
                Progress.NONE);

    assertThat(batches).hasValue(2);
    assertThat(report.succeeded()).isFalse();
    assertThat(report.errors())
        .singleElement()
        .asString()
        .startsWith(
            "no log node. Stopped with 200,000 pairs acknowledged and 0 of 1 files complete");
  }

  @Test
  void wrongTokenLeavesNoDoubtThatNothingWasSaved() {
    InputStream pipe = new ByteArrayInputStream((HEADER + "a,1\n").getBytes(UTF_8));
    var loader = new Loader(List.of(Path.of("-")), pipe, Loaded.options());
    LoadReport report =
        loader.load(
            (_, _) -> {
              throw new Refusal(Reason.UNAUTHENTICATED, "wrong token");
            },
            1,
            Progress.NONE);
    assertThat(report.errors()).containsExactly("wrong token. Nothing was saved.");
  }

  @Test
  void longPipeIsSentInBoundedBatchesBeforeItEnds() {
    var pipe = new ByteArrayInputStream((HEADER + LONG_ROW.repeat(MANY + 1000)).getBytes(UTF_8));
    var loader = new Loader(List.of(Path.of("-")), pipe, Loaded.options());
    var largest = new AtomicInteger();
    var unreadAtFirstBatch = new AtomicInteger();

    LoadReport report =
        loader.load(
            (csv, _) -> {
              unreadAtFirstBatch.accumulateAndGet(pipe.available(), Math::max);
              return largest.accumulateAndGet(csv.length, Math::max);
            },
            1,
            Progress.NONE);

    assertThat(report.pairs()).isEqualTo(MANY + 1000);
    assertThat(largest).hasValueLessThanOrEqualTo(Batcher.MOST_BYTES);
    assertThat(unreadAtFirstBatch).hasPositiveValue();
  }

  /// One gzip member for each text, as `cat a.gz b.gz` gives.
  private static byte[] gzip(String... texts) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (String text : texts) {
      try (var out = new GZIPOutputStream(bytes)) {
        out.write(text.getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }
}
