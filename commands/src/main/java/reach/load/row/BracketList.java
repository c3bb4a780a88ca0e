package reach.load.row;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.ObjectReader;

/// Reads a list in brackets whose items may have quotes: JSON's `["a", 1]`, Python's `['a', 'b']`,
/// DuckDB's `[a, 'b c']` and PostgreSQL's `{a,"b c"}`. A number is taken as it is written.
public final class BracketList {
  private static final ObjectReader STRINGS =
      Json.MAPPER.readerFor(String.class).with(JsonReadFeature.ALLOW_SINGLE_QUOTES);

  /// Outside quotes, these show nesting, a map, or another separator.
  private static final String NOT_IN_BARE_ITEM = "[]{}\"=|;";

  private final String text;
  private final int end;
  private final char separator;
  private final boolean spacesInItems;
  private int at = 1;

  private BracketList(String text, char separator, boolean spacesInItems) {
    this.text = text;
    this.end = text.length() - 1;
    this.separator = separator;
    this.spacesInItems = spacesInItems;
  }

  public static boolean opens(String cell) {
    return cell.startsWith("[") || cell.startsWith("{");
  }

  /// Empty if the cell is not such a list.
  ///
  /// @param spacesInItems whether a space is known not to separate items
  static Optional<List<String>> parse(String cell, char separator, boolean spacesInItems) {
    return cell.endsWith(cell.startsWith("[") ? "]" : "}")
        ? new BracketList(cell, separator, spacesInItems).items()
        : Optional.empty();
  }

  private Optional<List<String>> items() {
    List<String> items = new ArrayList<>();
    for (skipSpaces(); at < end; skipSpaces()) {
      String item = text.charAt(at) == '"' || text.charAt(at) == '\'' ? quoted() : bare();
      skipSpaces();
      if (item == null || (at < end && separator != ' ' && text.charAt(at++) != separator)) {
        return Optional.empty();
      }
      items.add(item);
    }
    return Optional.of(items);
  }

  private @Nullable String quoted() {
    int start = at++;
    boolean escaped = false;
    for (; at < end && text.charAt(at) != text.charAt(start); at++) {
      if (text.charAt(at) == '\\') {
        escaped = true;
        at++;
      }
    }
    if (at++ >= end) {
      return null;
    }
    try {
      return escaped
          ? STRINGS.<String>readValue(text.substring(start, at))
          : text.substring(start + 1, at - 1);
    } catch (JacksonException e) {
      return null;
    }
  }

  private @Nullable String bare() {
    int start = at;
    for (; at < end && text.charAt(at) != separator; at++) {
      if (NOT_IN_BARE_ITEM.indexOf(text.charAt(at)) >= 0) {
        return null;
      }
    }
    String item = text.substring(start, at).strip();
    // Data frames shorten a long list with dots when they print it.
    return item.contains("...") || (!spacesInItems && item.contains(" ")) ? null : item;
  }

  private void skipSpaces() {
    while (at < end && Character.isWhitespace(text.charAt(at))) {
      at++;
    }
  }
}
