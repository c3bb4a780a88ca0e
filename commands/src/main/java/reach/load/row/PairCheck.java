package reach.load.row;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;

/// Refuses rows of one input whose cells are valid IDs, and yet no pair.
public final class PairCheck {
  private static final Set<String> TOTALS =
      Set.of(
          "Total",
          "Totals",
          "TOTAL",
          "Total:",
          "Grand Total",
          "Grand total",
          "Grand Count",
          "Subtotal");

  private static final Pattern ID_AND_DATE =
      Pattern.compile("(?=\\S*[\\d@])\\S+ +\\d{4}-\\d\\d-\\d\\d.*");

  private static final Pattern CLOSING_NOTE =
      Pattern.compile("\\(?(\\d+|no) rows?( selected| affected)?[.)]*");

  private final Schema schema;
  private final ReadOptions options;
  private final UnsplitLists segments = new UnsplitLists(/* ofHouseholds= */ false);
  private final UnsplitLists households = new UnsplitLists(/* ofHouseholds= */ true);
  private final ColumnNames columnNames = new ColumnNames();
  private final Subtotals subtotals = new Subtotals();
  private long records;

  public PairCheck(Schema schema) {
    this.schema = schema;
    this.options = schema.options();
  }

  /// Its first character spares most cells the cost of hashing.
  public static boolean isTotal(String cell) {
    return !cell.isEmpty() && Character.isUpperCase(cell.charAt(0)) && TOTALS.contains(cell);
  }

  /// Refuses a list in place of one ID.
  ///
  /// @param names those of the stored columns
  public void checkCells(
      List<String> names, IdColumns columns, String household, List<String> ids) {
    if (options.verbatimIds) {
      return;
    }
    if (!columns.listed() && isOneStoredSegment(columns, ids)) {
      String list = segments.find(names.get(columns.segment()), ids.getFirst());
      if (list != null) {
        throw new BadInput(
            BadInput.quote(list)
                + " could be one segment or several; pass its separator as --list-separator to split"
                + " it, or one that no ID has to keep it whole");
      }
    }
    if (columns.isStored(columns.household()) && !options.mixedIds && !options.hasWholeLines()) {
      String list = households.find(names.get(columns.household()), household);
      if (list != null) {
        throw new BadInput(
            BadInput.quote(list)
                + " could be one household or several; give each its own row, or pass --mixed-ids if"
                + " it is one");
      }
      if (household.indexOf(' ') >= 0 && ID_AND_DATE.matcher(household).matches()) {
        throw new BadInput(
            BadInput.quote(household)
                + " may be two columns; keep only the ID, or pass --mixed-ids if it is meant");
      }
    }
  }

  /// The same for Parquet and JSON, which keep the second header and the totals of the text that
  /// they were made from.
  public void checkRecord(
      List<String> names, IdColumns columns, String household, List<String> ids) {
    checkCells(names, columns, household, ids);
    if (options.verbatimIds) {
      return;
    }
    String segment = isOneStoredSegment(columns, ids) ? ids.getFirst() : "";
    if (!options.mixedIds && !household.isEmpty() && isHeaderOrNote(segment, household)) {
      throw new BadInput(
          BadInput.quote(household)
              + " looks like the header of a joined file, or a note; remove the row, or pass --mixed-ids if it is meant");
    }
    if (isTotal(segment) || subtotals.includes(segment, household)) {
      throw new BadInput(
          "%s looks like a row of totals; remove the row, or pass --allow-segment %1$s if it is meant"
              .formatted(BadInput.quote(segment)));
    }
    records++;
  }

  /// A household such as `u32` is no type unless its segment is one too.
  private boolean isHeaderOrNote(String segment, String household) {
    return schema.mayNameHousehold(household)
        || columnNames.standsOut(segment, household)
        || (records == 0
            && ColumnNames.isType(household)
            && (segment.equalsIgnoreCase("string") || ColumnNames.isType(segment)))
        || (household.indexOf(' ') >= 0 && CLOSING_NOTE.matcher(household).matches());
  }

  private boolean isOneStoredSegment(IdColumns columns, List<String> ids) {
    return ids.size() == 1
        && columns.isStored(columns.segment())
        && !options.allowedSegments.contains(ids.getFirst());
  }
}
