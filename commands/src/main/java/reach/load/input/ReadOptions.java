package reach.load.input;

import static picocli.CommandLine.Help.Visibility.NEVER;
import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import reach.api.AllowedSegment;
import reach.api.BatchOption;
import reach.api.Waiver;

/// What the user has said about the inputs. Whatever is null is read from each input.
public final class ReadOptions {
  /// The help of `--unended-line`, for each command that has it.
  public static final String UNENDED_LINE =
      "Take a last line with no line end, though it may be cut short.";

  @Option(names = "--remove", description = "Remove the files' pairs instead of adding them.")
  public boolean remove;

  @Option(
      names = "--op-column",
      paramLabel = "NAME",
      description =
          "The column that says add, remove or delete, or Delta's _change_type. The last row for a pair wins.")
  public @Nullable String opColumn;

  @Option(
      names = "--day-column",
      paramLabel = "NAME",
      description = "The column of dates or times from which each pair expires.")
  public @Nullable String dayColumn;

  @Option(
      names = "--segment-column",
      paramLabel = "NAME",
      description = "The column of segments, if it has an unusual name.")
  public @Nullable String segmentColumn;

  @Option(
      names = "--household-column",
      paramLabel = "NAME",
      description = "The column of households, if it has an unusual name.")
  public @Nullable String householdColumn;

  @Option(
      names = "--columns",
      paramLabel = "NAME",
      split = ",",
      description = "The columns of text that has no header, such as segment,household.")
  public @Nullable List<String> columns;

  @Option(
      names = "--segment",
      paramLabel = "ID",
      description = "The files hold only households, which are all in this segment.")
  public @Nullable String segment;

  @Option(
      names = "--segment-from-name",
      description = "The same, with each file's name as its segment, less the extension.")
  public boolean segmentFromName;

  @Option(
      names = "--merge-files",
      description = "With --segment-from-name, files of one name are meant as one segment.")
  public boolean mergeFiles;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      description = "Take every row, whatever this column says.",
      showDefaultValue = NEVER)
  public List<String> ignoredColumns = new ArrayList<>();

  @Option(
      names = "--delimiter",
      paramLabel = "C",
      description = "What separates columns: a character or `tab`. Default: as in the header.")
  public @Nullable String delimiter;

  @Option(
      names = "--list-separator",
      paramLabel = "C",
      description = "The segment column holds lists, with this between segments.")
  private @Nullable String listSeparator;

  @Option(
      names = "--quotes",
      negatable = true,
      description = "Whether \" quotes a cell. Default: it does, unless it seems to swallow rows.")
  public @Nullable Boolean quotes;

  @Option(
      names = "--ragged-rows",
      description = "Rows may lack cells at their end, or have extra empty ones.")
  public boolean raggedRows;

  @Option(
      names = "--trim",
      negatable = true,
      description = "Remove or keep spaces around IDs. Default: refuse them, unless in the header.")
  public @Nullable Boolean trim;

  @Option(
      names = "--fold-case",
      description = "Put households that are hexadecimal digests or UUIDs in lower case.")
  public boolean foldCase;

  @Option(
      names = "--upper-case",
      description = "The same in upper case, for a cluster that has them so.")
  public boolean upperCase;

  @Option(
      names = "--mixed-ids",
      description =
          "Take a household that is unlike the others, though it may be a header, a note or a changed ID.")
  public boolean mixedIds;

  @Option(
      names = "--allow-segment",
      paramLabel = "ID",
      description = "This segment is meant, though it looks like a mistake, as NA does.",
      showDefaultValue = NEVER)
  public Set<String> allowedSegments = new HashSet<>();

  @Option(
      names = "--verbatim-ids",
      description = "Accept IDs such as 1234.0, NULL or [a]. Digests still get the cluster's form.")
  public boolean verbatimIds;

  @Option(
      names = "--partition-subfolders",
      description = "The folders below a partition such as segment=cars/ are no part of its value.")
  public boolean partitionSubfolders;

  @Option(
      names = "--ignore-statistics",
      description =
          "Take Parquet values that lie outside the least and greatest that the file states.")
  public boolean ignoreStatistics;

  @Option(names = "--unended-line", description = UNENDED_LINE)
  public boolean unendedLine;

  @Option(
      names = "--skip-title",
      description = "What is above the header is a title, though it may be a row.")
  public boolean skipTitle;

  public boolean replacing;
  public boolean erasing;
  public String replacedPrefix = "";

  /// Says that what the inputs lack will be dropped, so that a sign of a cut is refused.
  public void setReplacing(boolean replacing) {
    this.replacing = replacing;
  }

  /// Says that all the segments under a prefix are replaced, so that a row outside it is refused.
  public void setReplacedPrefix(String prefix) {
    replacedPrefix = prefix;
  }

  /// Whether the user has said that each line is one ID.
  public boolean hasWholeLines() {
    return columns != null && columns.size() == 1;
  }

  public boolean needsLineEnd() {
    return replacing && !unendedLine;
  }

  /// Refuses options that make no sense.
  public void check() {
    require(!remove || opColumn == null, "give --remove or --op-column, not both");
    require(
        !remove || dayColumn == null, "a removal has no day, so --remove takes no --day-column");
    require(!foldCase || !upperCase, "give --fold-case or --upper-case, not both");
    Character between = delimiter();
    require(
        between == null || "\"\r\n".indexOf(between) < 0,
        "the delimiter cannot be a quote or a line break");
    require(segment == null || !segmentFromName, "give --segment or --segment-from-name, not both");
    require(
        !namesSegment() || (segmentColumn == null && listSeparator == null),
        "--segment and --segment-from-name are for files with no column of segments");
    var _ = listSeparator();
  }

  /// The rules on IDs that the user has waived, which a gateway must waive too.
  public Set<BatchOption> waivedRules() {
    if (verbatimIds) {
      return Set.of(BatchOption.VERBATIM_IDS);
    }
    return Boolean.FALSE.equals(trim) ? Set.of(BatchOption.PADDED_IDS) : Set.of();
  }

  /// Those, and the segments that the user has allowed.
  public Set<Waiver> waivers() {
    Set<Waiver> all = new HashSet<>(waivedRules());
    allowedSegments.forEach(id -> all.add(new AllowedSegment(id)));
    return all;
  }

  /// Whether any row may remove its pair.
  public boolean mayRemove() {
    return remove || opColumn != null;
  }

  /// Whether adds and removals mix, so that the order of rows matters.
  public boolean isOrdered() {
    return opColumn != null;
  }

  /// Whether the segment comes from an option, and not from the data.
  public boolean namesSegment() {
    return segment != null || segmentFromName;
  }

  public @Nullable Character delimiter() {
    return character(delimiter, "--delimiter");
  }

  public @Nullable Character listSeparator() {
    return character(listSeparator, "--list-separator");
  }

  private static @Nullable Character character(@Nullable String value, String option) {
    if (value == null) {
      return null;
    }
    if (value.equals("tab") || value.equals("\\t")) {
      return '\t';
    }
    require(value.length() == 1, option + " takes one character, or `tab`");
    return value.charAt(0);
  }
}
