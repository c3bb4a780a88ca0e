package reach.load.text;

import de.siegmar.fastcsv.reader.FieldModifier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Reads the `"A b"` of `id, "A b"` as a quoted cell. Its writer did not mean the space.
final class QuotesAfterSpace implements FieldModifier {
  private static final Pattern QUOTED = Pattern.compile(" +\"((?:[^\"]|\"\")*+)\" *");

  @Override
  public String modify(long line, int column, boolean wasQuoted, String cell) {
    if (wasQuoted || !cell.startsWith(" ")) {
      return cell;
    }
    Matcher quoted = QUOTED.matcher(cell);
    return quoted.matches() ? quoted.group(1).replace("\"\"", "\"") : cell;
  }
}
