package reach.load.row;

import java.util.List;
import reach.load.input.BadInput;

/// Which of an input's columns hold the IDs.
///
/// @param op the column that says whether a row adds or removes, or [#NO_OP]
/// @param listed whether the segment column holds a list of segments
/// @param stored how many columns the input itself has
/// @param constants the values of further columns, which its path or an option supplies
public record IdColumns(
    int segment,
    int household,
    int op,
    boolean listed,
    int stored,
    List<String> constants,
    OtherColumns others) {
  static final int NO_OP = -1;

  public boolean isStored(int column) {
    return column < stored;
  }

  public String constant(int column) {
    return constants.get(column - stored);
  }

  public boolean hasOp() {
    return op != NO_OP;
  }

  /// Gives a row's op, before its other columns are checked.
  public void startRow(JsonCell op) {
    others.setRowAdds(op.adds());
    for (int constant = 0; constant < constants.size(); constant++) {
      others.checkFlag(stored + constant, constants.get(constant));
    }
  }

  public static boolean adds(String op) {
    return Ids.unpadded(op).equalsIgnoreCase("add");
  }

  /// Whether a cell of the op column removes its row's pairs.
  public static boolean removes(String op) {
    if (adds(op)) {
      return false;
    }
    String word = Ids.unpadded(op);
    if (word.equalsIgnoreCase("remove") || word.equalsIgnoreCase("delete")) {
      return true;
    }
    throw new BadInput(
        "the op is %s, and must be add, remove or delete".formatted(BadInput.quote(op)));
  }

  public boolean holdsId(int column) {
    return column == segment || column == household;
  }
}
