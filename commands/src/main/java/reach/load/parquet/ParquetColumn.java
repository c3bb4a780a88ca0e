package reach.load.parquet;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;
import reach.load.input.BadInput;
import reach.load.input.ReadOptions;
import reach.load.row.JsonCell;

/// One leaf of a Parquet file, read a row at a time as text.
final class ParquetColumn {
  private final ParquetFile file;
  private final String name;
  private final ParquetField leaf;
  private final ParquetType.Spelling spelling;
  private final boolean isJson;
  private final boolean checksBounds;
  private final PageMemory memory;
  private final Iterator<RowGroup> groups;
  private @Nullable Chunk chunk;

  private ParquetColumn(
      ParquetFile file,
      String name,
      ParquetField leaf,
      ParquetType.Spelling spelling,
      boolean checksBounds,
      PageMemory memory) {
    this.memory = memory;
    this.file = file;
    this.name = name;
    this.leaf = leaf;
    this.spelling = spelling;
    this.checksBounds = checksBounds;
    isJson = ParquetType.of(leaf.element()) == ParquetType.JSON;
    groups = file.groups().iterator();
  }

  /// Refuses a field that holds neither IDs nor lists of them.
  static ParquetColumn ofIds(ParquetFile file, ParquetField field, ReadOptions options) {
    String name = field.name();
    ParquetField leaf = field.values().orElseThrow(() -> BadInput.notIds(name, "nested values"));
    var spelling = ParquetType.spelling(name, leaf.element(), options.verbatimIds);
    return new ParquetColumn(
        file, name, leaf, spelling, !options.ignoreStatistics, new PageMemory(Long.MAX_VALUE));
  }

  /// Spells dates and times as a day column's text would.
  static ParquetColumn ofTimes(ParquetFile file, ParquetField field) {
    if (!field.isLeaf() || field.repeats()) {
      throw new BadInput(
          "the day column %s holds nested values".formatted(BadInput.quote(field.name())));
    }
    var spelling = ParquetTimes.spelling(field.name(), field.element());
    return new ParquetColumn(
        file, field.name(), field, spelling, false, new PageMemory(Long.MAX_VALUE));
  }

  /// Takes numbers of any type, since the column may be one that no row needs.
  static ParquetColumn ofVersions(ParquetFile file, ParquetField field) {
    ParquetField leaf =
        field.values().orElseThrow(() -> BadInput.notIds(field.name(), "nested values"));
    return ofText(file, leaf, new PageMemory(Long.MAX_VALUE));
  }

  /// For a leaf at any depth, whose values are looked at and not saved.
  static ParquetColumn ofText(ParquetFile file, ParquetField leaf, PageMemory memory) {
    SchemaElement element = leaf.element();
    ParquetType.Spelling text =
        switch (element.type) {
          case BOOLEAN -> reader -> Boolean.toString(reader.getBoolean());
          case FLOAT -> reader -> Float.toString(reader.getFloat());
          case DOUBLE -> reader -> Double.toString(reader.getDouble());
          default ->
              ParquetType.spelling(
                  leaf.name(), element, /* verbatim= */ true, BigDecimal::toPlainString);
        };
    return new ParquetColumn(file, leaf.name(), leaf, text, false, memory);
  }

  boolean isList() {
    return leaf.repetition() > 0;
  }

  /// The next row's value, or its list. Text of the JSON type is read as JSON.
  JsonCell nextCell() throws IOException {
    List<String> values = next();
    if (!isList()) {
      return isJson ? JsonCell.parse(values.getFirst()) : new JsonCell.Text(values.getFirst());
    }
    return new JsonCell.Items(
        isJson ? values.stream().map(item -> JsonCell.parse(item).id(name)).toList() : values);
  }

  /// The next row's values. A null list has none, and a null value is empty.
  List<String> next() throws IOException {
    if (chunk == null || chunk.rowsLeft == 0) {
      chunk = new Chunk(groups.next());
    }
    return chunk.nextRow();
  }

  private ColumnDescriptor descriptor() {
    SchemaElement element = leaf.element();
    var physical =
        element.type == Type.BYTE_ARRAY
            ? PrimitiveTypeName.BINARY
            : PrimitiveTypeName.valueOf(element.type.name());
    var type = new PrimitiveType(Repetition.OPTIONAL, physical, element.type_length, name);
    return new ColumnDescriptor(new String[] {name}, type, leaf.repetition(), leaf.definition());
  }

  /// The leaf's values in one row group.
  private final class Chunk {
    private final ColumnReader reader;
    private final ParquetBounds bounds;
    private long rowsLeft;
    private long valuesLeft;

    Chunk(RowGroup group) throws IOException {
      ColumnChunk stored = group.columns.get(leaf.column());
      if (stored.isSetCrypto_metadata()) {
        throw new BadInput("the column %s is encrypted".formatted(BadInput.quote(name)));
      }
      if (stored.isSetFile_path() && !stored.file_path.isEmpty()) {
        throw new BadInput("it only lists other files, which hold the rows; load those");
      }
      if (stored.meta_data.type != leaf.element().type) {
        throw ParquetFile.damaged("a column has another type than the schema says");
      }
      rowsLeft = group.num_rows;
      valuesLeft = stored.meta_data.num_values;
      bounds =
          checksBounds
              ? ParquetBounds.of(leaf.element(), stored.meta_data.statistics)
              : ParquetBounds.NONE;
      var pages = new ParquetPages(file, stored.meta_data, memory);
      reader = new ColumnReaderImpl(descriptor(), pages, new PrimitiveConverter() {}, null);
    }

    List<String> nextRow() throws IOException {
      if (valuesLeft == 0 || reader.getCurrentRepetitionLevel() != 0) {
        throw uneven();
      }
      List<String> values = new ArrayList<>(1);
      do {
        int defined = reader.getCurrentDefinitionLevel();
        if (defined >= leaf.itemDefinition()) {
          values.add(defined == leaf.definition() ? value() : "");
        }
        reader.consume();
        valuesLeft--;
      } while (valuesLeft > 0 && reader.getCurrentRepetitionLevel() > 0);
      rowsLeft--;
      if (rowsLeft == 0 && valuesLeft > 0) {
        throw uneven();
      }
      return values;
    }

    private String value() {
      String value = spelling.of(reader);
      if (!bounds.hold(reader)) {
        throw new BadInput(
            ("%s lies outside what the footer states for the column %s, so the file seems damaged;"
                    + " fetch it again, or pass --ignore-statistics if its writer states them wrongly")
                .formatted(BadInput.quote(value), BadInput.quote(name)));
      }
      return value;
    }

    private IOException uneven() {
      return ParquetFile.damaged("a column has another number of rows than its row group");
    }
  }
}
