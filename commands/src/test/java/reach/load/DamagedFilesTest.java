package reach.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reach.load.folder.Inputs;
import reach.load.input.ReadOptions;

class DamagedFilesTest {
  private static final String TEXT = "segment,household\na,h-10\na,h-21\n";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void largeCompressedInputThatFailsItsChecksumSavesNothing(boolean gzip) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream out =
        gzip ? storingGzip(bytes) : new ZstdOutputStream(bytes).setChecksum(true)) {
      out.write("segment,household\n".getBytes(UTF_8));
      var random = new Random(1);
      for (byte[] id = new byte[180]; bytes.size() <= Inputs.CHECKED_BYTES; ) {
        random.nextBytes(id);
        out.write(("a,h" + Base64.getEncoder().encodeToString(id) + "\n").getBytes(UTF_8));
      }
    }
    byte[] file = bytes.toByteArray();
    LoadReport whole = Loaded.bytes(file).report();
    assertThat(whole.errors()).isEmpty();
    assertThat(whole.pairs()).isGreaterThan(100_000);
    file[file.length - (gzip ? 8 : 4)] ^= 1;
    assertSendsNothing(Loaded.bytes(file));
    assertSendsNothing(Loaded.files(Files.write(folder.resolve("pairs"), file)));
  }

  @Test
  void largeParquetFileWithDamageNearItsEndSavesNothing() throws Exception {
    Path path =
        parquet(
            "SELECT 'a' AS segment, 'h' || i || repeat('x', 200) AS household FROM range(100000, 280000) t(i)");
    byte[] file = Files.readAllBytes(path);
    assertThat(file.length).isGreaterThan(Inputs.CHECKED_BYTES);
    file[new String(file, ISO_8859_1).indexOf("h279000")] ^= 1;
    assertSendsNothing(Loaded.files(Files.write(path, file)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void replacementRefusesTextThatIsCutInsideItsLastLine(String encoding) {
    Charset charset = Charset.forName(encoding);
    for (String end : List.of("\n", "\r\n", "\n\n ")) {
      byte[] whole = ("\uFEFF" + TEXT.strip() + end).getBytes(charset);
      assertThat(replacing(whole).saved()).containsExactly("a>h-10", "a>h-21");
    }
    byte[] cut = ("\uFEFF" + TEXT.substring(0, TEXT.length() - 2)).getBytes(charset);
    assertThat(replacing(cut).refusal()).contains("line 3", "may be cut short");
    assertThat(replacing(cut, "--unended-line").saved()).containsExactly("a>h-10", "a>h-2");
    assertThat(Loaded.bytes(cut).saved()).containsExactly("a>h-10", "a>h-2");
  }

  @Test
  void replacementPassesOverNoFileThatHasNoBytes() throws IOException {
    Files.writeString(folder.resolve("cars.csv"), "h1\n");
    Files.createFile(folder.resolve("boats.csv"));
    ReadOptions options = Loaded.options("--segment-from-name");
    options.setReplacing(true);
    var loader = new Loader(List.of(folder), InputStream.nullInputStream(), options);
    assertThat(loader.segmentsWithoutPairs(loader.check(new Census(), Progress.NONE)))
        .containsExactly("boats");

    Files.createFile(folder.resolve("cars.csv.gz"));
    assertThatThrownBy(() -> new Loader(List.of(folder), InputStream.nullInputStream(), options))
        .hasMessageContaining("cars.csv.gz has no bytes");
  }

  @Test
  void anyLoadRefusesALastIdThatIsUnendedAndShorterThanAllOthers() {
    var text = new StringBuilder("segment,household");
    for (int id = 10_000; id < 30_000; id++) {
      text.append("\na,h").append(id);
    }
    String cut = text.substring(0, text.length() - 1);
    assertThat(Loaded.text(cut).refusal()).contains("line 20001", "may be cut short");
    for (String whole : List.of(text.toString(), cut + "\n", cut + "\na,h30000")) {
      assertThat(Loaded.text(whole).saved()).hasSizeGreaterThanOrEqualTo(20_000);
    }
    assertThat(Loaded.text(cut, "--unended-line").saved()).hasSize(20_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--remove", "--op-column=do"})
  void removalRefusesALastIdThatIsUnended(String option) {
    String cut = "do,segment,household\nRemove,a,1500\nRemove,a,15";
    String other = "--ignore-column=do";
    assertThat(Loaded.text(cut, option, other).refusal()).contains("line 3", "--unended-line");
    assertThat(Loaded.text(cut, option, other, "--unended-line").saved()).endsWith("-a>15");
    assertThat(Loaded.text("segment,household,do\na,15,remove", option, other).saved())
        .containsExactly("-a>15");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"segment,h", "segment,househ", "Segment,Househ", "\uFEFFsegment,househol"})
  void joinedFilesThatAreCutInsideASecondHeaderAreRefused(String cut) {
    String rows = "segment,household\na,7\na,15\n";
    assertThat(Loaded.text(rows + cut).refusal()).contains("header", "--unended-line");
    assertThat(Loaded.text(rows + "a,h").saved()).contains("a>h");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "segment,household"})
  void lineThatIsNoRowSaysNothingOfTheHouseholdsLengths(String line) {
    String rows = "segment,household\n" + "a,100400\n".repeat(200) + line;
    assertThat(Loaded.text(rows).report().succeeded()).isTrue();
    assertThat(Loaded.text(rows + "\na,100401\na,1004").refusal()).contains("--unended-line");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,999\na,1000\na,100",
        "a,1502\na,15\na,1503\na,16",
        "a,15\na,150",
        "a,1500\na,151\na,1501\na,15",
        "a,1500\n \n,\na,1501\na,15",
        "a,7\nsegment,household\na,1500\na,1501\na,15"
      })
  void removalRefusesAnUnendedListOfMixedLengths(String rows) {
    assertThat(Loaded.text("segment,household\n" + rows, "--remove").refusal())
        .contains("--unended-line");
  }

  @Test
  void removalTakesAnUnendedListOfOneLengthThoughItsLastIdMayHaveBeenLonger() {
    String cut = "segment,household\na,999\na,100";
    assertThat(Loaded.text(cut, "--remove").saved()).containsExactly("-a>999", "-a>100");
  }

  @Test
  void textThatIsCutAtALineEndIsRefusedIfItIsCompressed() throws IOException {
    var packed = new ByteArrayOutputStream();
    try (OutputStream out = storingGzip(packed)) {
      out.write(TEXT.getBytes(UTF_8));
    }
    byte[] cut = Arrays.copyOf(packed.toByteArray(), packed.toString(ISO_8859_1).indexOf("a,h-21"));
    assertThat(replacing(cut).refusal()).contains("cut short");
  }

  private static void assertSendsNothing(Loaded loaded) {
    assertThat(loaded.pairs().size()).isZero();
    assertThat(loaded.refusal()).containsPattern("(?i)corrupt|checksum|damaged");
  }

  private static Loaded replacing(byte[] bytes, String... arguments) {
    ReadOptions options = Loaded.options(arguments);
    options.setReplacing(true);
    return Loaded.of(new Loader(List.of(Path.of("-")), new ByteArrayInputStream(bytes), options));
  }

  private static OutputStream storingGzip(OutputStream out) throws IOException {
    return new GZIPOutputStream(out) {
      {
        def.setLevel(Deflater.NO_COMPRESSION);
      }
    };
  }

  private Path parquet(String query) throws SQLException {
    Path file = folder.resolve("pairs.parquet");
    try (var duckdb = DriverManager.getConnection("jdbc:duckdb:");
        var statement = duckdb.createStatement()) {
      statement.execute(
          "COPY (%s) TO '%s' (FORMAT parquet, COMPRESSION uncompressed)".formatted(query, file));
    }
    return file;
  }

  @Test
  void aPartOfNoBytesOrWithOnlyItsChecksumLeftReplacesNothing() throws IOException {
    ReadOptions options = Loaded.options();
    options.setReplacing(true);
    Supplier<Loader> open =
        () -> new Loader(List.of(folder), InputStream.nullInputStream(), options);
    Files.writeString(folder.resolve("part-00001.csv"), TEXT);
    Files.createFile(folder.resolve("part-00000.csv"));
    Files.writeString(folder.resolve(".part-00001.csv.crc"), "crc");
    assertThat(open.get().check(new Census(), Progress.NONE).succeeded()).isTrue();

    Path checksum = Files.writeString(folder.resolve(".part-00002.csv.crc"), "crc");
    assertThatThrownBy(open::get).hasMessageContaining("part-00002.csv is missing");
    Files.delete(checksum);

    Files.writeString(folder.resolve("p-0-of-2.csv"), TEXT);
    Files.createFile(folder.resolve("p-1-of-2.csv"));
    assertThatThrownBy(open::get).hasMessageContaining("p-1-of-2.csv has no bytes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "('a', 'h1', true), ('a', 'h2', false)) t(segment, household, flag)",
        "('a', 'h1', 1.0), ('a', 'h2', 0.0)) t(segment, household, flag)",
        "('a', 'h1', 1::DOUBLE), ('a', 'h2', 0::DOUBLE)) t(segment, household, flag)",
        "('a', 'h1', 1::FLOAT), ('a', 'h2', -1::FLOAT)) t(segment, household, sign)",
        "('a', 'h1', 1.0), ('a', 'h2', -1.0)) t(segment, household, sign)",
        "('cars', 'h1'), ('cars Count', '1')) t(segment, household)",
        "('String', 'UInt64'), ('cars', '4100')) t(segment, household)",
        "('cars', 'h1'), ('audience', 'uid')) t(segment, household)",
        "('cars', 'h1'), ('Total', '1')) t(segments, household)",
        "('cars', '4100200 2027-01-05')) t(segment, household)"
      })
  void parquetWithRowsThatAreNoAddsIsRefused(String rows) throws Exception {
    assertThat(Loaded.file(parquet("SELECT * FROM (VALUES " + rows)).refusal()).contains("pass --");
  }

  @Test
  void aFlagThatIsWrittenAsAFloatIsRefusedAndAScoreIsNot() {
    String text = "segment,household,flag\na,h1,1.0\na,h2,0.0\na,h3,\n";
    assertThat(Loaded.text(text).refusal()).contains("has only 0, 1");
    assertThat(Loaded.text(text + "a,h4,NaN\n").refusal()).contains("has only 0, 1");
    assertThat(Loaded.text(text + "a,h4,0.5\n").saved()).hasSize(4);
  }

  @Test
  void aFractionInAnotherColumnIsNoId() throws Exception {
    Path file = parquet("SELECT 'a' AS segment, 'h1' AS household, 1.50 AS indicator");
    assertThat(Loaded.file(file).saved()).containsExactly("a>h1");
  }
}
