package reach.load.row;

import java.time.InstantSource;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import tools.jackson.databind.JsonNode;

/// Which of an input's columns say what a row does. For one thread.
public final class ChangeColumns {
  /// In place of a column that the input does not have.
  public static final int NONE = -1;

  /// The column in which Delta's change feed numbers its commits.
  public static final String VERSION = "_commit_version";

  private static final int LONGEST_VERSION = 18;

  public final int op;
  public final int day;
  public final int version;

  /// Why no row may add, or null.
  private final @Nullable String lack;

  private final Days days = new Days(InstantSource.system());

  ChangeColumns(int op, int day, int version, @Nullable String lack) {
    this.lack = lack;
    this.op = op;
    this.day = day;
    this.version = version;
  }

  public List<Integer> all() {
    return List.of(op, day, version);
  }

  /// @param cells gives the row's cell in a column
  public RowChange of(IntFunction<JsonCell> cells) {
    if (op == NONE && day == NONE) {
      return RowChange.PLAIN;
    }
    Op word = op == NONE ? Op.ADD : cells.apply(op).op();
    if (lack != null && word.adds()) {
      throw new BadInput(lack);
    }
    boolean isOfDelta = version != NONE && word != Op.ADD && word != Op.REMOVE;
    return new RowChange(
        word,
        day != NONE && word.adds() ? days.of(dayIn(cells.apply(day))) : null,
        isOfDelta ? versionIn(cells.apply(version)) : RowChange.NO_VERSION);
  }

  private static String dayIn(JsonCell cell) {
    if (cell instanceof JsonCell.Text(String text)) {
      return text;
    }
    if (cell instanceof JsonCell.NotIds(_, JsonNode value) && value.isNumber()) {
      return String.valueOf((long) value.doubleValue());
    }
    throw new BadInput("the day must be text or a number");
  }

  private static long versionIn(JsonCell cell) {
    String digits = cell instanceof JsonCell.Text(String text) ? Ids.unpadded(text) : "";
    return digits.isEmpty()
            || digits.length() > LONGEST_VERSION
            || !digits.chars().allMatch(digit -> digit >= '0' && digit <= '9')
        ? RowChange.BAD_VERSION
        : Long.parseLong(digits);
  }
}
