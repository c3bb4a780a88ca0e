package reach.load.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.Loaded;
import reach.load.input.Input;
import reach.load.input.Ranges;
import reach.load.row.Schema;

class ParquetTest {
  private static final String MANY =
      "SELECT 's' || (i % 7) AS segment, i AS household FROM range(5000) t(i)";

  private static final int GZIP_HEADER_BYTES = 10;

  @TempDir Path folder;

  @Test
  void integerHouseholdIsTheSameAsItsText() throws Exception {
    Path parquet = write("SELECT 'a' AS segment, 123 AS household", "");
    Path csv = Files.writeString(folder.resolve("a.csv"), "segment,household\na,123\n");
    assertThat(Loaded.files(parquet, csv).saved()).containsExactly("a>123", "a>123");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATE", "TIMESTAMP", "TIMESTAMP_MS", "TIMESTAMP_NS", "TEXT"})
  void aChangeFeedIsDatedByAColumnOfDatesOrTimes(String type) throws Exception {
    LocalDate day = LocalDate.now(ZoneOffset.UTC).minusDays(3);
    String feed =
        """
        SELECT unnest(['a', 'b', 'a']) AS segment, 7 AS household,
          unnest(['update_postimage', 'delete', 'update_preimage']) AS _change_type,
          5::BIGINT AS _commit_version, '%s 23:59:59'::TIMESTAMP::%s AS _commit_timestamp"""
            .formatted(day, type);
    assertThat(
            Loaded.file(
                    write(feed, ""), "--op-column=_change_type", "--day-column=_commit_timestamp")
                .saved())
        .containsExactly("-b>7", "a>7@" + day);
  }

  @Test
  void aColumnOfVersionsThatNoRowNeedsMayHoldAnyNumber() throws Exception {
    String feed =
        "SELECT 'a' AS segment, 7 AS household, 'delete' AS op, 5::DOUBLE AS _commit_version";
    assertThat(Loaded.file(write(feed, ""), "--op-column=op").saved()).containsExactly("-a>7");
  }

  @Test
  void otherColumnsAreSearchedInOnePassThroughTheFile() throws Exception {
    String wide =
        "SELECT *, md5(household::TEXT) AS a, md5(a) AS b, md5(b) AS c FROM (" + MANY + ")";
    var bytes = ByteBuffer.wrap(Files.readAllBytes(write(wide, ", ROW_GROUP_SIZE 2048")));
    List<Long> offsets = new ArrayList<>();
    Ranges noting =
        (offset, into) -> {
          offsets.add(offset);
          Ranges.of(bytes).read(offset, into);
        };
    ParquetFile file = ParquetFile.allIn(noting, bytes.limit()).getFirst();
    List<ParquetField> fields = ParquetField.allIn(file.footer().schema);
    var columns =
        new Schema(new Input.Held("wide", bytes), Loaded.options())
            .require(fields.stream().map(ParquetField::name).toList());
    offsets.clear();

    new ParquetOthers(file, columns.others(), _ -> new BitSet(), Long.MAX_VALUE, _ -> {})
        .check(fields);

    assertThat(file.groups()).hasSize(3);
    assertThat(offsets).hasSizeGreaterThan(9).isSorted();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[7101, -7102] AS segments, 'h1' AS household",
        "'a' AS segment, 'h1' AS household, -1::TINYINT AS sign",
        "'a' AS segment, 'h1' AS household, unnest(['I', 'D']) AS chg",
        "unnest(['a', 'segment_id']) AS segment, unnest(['h1', 'household_id']) AS household",
        "unnest(['a', 'Total']) AS segment, unnest(['h1', '1']) AS household"
      })
  void removalsHeadersAndTotalsAreRefusedAsInText(String columns) throws Exception {
    assertThat(Loaded.file(write("SELECT " + columns, "")).refusal()).contains("pass --");
  }

