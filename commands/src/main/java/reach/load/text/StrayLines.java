package reach.load.text;

import static reach.load.row.PairCheck.isTotal;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;
import reach.load.row.ColumnNames;
import reach.load.row.IdColumns;
import reach.load.row.Ids;
import reach.load.row.Subtotals;

/// Refuses a line of text that has a row's width, and yet may be a comment, a closing note or a
/// second header. It is known by being unlike the first rows.
final class StrayLines {
  /// A stream starts with few rows, so its shape is learned until it has this many households.
  private static final int ENOUGH_HOUSEHOLDS = 100;

  /// In a shorter file of pairs, a new segment is no sign of anything.
  private static final int FEWEST_BESIDE_SEGMENTS = 4;

  private static final int FEWEST_ABOVE_COUNT = 3;
  private static final int CELLS_COMPARED = 500;

  /// The labels with which programs start a closing record.
  private static final Pattern TRAILER =
      Pattern.compile("(?i)(trl|trlr|trailer|eof|ftr|footer)[\\W_]?\\d+");

  private final IdColumns columns;
  private final ReadOptions options;
  private final ColumnNames columnNames = new ColumnNames();
  private final Subtotals subtotals = new Subtotals();
  private final SequencedSet<String> households = new LinkedHashSet<>();
  private final SequencedSet<String> firstCells = new LinkedHashSet<>();
  private final Set<String> firstStems = new HashSet<>();
  private boolean allStartAsComments = true;

  /// Null if rows have several cells, as a line with too much then has too many.
  private final @Nullable DoubleLines doubleLines;

  private final boolean startsWithTypes;

  /// Whether a space would rather set a date or a remark apart than be part of an ID.
  private final boolean refusesSpaces;

  /// The one household of each segment in the first rows, or an empty one if it has several.
  private final Map<String, String> householdBySegment = new HashMap<>();

  private ListShape shape;
  private String lastSegment = "";
  private String lastHousehold = "";
  private long rows;

  StrayLines(TextHeader header, ReadOptions options) {
    this.columns = header.columns();
    this.options = options;
    refusesSpaces = options.erasing && header.line() == 0 && options.columns == null;
    header.cells(columns.household()).stream()
        .filter(household -> !header.names().contains(household))
        .forEach(households::add);
    shape = new ListShape(households);
    header.cells(0).stream().distinct().limit(CELLS_COMPARED).forEach(this::learnFirstCell);
    doubleLines = header.names().size() == 1 ? new DoubleLines(header) : null;
    startsWithTypes = header.line() > 0 && startsWithTypes(header);
    for (CsvRecord row : header.sample()) {
      if (row.getFieldCount() > Math.max(columns.segment(), columns.household())) {
        householdBySegment.merge(
            Ids.unpadded(row.getField(columns.segment())),
            Ids.unpadded(row.getField(columns.household())),
            (one, other) -> one.equals(other) ? one : "");
      }
    }
  }

  /// Whether the first row is a second line of the header, as in `String,UInt64`.
  private static boolean startsWithTypes(TextHeader header) {
    List<String> households = header.cells(header.columns().household());
    List<String> segments = header.cells(header.columns().segment());
    return ListShape.mayBeHeader(households)
        && (ColumnNames.isType(households.getFirst())
            || (households.size() > FEWEST_BESIDE_SEGMENTS
                && ListShape.mayBeHeader(segments)
                && segments.lastIndexOf(segments.getFirst()) == 0
                && !segments.getFirst().contains("/")));
  }

  private void learnFirstCell(String cell) {
    if (firstCells.add(cell)) {
      firstStems.add(IdShape.stem(cell));
      allStartAsComments &= IdShape.isComment(cell);
    }
  }

  /// Judges a list, all of whose lines are in the sample.
  void checkWhole(TextHeader header) {
    if (header.names().size() == 1
        && columns.isStored(columns.household())
        && !(options.verbatimIds || options.mixedIds || options.erasing)
        && ListShape.mayBeMessage(header.cells(0), !options.replacing || header.line() > 0)) {
      throw new BadInput(
          "it starts with %s and has no line like an ID, so it may be the message of a failed export; export it again, or pass --mixed-ids if its lines are IDs"
              .formatted(BadInput.quote(header.cells(0).getFirst())));
    }
  }

