package reach.load.input;

import static java.util.stream.Collectors.joining;

import java.util.List;
import reach.base.Words;

/// Why an input cannot be read any further. Whoever catches it adds the input's name and place.
public final class BadInput extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARACTERS = 60;
  private static final int CELLS_SHOWN = 12;

  public BadInput(String cause) {
    super(cause);
  }

  /// A value from the input, cut to a length that suits a message.
  public static String quote(String value) {
    return Words.visible(Words.quoted(value, QUOTED_CHARACTERS));
  }

  public static String quote(char separator) {
    return Words.visible("'" + separator + "'");
  }

  public static String quote(List<String> cells) {
    return cells.stream()
        .limit(CELLS_SHOWN)
        .map(BadInput::quote)
        .collect(joining(", ", "", cells.size() > CELLS_SHOWN ? ", ..." : ""));
  }

  public static BadInput notIds(String column, String kind) {
    return new BadInput(
        "the column %s holds %s, which has no single spelling as an ID; write it as text or integers"
            .formatted(quote(column), kind));
  }

  public static BadInput opNotText() {
    return new BadInput("the op column must hold one word: add, remove or delete");
  }

  public static BadInput householdLists() {
    return new BadInput("the household column holds lists; give each household its own row");
  }
}
