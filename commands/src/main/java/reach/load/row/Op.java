package reach.load.row;

import java.util.Optional;
import reach.load.input.BadInput;

/// The words of an op column. All but the first two are those of Delta's change feed.
public enum Op {
  ADD,
  REMOVE,
  INSERT,
  DELETE,
  UPDATE_PREIMAGE,
  UPDATE_POSTIMAGE;

  private static final Op[] ALL = values();

  public boolean adds() {
    return this == ADD || this == INSERT || this == UPDATE_POSTIMAGE;
  }

  /// Whether a cell says to add. It refuses nothing.
  public static boolean adds(String cell) {
    return in(cell).filter(Op::adds).isPresent();
  }

  static Op of(String cell) {
    return in(cell)
        .orElseThrow(
            () ->
                new BadInput(
                    "the op is %s, and must be add, remove or delete, or Delta's insert, update_preimage or update_postimage"
                        .formatted(BadInput.quote(cell))));
  }

  private static Optional<Op> in(String cell) {
    String word = Ids.unpadded(cell);
    for (Op op : ALL) {
      if (op.name().equalsIgnoreCase(word)) {
        return Optional.of(op);
      }
    }
    return Optional.empty();
  }
}