  /// @param written the row's household
  /// @param segment its cell for the segment, or the one that the path or an option gives
  /// @param below may wait for a stream's next row, so it is asked only of a line in doubt
  void check(CsvRecord row, String written, String segment, Lookahead below) {
    String household = Ids.unpadded(written);
    if (refusesSpaces && household.indexOf(' ') >= 0) {
      throw refusal(row, written, "has a space, so it may be more than an ID", "--whole-lines");
    }
    if (options.verbatimIds) {
      return;
    }
    String first = row.getField(0);
    if (rows < ENOUGH_HOUSEHOLDS && !first.isBlank()) {
      learnFirstCell(Ids.unpadded(first));
    }
    if ((isTotal(first) || isComment(first))
        && !isAllowed(first)
        && (columns.holdsId(0) || marksItsRow(first, segment, below))) {
      throw refusal(
          row,
          written,
          isTotal(first) ? "looks like a row of totals" : "looks like a comment",
          columns.segment() == 0 ? "--allow-segment " + BadInput.quote(first) : "--mixed-ids");
    }
    if (subtotals.includes(segment, household) && !options.allowedSegments.contains(segment)) {
      throw refusal(
          row, written, "looks like a row of totals", "--allow-segment " + BadInput.quote(segment));
    }
    if (columns.isStored(columns.household()) && !options.mixedIds) {
      checkHousehold(row, written, household, segment, below);
      checkOneId(row, written, household, below);
    }
    lastSegment = segment;
    lastHousehold = household;
    rows++;
  }

  private void checkHousehold(
      CsvRecord row, String written, String household, String segment, Lookahead below) {
    if (columnNames.standsOut(columns.isStored(columns.segment()) ? segment : "", household)) {
      throw refusal(row, written, "looks like the header of a joined file", "--mixed-ids");
    }
    if (rows == 0 && startsWithTypes) {
      throw refusal(row, written, "looks like a second line of the header", "--mixed-ids");
    }
    if (households.size() < ENOUGH_HOUSEHOLDS && households.add(household)) {
      shape = new ListShape(households);
    }
    if (rows > 0 && !isOfTheList(segment) && isTrailer(household) && !below.hasNext()) {
      throw refusal(
          row, written, "is unlike the other rows, so it may be a trailer", "--mixed-ids");
    }
    boolean mayBeComment = columns.household() == 0 && IdShape.isComment(household);
    if ((mayBeComment || !isOfTheList(segment))
        && shape.isOdd(household, rows)
        && !isSaidToBeAnId(household)
        && (mayBeComment || !(isAmongFirstRows(segment, household) || isByHand(household)))) {
      throw refusal(
          row,
          written,
          "is unlike the other rows, so it may be a comment, a note or the header of a joined file",
          "--mixed-ids");
    }
  }

  private void checkOneId(CsvRecord row, String written, String household, Lookahead below) {
    if (!options.hasWholeLines()
        && DoubleLines.hasTwoColumns(household)
        && (doubleLines != null || shape.isOdd(household, rows))) {
      throw refusal(row, written, "may be two columns", "keep only the ID", "--mixed-ids");
    }
    if (doubleLines != null
        && doubleLines.isSeam(
            household,
            shape,
            lastHousehold,
            () -> below.peek().map(next -> Ids.unpadded(next.getField(0))).orElse(""))) {
      throw refusal(
          row,
          written,
          "may be two lines, where files were joined with no line end",
          "split it",
          "--mixed-ids");
    }
  }

  /// Whether it has a trailer's label or count, and no other ID has that label. A random code may
  /// spell either, but hardly with zeros.
  private boolean isTrailer(String household) {
    return (hasTrailersLabel(household) || countsRows(household))
        && (household.contains("00") || !shape.isAsRandom(household))
        && !IdShape.stem(lastHousehold).equals(IdShape.stem(household))
        && households.stream()
            .noneMatch(
                id -> !id.equals(household) && IdShape.stem(id).equals(IdShape.stem(household)));
  }

