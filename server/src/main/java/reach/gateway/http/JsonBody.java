package reach.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Words.grouped;
import static reach.gateway.http.Limits.quoted;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;

/// A request's JSON object, read strictly against the fields that it may have. Nothing is coerced,
/// and every refusal names its field. A field whose value is null counts as absent.
public final class JsonBody {
  private static final int MAX_TEXT_CHARS = 4096;
  private static final int BYTES_PER_ID = 96;
  private static final int IDS_PER_CHARGE = 256;
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_TEXT_CHARS).build())
          .build();

  /// What a field may hold.
  public sealed interface Shape {}

  public record Whole(long min, long max) implements Shape {}

  public record Decimal() implements Shape {}

  public record Flag() implements Shape {}

  public record Text() implements Shape {}

  /// IDs or prefixes, which must all lie inside the caller's scope.
  ///
  /// @param maxInnerLists how many items may be lists of IDs themselves
  public record Ids(int maxInnerLists) implements Shape {}

  /// Prefixes that only select. Unlike [Ids], they may lie outside the caller's scope, so the route
  /// must [narrow][Scope#narrow] them.
  public record Filter() implements Shape {}

  public record Fields(Map<String, Shape> byName) implements Shape {}

  /// An object, or a list of up to `most`, whose paths are then such as `exclude[0]`.
  ///
  /// @param plural what the objects are called
  public record OneOrList(Fields each, int most, String plural) implements Shape {}

  /// Values by their path, such as `target.all_of`.
  private final Map<String, Object> values = new HashMap<>();

  private final Map<String, List<String>> lists = new HashMap<>();
  private final Map<String, List<List<String>>> innerLists = new HashMap<>();
  private final Set<String> forbidden = new LinkedHashSet<>();
  private final JsonParser parser;
  private final Scope scope;
  private final LongConsumer charge;
  private String reading = "the body";
  private long memoryBytes;

  /// In the field that is being read, with its inner lists.
  private int idsRead;

  private JsonBody(JsonParser parser, Scope scope, LongConsumer charge) {
    this.scope = scope;
    this.parser = parser;
    this.charge = charge;
  }

  /// @param charge told, as it grows, about how much memory the values take
  public static JsonBody read(InputStream in, Fields shape, Scope scope, LongConsumer charge)
      throws IOException {
    var text = new InputStreamReader(in, UTF_8.newDecoder());
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), text)) {
      var body = new JsonBody(parser, scope, charge);
      body.readAll(shape);
      body.refuseForbidden();
      return body;
    }
  }

  public boolean has(String path) {
    return values.containsKey(path);
  }

  public @Nullable Long whole(String path) {
    return (Long) values.get(path);
  }

  public long whole(String path, long absent) {
    return (Long) values.getOrDefault(path, absent);
  }

  public @Nullable BigDecimal decimal(String path) {
    return (BigDecimal) values.get(path);
  }

  public boolean flag(String path) {
    return (Boolean) values.getOrDefault(path, false);
  }

  public String text(String path) {
    return (String) values.getOrDefault(path, "");
  }

  /// Text that IDs may start with. It may not be empty, as an unset variable would then match all.
  public String prefix(String path) {
    int bytes = utf8Length(text(path));
    if (bytes < 1 || bytes > Limits.ID_BYTES) {
      throw malformed(path + " must be 1 to " + Limits.ID_BYTES + " bytes of UTF-8");
    }
    noteIfForbidden(text(path));
    refuseForbidden();
    return text(path);
  }

  private void noteIfForbidden(String id) {
    if (!scope.covers(id)) {
      forbidden.add(id);
    }
  }

  private void refuseForbidden() {
    if (!forbidden.isEmpty()) {
      List<String> ids = List.copyOf(forbidden);
      throw new Refusal(Reason.FORBIDDEN, scope.objectionTo(ids.getFirst()), ids);
    }
  }

  public List<String> ids(String path) {
    return lists.getOrDefault(path, List.of());
  }

  public List<List<String>> innerLists(String path) {
    return innerLists.getOrDefault(path, List.of());
  }

  /// The paths of the objects in a [OneOrList].
  public List<String> objects(String path) {
    return ids(path);
  }

  public void require(String path) {
    if (!has(path)) {
      throw malformed(path + " is required");
    }
  }

  private void readAll(Fields shape) throws IOException {
    try {
      expect(parser.nextToken() == JsonToken.START_OBJECT, "must be a JSON object");
      readFields("", shape);
      reading = "the body";
      expect(parser.nextToken() == null, "has more after its JSON object");
    } catch (JacksonIOException e) {
      if (e.getCause() instanceof CharacterCodingException) {
        throw malformed("the body is not valid UTF-8");
      }
      throw e.getCause();
    } catch (StreamConstraintsException e) {
      throw malformed(reading + " holds a value or a name that is too long");
    } catch (JacksonException e) {
      throw malformed("bad JSON in %s: %s".formatted(reading, e.getOriginalMessage()));
    }
  }

  private void readFields(String prefix, Fields fields) {
    Set<String> seen = new HashSet<>();
    for (String name; (name = parser.nextName()) != null; ) {
      Shape shape = fields.byName().get(name);
      if (shape == null) {
        List<String> known = fields.byName().keySet().stream().sorted().toList();
        throw malformed(
            "unknown field %s; the fields are %s"
                .formatted(quoted(prefix + name), String.join(", ", known)));
      }
      String path = prefix + name;
      reading = path;
      expect(seen.add(name), "is given twice");
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        values.put(path, readValue(path, shape));
      }
    }
  }

  private Object readValue(String path, Shape shape) {
    JsonToken token = parser.currentToken();
    return switch (shape) {
      case Whole(long min, long max) -> {
        if (token != JsonToken.VALUE_NUMBER_INT
            || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
            || parser.getLongValue() < min
            || parser.getLongValue() > max) {
          throw malformed(
              "%s must be a whole number from %s to %s"
                  .formatted(path, grouped(min), grouped(max)));
        }
        yield parser.getLongValue();
      }
      case Decimal() -> {
        expect(token.isNumeric(), "must be a number");
        try {
          yield parser.getDecimalValue();
        } catch (NumberFormatException _) {
          throw malformed(path + " has too many digits");
        }
      }
      case Flag() -> {
        expect(token.isBoolean(), "must be true or false");
        yield parser.getBooleanValue();
      }
      case Text() -> {
        expect(token == JsonToken.VALUE_STRING, "must be a string");
        yield parser.getString();
      }
      case Ids(int maxInnerLists) -> {
        List<String> ids = readList(path, /* minBytes= */ 1, maxInnerLists);
        ids.forEach(this::noteIfForbidden);
        innerLists(path).forEach(inner -> inner.forEach(this::noteIfForbidden));
        yield ids;
      }
      case Filter() -> readList(path, /* minBytes= */ 0, /* maxInnerLists= */ 0);
      case Fields fields -> {
        expect(token == JsonToken.START_OBJECT, "must be an object");
        readFields(path + ".", fields);
        yield fields;
      }
      case OneOrList objects -> {
        lists.put(path, readObjects(path, objects));
        yield objects;
      }
    };
  }

  private List<String> readObjects(String path, OneOrList shape) {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      expect(
          parser.currentToken() == JsonToken.START_OBJECT, "must be an object, or a list of them");
      readFields(path + ".", shape.each());
      return List.of(path);
    }
    List<String> paths = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (paths.size() == shape.most()) {
        throw new Refusal(
            Reason.TOO_LARGE, path + " holds more than " + shape.most() + " " + shape.plural());
      }
      reading = path + "[" + paths.size() + "]";
      paths.add(reading);
      var _ = readValue(reading, shape.each());
    }
    return paths;
  }

  private List<String> readList(String path, int minBytes, int maxInnerLists) {
    expect(parser.currentToken() == JsonToken.START_ARRAY, "must be a list of strings");
    idsRead = 0;
    List<String> ids = readIds(minBytes, maxInnerLists);
    lists.put(path, ids);
    return ids;
  }

  private List<String> readIds(int minBytes, int maxInnerLists) {
    List<String> ids = new ArrayList<>();
    for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
      if (maxInnerLists > 0 && parser.currentToken() == JsonToken.START_ARRAY) {
        readInnerList(index, minBytes, maxInnerLists);
      } else {
        ids.add(readId(index, minBytes));
      }
    }
    return List.copyOf(ids);
  }

  private void readInnerList(int index, int minBytes, int maxInnerLists) {
    String outer = reading;
    List<List<String>> inner = innerLists.computeIfAbsent(outer, _ -> new ArrayList<>());
    if (inner.size() == maxInnerLists) {
      throw new Refusal(Reason.TOO_LARGE, outer + " holds more than " + maxInnerLists + " lists");
    }
    reading = outer + "[" + index + "]";
    inner.add(readIds(minBytes, 0));
    expect(!inner.getLast().isEmpty(), "is an empty list, so no household could be in it");
    reading = outer;
  }

  private String readId(int index, int minBytes) {
    if (idsRead == Limits.LIST_IDS) {
      throw new Refusal(
          Reason.TOO_LARGE, reading + " holds more than " + grouped(Limits.LIST_IDS) + " IDs");
    }
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      throw badItem(index, "must be a string");
    }
    String id = parser.getString();
    int bytes = utf8Length(id);
    if (bytes < 0) {
      throw badItem(index, "holds half of a surrogate pair");
    }
    if (bytes < minBytes || bytes > Limits.ID_BYTES) {
      throw badItem(
          index, "must be " + minBytes + " to " + Limits.ID_BYTES + " bytes, got " + bytes);
    }
    memoryBytes += BYTES_PER_ID + 2L * bytes;
    if (++idsRead % IDS_PER_CHARGE == 0) {
      charge.accept(memoryBytes);
    }
    return id;
  }

  /// The length of text in UTF-8, or -1 if it has no encoding.
  static int utf8Length(String text) {
    int bytes = 0;
    for (int at = 0, point; at < text.length(); at += Character.charCount(point)) {
      point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        return -1;
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
    }
    return bytes;
  }

  private void expect(boolean condition, String complaint) {
    if (!condition) {
      throw malformed(reading + " " + complaint);
    }
  }

  private Refusal badItem(int index, String complaint) {
    return malformed(reading + "[" + index + "] " + complaint);
  }

  private static Refusal malformed(String detail) {
    return new Refusal(Reason.MALFORMED, detail);
  }
}
