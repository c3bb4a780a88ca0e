package reach.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import reach.load.input.ReadOptions;

/// The result of a load into memory.
///
/// @param pairs what was sent, each as `segment>household`, after a minus sign if it is removed,
///   and before `@day` if it has one
public record Loaded(List<String> pairs, LoadReport report) {
  public static Loaded text(String text, String... options) {
    return bytes(text.getBytes(UTF_8), options);
  }

  public static Loaded bytes(byte[] bytes, String... options) {
    return of(new Loader(List.of(Path.of("-")), new ByteArrayInputStream(bytes), options(options)));
  }

  public static Loaded files(Path... paths) {
    return of(new Loader(List.of(paths), InputStream.nullInputStream(), options()));
  }

  public static Loaded file(Path path, String... options) {
    return of(new Loader(List.of(path), InputStream.nullInputStream(), options(options)));
  }

  /// Its pairs are the households alone.
  public static Loaded erase(String text, String... options) {
    List<String> erased = new ArrayList<>();
    LoadReport report =
        CommandLine.populateCommand(new HouseholdFiles(), options)
            .read(
                List.of(Path.of("-")),
                new ByteArrayInputStream(text.getBytes(UTF_8)),
                households -> {
                  erased.addAll(households);
                  return 1;
                });
    return new Loaded(erased, report);
  }

  public static ReadOptions options(String... arguments) {
    return CommandLine.populateCommand(new ReadOptions(), arguments);
  }

  static Loaded of(Loader loader) {
    List<String> pairs = new ArrayList<>();
    LoadReport report =
        loader.load((csv, day) -> save(csv, day == null ? "" : "@" + day, pairs), 1, Progress.NONE);
    return new Loaded(pairs, report);
  }

  /// The pairs of a load that must have succeeded.
  public List<String> saved() {
    assertThat(report.errors()).isEmpty();
    assertThat(report.pairs()).isEqualTo(pairs.size());
    return pairs;
  }

  /// The message of a load that must have failed and sent nothing.
  public String refusal() {
    assertThat(report.succeeded()).isFalse();
    assertThat(pairs).isEmpty();
    assertThat(report.errors()).singleElement().asString().endsWith(". Nothing was saved.");
    return report.errors().getFirst();
  }

  private static String sign(NamedCsvRecord row) {
    return row.findField("op").filter("remove"::equals).isPresent() ? "-" : "";
  }

  static long save(byte[] csv, List<String> pairs) {
    return save(csv, "", pairs);
  }

  private static long save(byte[] csv, String day, List<String> pairs) {
    CsvReader.builder().ofNamedCsvRecord(new String(csv, UTF_8)).stream()
        .forEach(
            row ->
                pairs.add(
                    sign(row) + row.getField("segment") + ">" + row.getField("household") + day));
    return pairs.size();
  }
}
