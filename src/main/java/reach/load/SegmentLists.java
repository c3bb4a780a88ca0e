package reach.load;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.base.Json;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.ObjectReader;

/// Splits the cells of one input's list column: `a|b`, `a;b`, `a, b`, `["a", "b"]` or `['a', 'b']`.
///
/// An input has one separator. Where two appear, either could be part of an ID, so the user is
/// asked.
final class SegmentLists {
  private static final String SEPARATORS = "|;,";
  private static final String ASK = "say what separates segments with --list-separator";
  private static final ObjectReader ARRAYS =
      Json.MAPPER.reader().with(JsonReadFeature.ALLOW_SINGLE_QUOTES);

  private final boolean chosen;
  private final boolean trim;
  private @Nullable Character separator;

  SegmentLists(Layout layout) {
    this.separator = layout.listSeparator();
    this.chosen = separator != null;
    this.trim = layout.trim() == null || layout.trim();
  }

  /// Notes the separator in a cell, if it has one.
  void learn(String cell) {
    if (chosen || isArray(cell.strip())) {
      return;
    }
    for (int i = 0; i < SEPARATORS.length(); i++) {
      char candidate = SEPARATORS.charAt(i);
      if (cell.indexOf(candidate) >= 0) {
        if (separator != null && separator != candidate) {
          throw new BadInput(
              "the lists contain both '%c' and '%c', as in %s; %s"
                  .formatted(separator, candidate, BadInput.quote(cell), ASK));
        }
        separator = candidate;
      }
    }
  }

  List<String> split(String cell) {
    String bare = cell.strip();
    if (bare.isEmpty()) {
      return List.of();
    }
    if (!chosen && isArray(bare)) {
      return array(bare);
    }
    learn(cell);
    String text = trim ? bare : cell;
    if (separator != null) {
      return splitAt(text, separator);
    }
    if (bare.indexOf(' ') >= 0 || bare.indexOf('\t') >= 0 || bare.indexOf('\n') >= 0) {
      throw new BadInput(
          "%s could be one segment or several; %s".formatted(BadInput.quote(cell), ASK));
    }
    return List.of(text);
  }

  /// A cell past the last column is one segment, or none if it is blank.
  List<String> splitOverflow(String cell) {
    return cell.isBlank() ? List.of() : List.of(trim ? cell.strip() : cell);
  }

  /// A separator may end the list. An empty item elsewhere is kept, to be refused as an empty ID.
  private List<String> splitAt(String text, char at) {
    List<String> items = new ArrayList<>();
    for (int from = 0; from < text.length(); ) {
      int next = text.indexOf(at, from);
      int end = next < 0 ? text.length() : next;
      String item = text.substring(from, end);
      if (at != ' ' || !item.isEmpty()) {
        items.add(trim ? item.strip() : item);
      }
      from = end + 1;
    }
    return items;
  }

  private static boolean isArray(String cell) {
    return cell.startsWith("[") || cell.startsWith("{");
  }

  /// Takes numbers as they are written, so no ID passes through a numeric type.
  private static List<String> array(String cell) {
    List<String> items = new ArrayList<>();
    try (JsonParser parser = ARRAYS.createParser(cell)) {
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        JsonToken token = parser.nextToken();
        while (token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT) {
          items.add(parser.getString());
          token = parser.nextToken();
        }
        if (token == JsonToken.END_ARRAY && parser.nextToken() == null) {
          return items;
        }
      }
      throw notAnArray(cell);
    } catch (JacksonException e) {
      throw notAnArray(cell);
    }
  }

  private static BadInput notAnArray(String cell) {
    return new BadInput(
        "%s is not a list like [\"a\", \"b\"]; if the bracket is part of an ID, %s"
            .formatted(BadInput.quote(cell), ASK));
  }
}
