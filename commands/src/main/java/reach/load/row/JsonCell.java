package reach.load.row;

import java.util.ArrayList;
import java.util.List;
import reach.base.Json;
import reach.load.input.BadInput;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/// A JSON value in a column: a field of JSON Lines, or a cell of Parquet's JSON type. An integer is
/// taken as it is written, so it keeps every digit.
public sealed interface JsonCell {
  /// A null is empty text.
  record Text(String text) implements JsonCell {}

  record Items(List<String> items) implements JsonCell {}

  record NotIds(String kind, JsonNode tree) implements JsonCell {}

  /// Reads the parser's next value.
  static JsonCell read(JsonParser parser) {
    return parser.nextToken() == JsonToken.START_ARRAY ? items(parser) : single(parser);
  }

  /// Blank text is a null.
  static JsonCell parse(String json) {
    if (json.isBlank()) {
      return new Text("");
    }
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      JsonCell cell = read(parser);
      if (parser.nextToken() != null) {
        throw notJson(json);
      }
      return cell;
    } catch (JacksonException _) {
      throw notJson(json);
    }
  }

  /// @param column its name, for messages
  default String id(String column) {
    return switch (this) {
      case Text(String text) -> text;
      case Items _ -> throw BadInput.notIds(column, "nested values");
      case NotIds(String kind, _) -> throw BadInput.notIds(column, kind);
    };
  }

  default String household(String column) {
    if (this instanceof Items) {
      throw BadInput.householdLists();
    }
    return id(column);
  }

  /// @param listed whether text in this column is a list
  default List<String> segments(String column, boolean listed, SegmentLists lists) {
    if (this instanceof Items(List<String> items)) {
      return lists.bracketed(items);
    }
    return listed ? lists.split(id(column)) : List.of(id(column));
  }

  default Op op() {
    if (this instanceof Text(String text)) {
      return Op.of(text);
    }
    throw BadInput.opNotText();
  }

  /// Whether this cell of the op column says to add. It refuses nothing.
  default boolean adds() {
    return this instanceof Text(String text) && Op.adds(text);
  }

  private static JsonCell single(JsonParser parser) {
    return switch (parser.currentToken()) {
      case VALUE_STRING, VALUE_NUMBER_INT -> new Text(parser.getString());
      case VALUE_NULL -> new Text("");
      case VALUE_NUMBER_FLOAT ->
          new NotIds(
              "a floating-point number",
              JsonNodeFactory.instance.numberNode(parser.getDoubleValue()));
      case VALUE_TRUE, VALUE_FALSE ->
          new NotIds(
              "true or false", JsonNodeFactory.instance.booleanNode(parser.getBooleanValue()));
      default -> new NotIds("nested values", parser.readValueAsTree());
    };
  }

  private static JsonCell items(JsonParser parser) {
    List<String> items = new ArrayList<>();
    ArrayNode rest = JsonNodeFactory.instance.arrayNode();
    String otherKind = null;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      JsonCell item = single(parser);
      if (item instanceof Text(String text)) {
        items.add(text);
      } else if (item instanceof NotIds(String kind, JsonNode tree)) {
        otherKind = kind;
        rest.add(tree);
      }
    }
    if (otherKind == null) {
      return new Items(items);
    }
    items.forEach(rest::add);
    return new NotIds(otherKind, rest);
  }

  private static BadInput notJson(String json) {
    return new BadInput(BadInput.quote(json) + " is in a column of type JSON, and is not JSON");
  }
}
