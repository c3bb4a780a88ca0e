package reach.load.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.base.Json;
import reach.load.input.BadInput;
import reach.load.input.FileNames;
import reach.load.input.Format;
import reach.load.input.Input;
import reach.load.row.IdColumns;
import reach.load.row.JsonCell;
import reach.load.row.JsonCell.Items;
import reach.load.row.JsonCell.NotIds;
import reach.load.row.JsonCell.Text;
import reach.load.row.OtherColumns;
import reach.load.row.PairCheck;
import reach.load.row.RowSink;
import reach.load.row.Schema;
import reach.load.row.SegmentLists;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.JsonNode;

/// Reads JSON Lines: one object a row, whose fields are its columns.
public final class JsonRows {
  /// Writers leave out fields that are null, so rows differ in their names.
  private static final int MOST_REMEMBERED_SHAPES = 1024;

  private static final JsonCell NULL_LIST = new Items(List.of());

  /// @param names a row's fields, and then the list's if the row leaves it out
  private record Shape(List<String> names, IdColumns columns) {
    /// Empty for a column that the path or an option supplies.
    String name(int column) {
      return column < names.size() ? names.get(column) : "";
    }
  }

  private final JsonParser parser;
  private final Schema schema;
  private final RowSink sink;

  /// How far to read a pipe for a row with a list, if the first have none.
  private final int sampleBytes;

  private final SegmentLists lists;
  private final PairCheck pairs;
  private final AbsentLists absentLists;
  private final Map<List<String>, Shape> shapes = new HashMap<>();
  private final List<String> names = new ArrayList<>();
  private final List<JsonCell> values = new ArrayList<>();

  private JsonRows(JsonParser parser, int sampleBytes, Schema schema, RowSink sink) {
    this.parser = parser;
    this.schema = schema;
    this.sink = sink;
    this.sampleBytes = sampleBytes;
    pairs = new PairCheck(schema);
    absentLists = new AbsentLists(schema, sink);
    lists = new SegmentLists(schema.options(), sink.listSigns());
  }

  public static void read(InputStream in, Input input, Schema schema, RowSink sink)
      throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(in)) {
      var rows = new JsonRows(parser, input.sampleBytes(), schema, sink);
      while (parser.nextToken() != null) {
        rows.readRow();
      }
      if (rows.absentLists.hasDoubts()) {
        rows.learnFromLargestPart(input);
      }
      rows.absentLists.finish();
    } catch (JacksonIOException e) {
      throw new IOException(e.getOriginalMessage(), e);
    } catch (JacksonException e) {
      if (e.getLocation() != null && e.getLocation().getLineNr() > 0) {
        sink.atLine(e.getLocation().getLineNr());
      }
      throw new BadInput(
          "it is not JSON Lines: " + e.getOriginalMessage().split("[:(]", 2)[0].strip());
    }
  }

  /// Every list of a small part may be null.
  private void learnFromLargestPart(Input input) throws IOException {
    if (input instanceof Input.Stored part && part.inFolder()) {
      List<String> fields = Start.of(Format.unpackedStart(FileNames.largestPartLike(part))).names;
      if (schema.find(fields).filter(IdColumns::listed).isPresent()) {
        absentLists.present(fields);
      }
    }
  }

  /// The objects that some bytes begin with, and the names of all their fields.
  public record Start(int rows, List<String> names) {
    public static Start of(byte[] start) {
      Set<String> names = new LinkedHashSet<>();
      int rows = 0;
      try (JsonParser parser = Json.MAPPER.createParser(start)) {
        while (parser.nextToken() == JsonToken.START_OBJECT) {
          rows++;
          while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
            names.add(parser.currentName());
            var _ = JsonCell.read(parser);
          }
        }
      } catch (JacksonException _) {
        // The bytes may end inside a row. Reading the whole file finds any real fault.
      }
      return new Start(rows, List.copyOf(names));
    }
  }

  private void readRow() {
    long line = parser.currentTokenLocation().getLineNr();
    sink.atLine(line);
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new BadInput("each line of JSON Lines must be an object");
    }
    names.clear();
    values.clear();
    while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
      names.add(parser.currentName());
      values.add(JsonCell.read(parser));
    }
    Shape shape = shape();
    IdColumns columns = shape.columns;
    if (shape.names.size() > names.size()) {
      noteAbsentList(line, columns);
      values.add(NULL_LIST);
    } else if (columns.listed() || cell(columns, columns.segment()) instanceof Items) {
      absentLists.present(names);
    } else {
      absentLists.single();
    }
    if (columns.hasOp()) {
      columns.startRow(cell(columns, columns.op()));
    }
    for (int column = 0; column < values.size(); column++) {
      if (columns.others().isWatched(column)) {
        check(columns.others(), names.get(column), values.get(column));
      }
    }
    String household =
        cell(columns, columns.household()).household(shape.name(columns.household()));
    JsonCell cell = cell(columns, columns.segment());
    List<String> ids = cell.segments(shape.name(columns.segment()), columns.listed(), lists);
    pairs.checkRecord(shape.names, columns, household, cell instanceof Items ? List.of() : ids);
    sink.row(household, ids, columns.change().of(column -> cell(columns, column)));
  }

  private void noteAbsentList(long line, IdColumns columns) {
    List<String> telling =
        IntStream.range(0, names.size())
            .filter(
                column ->
                    column == columns.household()
                        || (values.get(column) instanceof Items
                            && columns.others().isWatched(column)))
            .mapToObj(names::get)
            .toList();
    absentLists.absent(line, names, telling);
    if (parser.currentLocation().getByteOffset() > sampleBytes) {
      absentLists.settle();
    }
  }

  private static void check(OtherColumns others, String name, JsonCell value) {
    switch (value) {
      case Text(String text) -> others.checkValue(name, text);
      case Items(List<String> items) -> items.forEach(item -> others.checkValue(name, item));
      case NotIds(_, JsonNode tree) -> check(others, name, tree);
    }
  }

  private static void check(OtherColumns others, String path, JsonNode node) {
    if (node.isString() || node.isBoolean() || node.isNumber()) {
      others.checkValue(path, node.asString());
    } else if (node.isArray()) {
      node.forEach(item -> check(others, path, item));
    } else {
      node.forEachEntry(
          (name, inner) ->
              others.checkField(path, name).ifPresent(field -> check(others, field, inner)));
    }
  }

  private Shape shape() {
    Shape shape = shapes.get(names);
    if (shape == null) {
      if (shapes.size() == MOST_REMEMBERED_SHAPES) {
        shapes.clear();
      }
      String list = Objects.requireNonNullElse(schema.options().segmentColumn, "segments");
      List<String> withList = Stream.concat(names.stream(), Stream.of(list)).toList();
      boolean lacksList = !schema.namesIds(names) && schema.namesIds(withList);
      List<String> all = lacksList ? withList : List.copyOf(names);
      shape = new Shape(all, schema.require(all));
      shapes.put(List.copyOf(names), shape);
    }
    return shape;
  }

  private JsonCell cell(IdColumns columns, int column) {
    return columns.isStored(column) ? values.get(column) : new Text(columns.constant(column));
  }
}
