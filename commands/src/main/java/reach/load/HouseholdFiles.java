package reach.load;

import de.siegmar.fastcsv.reader.CsvReader;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import reach.api.BatchOption;
import reach.load.input.ReadOptions;

/// Reads lists of households as a load would, so that an ID which a tool has changed is refused and
/// does not silently match nobody. Use it as a picocli `@Mixin`.
public final class HouseholdFiles {
  private static final List<String> OPTIONS_OF_A_LOAD =
      List.of(
          "--household-column",
          "--ignore-column",
          "--trim",
          "--quotes",
          "--ragged-rows",
          "--fold-case",
          "--mixed-ids",
          "--verbatim-ids",
          "--ignore-statistics",
          "--unended-line",
          "--skip-title");

  private final ReadOptions options = new ReadOptions();

  @Mixin final CommandSpec shared = CommandSpec.create();

  @Option(
      names = "--whole-lines",
      description =
          "There is no header, and each line is one ID, even with spaces, commas or quotes.")
  private boolean wholeLines;

  public HouseholdFiles() {
    CommandSpec ofLoad = CommandSpec.forAnnotatedObject(options);
    OPTIONS_OF_A_LOAD.stream().map(ofLoad::findOption).forEach(shared::addOption);
  }

  /// @param save takes the households of one batch at a time, and returns a snapshot
  public LoadReport read(List<Path> paths, InputStream stdin, ToLongFunction<List<String>> save) {
    return new Loader(paths, stdin, options())
        .load((csv, _) -> save.applyAsLong(householdsIn(csv)), 1, Progress.NONE);
  }

  /// See [ReadOptions#waivedRules].
  public Set<BatchOption> waivedRules() {
    return options().waivedRules();
  }

  private ReadOptions options() {
    options.segment = "households";
    options.erasing = true;
    if (wholeLines) {
      options.columns = List.of("household");
      options.delimiter = "\0";
      options.quotes = false;
    }
    return options;
  }

  private static List<String> householdsIn(byte[] csv) {
    return CsvReader.builder().ofNamedCsvRecord(new String(csv, StandardCharsets.UTF_8)).stream()
        .map(row -> row.getField("household"))
        .toList();
  }
}