  @Test
  void aColumnOfFixedLengthIsSearchedForRemovals() throws Exception {
    Path file = Path.of(ParquetTest.class.getResource("fixed-length-op.parquet").toURI());
    assertThat(Loaded.file(file).refusal()).contains("row 2", "delete");
  }

  @Test
  void anOpColumnDecidesEachRow() throws Exception {
    String rows = "SELECT 'a' AS segment, 1 AS household, unnest([%s]) AS action";
    Path sound = write(rows.formatted("'add', 'Delete'"), "");
    assertThat(Loaded.file(sound, "--op-column", "action").saved()).containsExactly("a>1", "-a>1");
    Path missing = write(rows.formatted("'add', NULL"), "");
    assertThat(Loaded.file(missing, "--op-column", "action").refusal()).contains("row 2");
  }

  @ParameterizedTest
  @CsvSource({
    "VARCHAR, 007",
    "BLOB, 007",
    "TINYINT, -5",
    "UTINYINT, 200",
    "USMALLINT, 65535",
    "UINTEGER, 4294967295",
    "BIGINT, 9007199254740993",
    "UBIGINT, 18446744073709551615",
    "'DECIMAL(9,0)', 1000",
    "'DECIMAL(38,0)', 12345678901234567890123456789012345678",
    "'DECIMAL(38,9)', 1200",
    "'DECIMAL(9,2)', 0",
    "UUID, 123e4567-e89b-12d3-a456-426614174000"
  })
  void idKeepsEveryDigit(String type, String id) throws Exception {
    String value = "'%s'::%s".formatted(id, type);
    Path flat = write("SELECT 1.5 AS x, %s AS Household_ID, 'a' AS Segment".formatted(value), "");
    assertThat(Loaded.files(flat).saved()).containsExactly("a>" + id);
    Path listed = write("SELECT [%s] AS segments, %s AS household".formatted(value, value), "");
    String[] options = id.startsWith("-") ? new String[] {"--allow-segment=" + id} : new String[0];
    assertThat(Loaded.file(listed, options).saved()).containsExactly(id + ">" + id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4_raw", "snappy, PARQUET_VERSION v2"})
  void commonCodecsAreRead(String codec) throws Exception {
    assertThat(Loaded.files(write(MANY, ", ROW_GROUP_SIZE 2048, COMPRESSION " + codec)).saved())
        .isEqualTo(IntStream.range(0, 5000).mapToObj(i -> "s" + i % 7 + ">" + i).toList());
  }

  @Test
  void listsMayBeEmptyOrMissingOrText() throws Exception {
    Path lists =
        write(
            "FROM (VALUES (1, ['a', 'b|c']), (2, []), (3, NULL), (4, ['d'])) t(household, segment)",
            "");
    assertThat(Loaded.files(lists).saved()).containsExactly("a>1", "b|c>1", "d>4");
    Path text = write("SELECT 1 AS household, 'a|b' AS segments", "");
    assertThat(Loaded.bytes(Files.readAllBytes(text)).saved()).containsExactly("a>1", "b>1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          FROM (VALUES ('a', 1), ('b', NULL)) t(segment, household) | row 2: the household is empty
          SELECT ['a', NULL] AS segments, 1 AS household            | row 1: the segment is empty
          SELECT 'a' AS segment, 123::DOUBLE AS household           | write it as text or integers
          SELECT {'id': 1} AS segment, 1 AS household               | write it as text or integers
          SELECT 'a' AS segment, 1.5 AS household                   | the fraction 1.5
          SELECT 'a' AS segment, unhex('0001') AS household         | "household" is binary
          SELECT 'a' AS segment, '1 ' AS household                  | --trim
          SELECT 'a' AS segment, 1 AS household, 'remove' AS kind   | --ignore-column "kind"
          SELECT ['a:-1'] AS segments, 1 AS household               | mark of removal
          SELECT 'a' AS audience, 1 AS household                    | it has the columns "audience"
          """)
  void badFileSavesNothingAndIsExplained(String query, String message) throws Exception {
    assertThat(Loaded.files(write(query, "")).refusal()).contains(message);
  }

  @Test
  void aColumnOfTypeJsonIsReadAsJsonLinesAre() throws Exception {
    String lists = "('[\"a\", \"b,\\u0063\", 7]'), ('[]'), ('null'), (NULL), ('\"d\"')";
    String query = "SELECT '\"h\"'::JSON AS household, s::JSON AS segments FROM (VALUES %s) t(s)";
    assertThat(Loaded.files(write(query.formatted(lists), "")).saved())
        .containsExactly("a>h", "b,c>h", "7>h", "d>h");
    Path items = write("SELECT 1::JSON AS household, ['\"a\"'::JSON] AS segment", "");
    assertThat(Loaded.files(items).saved()).containsExactly("a>1");
    assertThat(Loaded.files(write(query.formatted("('[{\"id\": 1}]')"), "")).refusal())
        .contains("\"segments\" holds nested values");
  }

  /// Each number is a chunk's unpacked size. Hadoop ends a long block with an empty chunk.
  @ParameterizedTest
  @ValueSource(strings = {"900", "300|600", "500 400", "500 300 0|100", "100|400 400 0"})
  void aBlockOfHadoopsLz4MayHaveSeveralChunks(String blocks) throws IOException {
    byte[] page = "household".repeat(100).getBytes(ISO_8859_1);
    var packed = ByteBuffer.allocate(2 * page.length);
    int from = 0;
    for (String block : blocks.split("\\|", -1)) {
      int[] chunks = Arrays.stream(block.split(" ", -1)).mapToInt(Integer::parseInt).toArray();
      packed.putInt(IntStream.of(chunks).sum());
      for (int size : chunks) {
        var lz4 = LZ4Factory.safeInstance().fastCompressor();
        byte[] chunk = size == 0 ? new byte[0] : lz4.compress(page, from, size);
        packed.putInt(chunk.length).put(chunk);
        from += size;
      }
    }
    assertThat(
            ParquetCodecs.unpack(
                CompressionCodec.LZ4, packed.flip(), page.length, ByteBuffer::allocate))
        .isEqualTo(ByteBuffer.wrap(page));
  }

  @Test
  void longListsSpanBatches() throws Exception {
    Path file =
        write("SELECT i AS household, range(i, 3 * i) AS segments FROM range(300) t(i)", "");
    assertThat(Loaded.files(file).saved())
        .isEqualTo(
            IntStream.range(0, 300)
                .boxed()
                .flatMap(i -> IntStream.range(i, 3 * i).mapToObj(s -> s + ">" + i))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void codecThatIsNotShippedIsNamed(int column) throws Exception {
    Path path = write("SELECT 'a' AS segment, 'h' AS household, 'text' AS note", "");
    byte[] file =
        ParquetBytes.withFooter(
            Files.readAllBytes(path),
            footer ->
                footer
                    .row_groups
                    .getFirst()
                    .columns
                    .get(column)
                    .meta_data
                    .setCodec(CompressionCodec.LZO));
    assertThat(Loaded.bytes(file).refusal()).contains("LZO");
    if (column == 2) {
      assertThat(Loaded.bytes(file, "--ignore-column=note").saved()).containsExactly("a>h");
    }
  }

  @Test
  void brotliIsRead() throws Exception {
    assertThat(Loaded.files(write(MANY, ", COMPRESSION brotli")).saved())
        .isEqualTo(Loaded.files(write(MANY, "")).saved());
  }

  @Test
  void fileThatIsCutShortSavesNothing() throws Exception {
    Path file = write(MANY, "");
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
    assertThat(Loaded.files(file).refusal()).startsWith("cannot read " + file);
  }

  /// Parquet need not carry checksums, so damage may change an ID. It must not end the process.
  @Test
  void damageToAnyByteOfASnappyFileEndsInAReport() throws Exception {
    byte[] whole =
        Files.readAllBytes(
            write("SELECT i AS household, ['a', 'b' || i] AS segments FROM range(5) t(i)", ""));
    List<String> errors = new ArrayList<>();
    for (int i = 0; i < whole.length; i++) {
      byte[] damaged = whole.clone();
      damaged[i] ^= 0x10;
      errors.addAll(Loaded.bytes(damaged).report().errors());
    }
    assertThat(errors)
        .allMatch(error -> error.endsWith("Nothing was saved."))
        .anyMatch(error -> error.contains("does not unpack to its stated size"));
  }

  @Test
  void gzipPageWithAWrongChecksumIsRefusedBeforeTheLibraryReadsIt() throws Exception {
    byte[] whole =
        Files.readAllBytes(write("SELECT 'a' AS segment, 1 AS household", ", COMPRESSION gzip"));
    List<String> errors = new ArrayList<>();
    int page = new String(whole, ISO_8859_1).indexOf("\37\213\10");
    for (int at = page + GZIP_HEADER_BYTES; at < page + GZIP_HEADER_BYTES + 16; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 1;
      errors.add(Loaded.bytes(damaged).refusal());
    }
    assertThat(errors).allMatch(error -> error.contains("a page's gzip is damaged"));
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 24, 32})
  void dictionaryIndicesMayHaveAnyWidth(int bits) throws Exception {
    assertThat(Loaded.bytes(ParquetBytes.eightHouseholds(bits), "--segment=a").saved())
        .isEqualTo(IntStream.range(0, 8).mapToObj(i -> "a>h" + i).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'household': 'x', 'segment': 'y'} AS referrer, 'a' AS segment, 'h' AS household",
        "[{'household': 'x'}, {'household': 'z'}] AS kin, 'h' AS household, ['a'] AS segment",
        "MAP {'k': 'v'} AS tags, {'a': {'segment': 'y'}} AS b, 'a' AS segment, 'h' AS household",
        "{'id': 'x'} AS home, 'a' AS \"segment.id\", 'h' AS \"household.id\""
      })
  void onlyTheTopLevelColumnIsReadWhateverSharesItsName(String columns) throws Exception {
    assertThat(Loaded.files(write("SELECT " + columns, "")).saved()).containsExactly("a>h");
  }

  @Test
  void emptyRowGroupIsPassedOver() throws Exception {
    byte[] file = Files.readAllBytes(write("SELECT ['a', 'b'] AS segments, 1 AS household", ""));
    assertThat(Loaded.bytes(ParquetBytes.withFooter(file, ParquetBytes::addEmptyGroup)).saved())
        .containsExactly("a>1", "b>1");
  }

  @Test
  void filesThatWereJoinedAreAllRead() throws Exception {
    var joined = new ByteArrayOutputStream();
    for (String columns :
        List.of(
            "'a' AS segment, 'PAR1PAR1' AS household",
            "'b' AS segment, 'PAR1PAR2' AS household",
            "3 AS household, ['c'] AS segments")) {
      byte[] file = Files.readAllBytes(write("SELECT " + columns, ", COMPRESSION uncompressed"));
      // Some writers leave bytes before the footer that it does not list.
      joined.writeBytes(ParquetBytes.withGap(file, columns.startsWith("3") ? 0 : 100_000));
    }
    assertThat(Loaded.bytes(joined.toByteArray()).saved())
        .containsExactly("a>PAR1PAR1", "b>PAR1PAR2", "c>3");
  }

  @Test
  void fileThatWasCutAndThenJoinedToAnotherSavesNothing() throws Exception {
    byte[] file = ParquetBytes.eightHouseholds(8);
    var joined = new ByteArrayOutputStream();
    joined.write(file, 0, file.length - 10);
    joined.writeBytes(file);
    assertThat(Loaded.bytes(joined.toByteArray(), "--segment=a").refusal()).contains("cut short");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'op': 'D'}                     | meta.op
          {'source': {'kind': 'remove'}}  | meta.source.kind
          [{'is_deleted': true}]          | meta.is_deleted
          ['new', 'removed']              | meta
          MAP {'ttl': 5}                  | meta.ttl
          MAP {'kind': 'delete'}          | meta
          '{"op": "D"}'                   | meta.op
          """)
  void removalInANestedFieldIsRefused(String value, String path) throws Exception {
    Path file = write("SELECT 'a' AS segment, 1 AS household, %s AS meta".formatted(value), "");
    assertThat(Loaded.files(file).refusal()).contains("--ignore-column \"%s\"".formatted(path));
    assertThat(Loaded.file(file, "--ignore-column", path).saved()).containsExactly("a>1");
    assertThat(Loaded.file(file, "--ignore-column", "meta").saved()).containsExactly("a>1");
  }

  @Test
  void pageThatDoesNotMatchItsChecksumSavesNothing() throws Exception {
    byte[] file = ParquetBytes.eightHouseholds(8);
    file[new String(file, ISO_8859_1).indexOf("h4")] ^= 1;
    assertThat(Loaded.bytes(file, "--segment=a").refusal()).contains("checksum");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"'auto/1', auto/1, a>auto/3", "808464432, 0000, a>842018864"})
  void valueOutsideTheStatedBoundsSavesNothing(String id, String stored, String damaged)
      throws Exception {
    String query = "SELECT 'a' AS segment, %s AS household".formatted(id);
    byte[] file = Files.readAllBytes(write(query, ", COMPRESSION uncompressed"));
    file[new String(file, ISO_8859_1).indexOf(stored) + stored.length() - 1] ^= 2;
    assertThat(Loaded.bytes(file).refusal()).contains("seems damaged");
    assertThat(Loaded.bytes(file, "--ignore-statistics").saved()).containsExactly(damaged);
  }

  @Test
  void damagedCountOfRowsDropsNone() throws Exception {
    byte[] whole = ParquetBytes.eightHouseholds(8);
    for (int stated : List.of(0, 7, 9)) {
      for (int total : List.of(8, stated)) {
        byte[] file =
            ParquetBytes.withFooter(
                whole,
                footer -> footer.setNum_rows(total).row_groups.getFirst().setNum_rows(stated));
        assertThat(Loaded.bytes(file, "--segment=a").refusal()).contains("bad Parquet");
      }
    }
  }

  @Test
  void removalAmongLongerWordsIsRefused() throws Exception {
    String status = "if(i = 4000, 'unsubscribed', 'opted in and confirmed, ' || i) AS status";
    Path file =
        write(
            "SELECT 'a' AS segment, i AS household, %s FROM range(5000) t(i)".formatted(status),
            "");
    assertThat(Loaded.files(file).refusal()).contains("row 4001", "--ignore-column \"status\"");
  }

  @ParameterizedTest
  @CsvSource({"true,false", "1,0", "chr(89),chr(78)"})
  void consentMayBeAKeyOfAMap(String yes, String no) throws Exception {
    String query =
        "SELECT 'a' AS segment, i AS household, if(i = 7, NULL, MAP {'gap': NULL, 'owner': %2$s, 'consent': if(i < %3$d, %1$s, %2$s)}) AS properties FROM range(3000) t(i)";
    Path sound = write(query.formatted(yes, no, 3000), ", ROW_GROUP_SIZE 2048");
    assertThat(Loaded.file(sound).saved()).hasSize(3000);
    Path bad = write(query.formatted(yes, no, 2999), ", ROW_GROUP_SIZE 2048");
    assertThat(Loaded.file(bad).refusal()).contains("properties.consent");
    assertThat(Loaded.file(bad, "--ignore-column=properties.consent").saved()).hasSize(3000);
  }

  @Test
  void onlyRemovalsMayLackConsent() throws Exception {
    String query =
        "SELECT 'a' AS segment, i AS household, i < 3000 AS consent, if(i < %d, 'add', 'remove') AS op FROM range(5000) t(i)";
    Path sound = write(query.formatted(3000), ", ROW_GROUP_SIZE 2048");
    assertThat(Loaded.file(sound, "--op-column=op").saved()).hasSize(5000);
    Path bad = write(query.formatted(3001), ", ROW_GROUP_SIZE 2048");
    assertThat(Loaded.file(bad, "--op-column=op").refusal()).contains("consent");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd", "gzip", "brotli", "lz4", "uncompressed"})
  void removalInLongTextIsRefusedWhateverThePageSize(String codec) throws Exception {
    // The first has a dictionary, and the second has none.
    for (String varying : List.of("i % 20", "i")) {
      String query =
          "SELECT '{kind=' || if(i = 4999, 'remove', 'add') || ', note=' || repeat('text ', 40) || (%s) || '}' AS meta FROM range(5000) t(i)"
              .formatted(varying);
      Path path = write(query, ", ROW_GROUP_SIZE 2048, COMPRESSION " + codec);
      try (Ranges bytes = Ranges.of(path)) {
        ParquetFile file = ParquetFile.allIn(bytes, Files.size(path)).getFirst();
        var columns =
            new Schema(new Input.Held("", ByteBuffer.allocate(0)), Loaded.options())
                .require(List.of("meta", "segment", "household"))
                .others();
        var row = new AtomicLong();
        var others = new ParquetOthers(file, columns, _ -> new BitSet(), 1000, row::set);
        assertThatThrownBy(() -> others.check(ParquetField.allIn(file.footer().schema)))
            .hasMessageContaining("\"meta.kind\" says \"remove\"");
        assertThat(row).hasValue(5000);
      }
    }
  }

  @Test
  void partitionThatMayHaveLostItsSlashesIsRefused() throws Exception {
    Path below = Files.createDirectories(folder.resolve("segment=acme/auto/1"));
    Path file = Files.move(write("SELECT 1 AS household", ""), below.resolve("part.0.parquet"));
    assertThat(Loaded.files(folder).refusal()).contains("acme/auto/1", "%2F");
    assertThat(Loaded.file(file, "--segment=acme/auto/1").saved()).containsExactly("acme/auto/1>1");
  }

  @Test
  void partitionThatFastparquetDidNotDeclareMayBePartOfAnId() throws Exception {
    String note = ", KV_METADATA {pandas: '{\"x\": NaN, \"partition_columns\": [%s]}'}";
    String segment = "{\"name\": \"segment\"}";
    Path file = Files.createDirectories(folder.resolve("segment=demo/age=25")).resolve("p.parquet");
    Files.move(write("SELECT 1 AS household", note.formatted(segment)), file);
    assertThat(Loaded.files(folder).refusal()).contains("demo/age=25");

    Files.delete(file);
    String both = note.formatted(segment + ", {\"name\": \"age\"}");
    Files.move(write("SELECT 1 AS household", both), file);
    assertThat(Loaded.files(folder).saved()).containsExactly("demo>1");
  }

  @Test
  void partitionsSupplyTheirColumn() throws Exception {
    String query = "FROM (VALUES ('a/b c+', 1, 5), ('d', 2, 6)) t(segment, household, day)";
    Path table = write(query, ", PARTITION_BY (day, segment), OVERWRITE");
    assertThat(Loaded.files(table).saved()).containsExactlyInAnyOrder("a/b c+>1", "d>2");
  }

  private Path write(String query, String options) throws SQLException, IOException {
    Path file = Files.createTempFile(folder, "pairs", ".parquet");
    try (var duckdb = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duckdb.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, options));
    }
    return file;
  }
}
