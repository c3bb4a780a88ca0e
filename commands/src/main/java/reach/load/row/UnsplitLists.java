package reach.load.row;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.api.IdLimits;

/// Finds a list in a column that should hold one ID a row. An ID may have a separator too, as
/// `Autos|Luxury` and `auth0|17` do, so the column's name or its other cells must show the list.
final class UnsplitLists {
  private static final Pattern SEPARATOR = Pattern.compile(" *[|;,] *");
  private static final Pattern PLURAL = Pattern.compile(".*([^su]s|list)");
  private static final Pattern VARYING = Pattern.compile("[\\p{XDigit}-]{16,}|\\d+|^[^@]+@[^@]+$");
  private static final int CELLS_COMPARED = 10_000;

  private final boolean ofHouseholds;
  private final Set<String> alone = new HashSet<>();

  /// For each item, the first cell that had it beside others.
  private final Map<String, String> cellByItem = new HashMap<>();

  private String last = "";
  private int singles;
  private int lists;

  /// @param ofHouseholds whether to compare IDs by their form, since a household seldom comes twice
  UnsplitLists(boolean ofHouseholds) {
    this.ofHouseholds = ofHouseholds;
  }

  /// Returns this cell or an earlier one, if it now shows to be a list.
  @Nullable String find(String column, String cell) {
    if (cell.equals(last) || cell.length() > IdLimits.BYTES) {
      return null;
    }
    last = cell;
    if (cell.indexOf('|') >= 0 || cell.indexOf(';') >= 0 || cell.indexOf(',') >= 0) {
      return lists < CELLS_COMPARED && isList(column, cell) ? cell : null;
    }
    if (singles == CELLS_COMPARED) {
      return null;
    }
    singles++;
    String key = key(cell);
    alone.add(key);
    String earlier = cellByItem.get(key);
    return earlier != null && standAlone(items(earlier)) ? earlier : null;
  }

  private boolean isList(String column, String cell) {
    lists++;
    List<String> items = items(cell);
    if (items.size() < 2) {
      return false;
    }
    boolean areAlike = items.stream().map(UnsplitLists::form).distinct().count() == 1;
    if (ofHouseholds && !areAlike) {
      return false;
    }
    if ((areAlike && !ofHouseholds) || PLURAL.matcher(Schema.plain(column)).matches()) {
      return true;
    }
    items.forEach(item -> cellByItem.putIfAbsent(key(item), cell));
    return standAlone(items);
  }

  /// One item may, as `Texas` does beside `Austin, Texas`.
  private boolean standAlone(List<String> items) {
    return items.stream().map(this::key).filter(alone::contains).count() > 1;
  }

  private static List<String> items(String cell) {
    return SEPARATOR.splitAsStream(cell).filter(each -> !each.isEmpty()).distinct().toList();
  }

  private String key(String id) {
    return ofHouseholds ? form(id) : id;
  }

  private static String form(String id) {
    return VARYING.matcher(id).replaceAll("0");
  }
}
