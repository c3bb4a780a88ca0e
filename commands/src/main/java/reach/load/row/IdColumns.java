package reach.load.row;

import java.util.List;

/// Which of an input's columns hold the IDs.
///
/// @param listed whether the segment column holds a list of segments
/// @param stored how many columns the input itself has
/// @param constants the values of further columns, which its path or an option supplies
public record IdColumns(
    int segment,
    int household,
    ChangeColumns change,
    boolean listed,
    int stored,
    List<String> constants,
    OtherColumns others) {
  public boolean isStored(int column) {
    return column < stored;
  }

  public String constant(int column) {
    return constants.get(column - stored);
  }

  public boolean hasOp() {
    return op() != ChangeColumns.NONE;
  }

  public int op() {
    return change.op;
  }

  /// Gives a row's op, before its other columns are checked.
  public void startRow(JsonCell op) {
    others.setRowAdds(op.adds());
    for (int constant = 0; constant < constants.size(); constant++) {
      others.checkFlag(stored + constant, constants.get(constant));
    }
  }

  public boolean holdsId(int column) {
    return column == segment || column == household;
  }
}
