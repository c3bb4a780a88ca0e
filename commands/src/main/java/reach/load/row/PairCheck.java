package reach.load.row;

import java.util.List;
import java.util.Set;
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

  private final Schema schema;
  private final ReadOptions options;
  private final UnsplitLists segments = new UnsplitLists(/* ofHouseholds= */ false);
  private final UnsplitLists households = new UnsplitLists(/* ofHouseholds= */ true);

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
    if (!options.mixedIds && !household.isEmpty() && schema.mayNameHousehold(household)) {
      throw new BadInput(
          BadInput.quote(household)
              + " looks like the header of a joined file; remove the row, or pass --mixed-ids if it is meant");
    }
    if (!columns.listed() && isOneStoredSegment(columns, ids) && isTotal(ids.getFirst())) {
      throw new BadInput(
          "%s looks like a row of totals; remove the row, or pass --allow-segment %1$s if it is meant"
              .formatted(BadInput.quote(ids.getFirst())));
    }
  }

  private boolean isOneStoredSegment(IdColumns columns, List<String> ids) {
    return ids.size() == 1
        && columns.isStored(columns.segment())
        && !options.allowedSegments.contains(ids.getFirst());
  }
}
