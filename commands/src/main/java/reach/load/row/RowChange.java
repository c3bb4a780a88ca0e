package reach.load.row;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/// What a row does to its pairs.
///
/// @param day from a day column, for a row that adds
/// @param version that of the row's commit in a Delta table, [#NO_VERSION] or [#BAD_VERSION]
public record RowChange(Op op, @Nullable LocalDate day, long version) {
  public static final long NO_VERSION = -1;

  /// For a cell that holds no whole number.
  public static final long BAD_VERSION = -2;

  /// Of an input with no columns for any of these.
  public static final RowChange PLAIN = new RowChange(Op.ADD, null, NO_VERSION);
}
