package reach.load;

import static picocli.CommandLine.Help.Visibility.NEVER;

import de.siegmar.fastcsv.reader.CsvReader;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.api.BatchOption;
import reach.load.input.ReadOptions;

/// Reads lists of households as a load would, so that an ID which a tool has changed is refused and
/// does not silently match nobody. Use it as a picocli `@Mixin`.
public final class HouseholdFiles {
  @Option(
      names = "--household-column",
      paramLabel = "NAME",
      description = "The column of households, if the files have a header with an unusual name.")
  private @Nullable String householdColumn;

  @Option(
      names = "--whole-lines",
      description =
          "There is no header, and each line is one ID, even with spaces, commas or quotes.")
  private boolean wholeLines;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      description = "Take every row, whatever this column says.",
      showDefaultValue = NEVER)
  private List<String> ignoredColumns = new ArrayList<>();

  @Option(
      names = "--trim",
      negatable = true,
      description = "Remove or keep spaces around IDs. Default: refuse them.")
  private @Nullable Boolean trim;

  @Option(names = "--quotes", negatable = true, description = ReadOptions.QUOTES)
  private @Nullable Boolean quotes;

  @Option(names = "--ragged-rows", description = ReadOptions.RAGGED_ROWS)
  private boolean raggedRows;

  @Option(names = "--fold-case", description = "Put hexadecimal digests and UUIDs in lower case.")
  private boolean foldCase;

  @Option(names = "--mixed-ids", description = ReadOptions.MIXED_IDS)
  private boolean mixedIds;

  @Option(names = "--verbatim-ids", description = "Take IDs as written, even ones such as 1234.0.")
  private boolean verbatimIds;

  @Option(names = "--ignore-statistics", description = ReadOptions.IGNORE_STATISTICS)
  private boolean ignoreStatistics;

  @Option(names = "--unended-line", description = ReadOptions.UNENDED_LINE)
  private boolean unendedLine;

  @Option(names = "--skip-title", description = ReadOptions.SKIP_TITLE)
  private boolean skipTitle;

  /// @param save takes the households of one batch at a time, and returns a snapshot
  public LoadReport read(List<Path> paths, InputStream stdin, ToLongFunction<List<String>> save) {
    return new Loader(paths, stdin, options())
        .load(csv -> save.applyAsLong(householdsIn(csv)), 1, Progress.NONE);
  }

  /// See [ReadOptions#waivedRules].
  public Set<BatchOption> waivedRules() {
    return options().waivedRules();
  }

  private ReadOptions options() {
    var options = new ReadOptions();
    options.segment = "households";
    options.householdColumn = householdColumn;
    options.quotes = quotes;
    options.raggedRows = raggedRows;
    if (wholeLines) {
      options.columns = List.of("household");
      options.delimiter = "\0";
      options.quotes = false;
    }
    options.ignoredColumns = ignoredColumns;
    options.trim = trim;
    options.foldCase = foldCase;
    options.mixedIds = mixedIds;
    options.verbatimIds = verbatimIds;
    options.ignoreStatistics = ignoreStatistics;
    options.unendedLine = unendedLine;
    options.skipTitle = skipTitle;
    options.erasing = true;
    return options;
  }

  private static List<String> householdsIn(byte[] csv) {
    return CsvReader.builder().ofNamedCsvRecord(new String(csv, StandardCharsets.UTF_8)).stream()
        .map(row -> row.getField("household"))
        .toList();
  }
}