  private static boolean hasTrailersLabel(String id) {
    return !id.isEmpty() && "TEF".indexOf(id.charAt(0)) >= 0 && TRAILER.matcher(id).matches();
  }

  /// As `X0006` does below six codes. IDs that number their rows, as `h-9` and `h-10` may, do not.
  private boolean countsRows(String id) {
    if (rows < FEWEST_ABOVE_COUNT || !RowCount.ends(id, rows)) {
      return false;
    }
    int label = RowCount.labelLength(id);
    return !(label == RowCount.labelLength(lastHousehold)
            && id.regionMatches(0, lastHousehold, 0, label))
        && !(shape.isAsRandom(id) && RowCount.ends(lastHousehold, rows - 1));
  }

  /// The user who names a list's one column says that its first line is no header, and with
  /// `--whole-lines` that IDs may have spaces.
  private boolean isSaidToBeAnId(String household) {
    IdShape odd = IdShape.of(household);
    return options.hasWholeLines()
        && ((rows == 0 && odd == IdShape.WORD) || (options.erasing && odd == IdShape.PHRASE));
  }

  /// Whether the segment vouches for its row, whatever the household is like. No note has a path.
  private boolean isOfTheList(String segment) {
    return columns.isStored(columns.segment())
        && (areNumberedAlike(segment, lastSegment)
            || segment.indexOf('/') >= 0
            || segment.equals(lastSegment)
            || shape.codes() < FEWEST_BESIDE_SEGMENTS);
  }

  /// As `s7` and `s12` are. It spares such rows the look at their household.
  private static boolean areNumberedAlike(String one, String other) {
    return endsInDigit(one) && endsInDigit(other) && one.charAt(0) == other.charAt(0);
  }

  private static boolean endsInDigit(String id) {
    return !id.isEmpty() && Character.isDigit(id.charAt(id.length() - 1));
  }

  /// Whether it is a name such as `bob`, among pairs such as `cars,h1`.
  private boolean isByHand(String household) {
    return columns.isStored(columns.segment())
        && IdShape.of(household) == IdShape.WORD
        && !shape.hasLongCodes()
        && lastSegment.indexOf('/') < 0;
  }

  private boolean isAmongFirstRows(String segment, String household) {
    return columns.isStored(columns.segment())
        && !householdBySegment.getOrDefault(Ids.unpadded(segment), household).equals(household);
  }

  /// `#sale` is a good segment. A comment has a space after its mark, or is a row that was put out
  /// of use. A random code starts with such a mark by chance.
  private boolean isComment(String first) {
    if (columns.household() == 0 || allStartAsComments || !IdShape.isComment(first)) {
      return false;
    }
    String rest = IdShape.COMMENT_MARK.matcher(first).replaceFirst("");
    return (rest.startsWith(" ") || rest.contains("/") || firstStems.contains(IdShape.stem(rest)))
        && (first.startsWith("#") || !new ListShape(firstCells).isAsRandom(first));
  }

  /// A column that is not read may hold any text, such as `#4/12 Elm St` or the brand `Total`. So
  /// there a total must be the last row, and a comment a cell like the others behind a mark.
  private boolean marksItsRow(String first, String segment, Lookahead below) {
    return isTotal(first)
        ? !isOfTheList(segment) && !below.hasNext()
        : first.startsWith("# ") || first.indexOf(' ') < 0;
  }

  private boolean isAllowed(String first) {
    return columns.segment() == 0 ? options.allowedSegments.contains(first) : options.mixedIds;
  }

  /// A rule on the ID itself names the cause better, so it comes first.
  private BadInput refusal(CsvRecord row, String household, String finding, String option) {
    return refusal(row, household, finding, "remove the line", option);
  }

  private BadInput refusal(
      CsvRecord row, String household, String finding, String remedy, String option) {
    var _ = new Ids(options).household(household);
    return new BadInput(
        "%s %s; %s, or pass %s if it is meant"
            .formatted(BadInput.quote(row.getFields()), finding, remedy, option));
  }
}
