package reach.load.parquet;

import static org.apache.parquet.format.FieldRepetitionType.REPEATED;
import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import reach.load.input.BadInput;

/// A node of a Parquet file's schema. A leaf is known by its place, since names may repeat.
///
/// @param column for a leaf, its place among each row group's chunks
/// @param definition how many nodes down to this one may be absent
/// @param repetition how many of them repeat
/// @param itemDefinition the `definition` of the last one that repeats, or 0
record ParquetField(
    SchemaElement element,
    List<ParquetField> children,
    int column,
    int definition,
    int repetition,
    int itemDefinition) {
  private static final int DEEPEST = 200;

  /// The top-level fields of a schema, which the footer lists depth first.
  static List<ParquetField> allIn(List<SchemaElement> schema) {
    var tree = new Tree(schema.iterator());
    return tree.children(tree.elements.next(), 0, 0, 0, 0);
  }

  String name() {
    return element.name;
  }

  boolean isLeaf() {
    return children.isEmpty() && element.isSetType();
  }

  boolean repeats() {
    return element.repetition_type == REPEATED;
  }

  boolean isList() {
    return element.converted_type == ConvertedType.LIST
        || (element.isSetLogicalType() && element.logicalType.isSetLIST());
  }

  boolean isMap() {
    return element.converted_type == ConvertedType.MAP
        || element.converted_type == ConvertedType.MAP_KEY_VALUE
        || (element.isSetLogicalType() && element.logicalType.isSetMAP());
  }

  /// The leaf of a field that holds single values, or one list of them in any of the format's ways.
  Optional<ParquetField> values() {
    ParquetField item = this;
    if (isList() && children.size() == 1) {
      item = children.getFirst();
      boolean isRecord = item.name().equals("array") || item.name().equals(name() + "_tuple");
      if (item.children.size() == 1 && !isRecord) {
        item = item.children.getFirst();
      }
    }
    return Optional.of(item).filter(leaf -> leaf.isLeaf() && leaf.repetition <= 1);
  }

  private static final class Tree {
    private final Iterator<SchemaElement> elements;
    private int leaves;

    Tree(Iterator<SchemaElement> elements) {
      this.elements = elements;
    }

    List<ParquetField> children(
        SchemaElement parent, int depth, int definition, int repetition, int itemDefinition) {
      if (depth > DEEPEST) {
        throw new BadInput("its columns are nested over %d deep".formatted(DEEPEST));
      }
      List<ParquetField> fields = new ArrayList<>();
      while (fields.size() < parent.num_children) {
        SchemaElement element = elements.next();
        boolean repeats = element.repetition_type == REPEATED;
        int defined = definition + (element.repetition_type == REQUIRED ? 0 : 1);
        int repeated = repetition + (repeats ? 1 : 0);
        int item = repeats ? defined : itemDefinition;
        var below = children(element, depth + 1, defined, repeated, item);
        var field = new ParquetField(element, below, leaves, defined, repeated, item);
        leaves += field.isLeaf() ? 1 : 0;
        fields.add(field);
      }
      return fields;
    }
  }
}
