package reach.plan;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import reach.sketch.Lists;

/// Pages of rows, which become columns once all have come. Pages share no household, so households
/// are numbered as they come and need no index. For one thread.
///
/// If there is no room for both the rows and their columns, it only counts the rows, and needs them
/// a second time.
final class HeldRows {
  /// What the columns take, with all that greedy needs.
  private static final int BYTES_PER_SEGMENT = 48;

  private static final int BYTES_PER_HOUSEHOLD = 1;

  private static final int LONG_COLUMN = 32;

  private final long maxBytes;
  private final List<Lists> pages = new ArrayList<>();
  private final IntArrayList segments = new IntArrayList();
  private final IntArrayList lengths = new IntArrayList();
  private final Int2IntOpenHashMap columnOf = new Int2IntOpenHashMap();
  private int households;
  private int pairs;

  HeldRows(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static double bytesOfColumns(double pairs, double households, double segments) {
    return Integer.BYTES * pairs + BYTES_PER_HOUSEHOLD * households + BYTES_PER_SEGMENT * segments;
  }

  static double bytesWithRows(double pairs, double households, double segments) {
    return bytesOfColumns(pairs, households, segments) + Integer.BYTES * (pairs + households);
  }

  /// Takes a page, and overwrites its entries.
  void add(Lists rows) {
    int[] entries = rows.entries();
    for (int i = 0; i < entries.length; i++) {
      int column = columnOf.getOrDefault(entries[i], -1);
      if (column < 0) {
        column = segments.size();
        columnOf.put(entries[i], column);
        segments.add(entries[i]);
        lengths.add(0);
      }
      lengths.elements()[column]++;
      entries[i] = column;
    }
    pages.add(rows);
    households += rows.size();
    pairs += entries.length;
    if (!keepsRows()) {
      pages.clear();
    }
  }

  private boolean keepsRows() {
    return bytesWithRows(pairs, households, segments()) <= (double) maxBytes;
  }

  /// Whether there is room for the columns.
  boolean fits() {
    return bytesOfColumns(pairs, households, segments()) <= (double) maxBytes;
  }

  /// What to reserve for it. That never falls.
  long bytes() {
    return Math.min(maxBytes, (long) bytesWithRows(pairs, households, segments()));
  }

  int households() {
    return households;
  }

  int pairs() {
    return pairs;
  }

  int segments() {
    return segments.size();
  }

  int segmentOf(int column) {
    return segments.getInt(column);
  }

  /// The rows for greedy, if they were kept and their columns are long enough for them to help.
  List<Lists> helpfulRows() {
    return pairs > (long) LONG_COLUMN * segments() ? pages : List.of();
  }

  /// The columns come in no order, and each ascends.
  ///
  /// @param again reads the same rows once more, if they were not kept
  Lists toColumns(Consumer<Consumer<Lists>> again) {
    Filler filler = new Filler(Lists.ofLengths(lengths.toIntArray()));
    if (keepsRows()) {
      pages.forEach(filler::add);
    } else {
      again.accept(
          rows -> {
            Arrays.setAll(rows.entries(), i -> columnOf.get(rows.entries()[i]));
            filler.add(rows);
          });
    }
    columnOf.clear();
    columnOf.trim();
    return filler.columns;
  }

  private static final class Filler {
    private final Lists columns;
    private final int[] next;
    private int household;

    Filler(Lists columns) {
      this.columns = columns;
      next = columns.starts().clone();
    }

    /// @param rows of columns' places
    void add(Lists rows) {
      int[] entries = columns.entries();
      for (int row = 0; row < rows.size(); row++, household++) {
        for (int i = rows.start(row), end = rows.end(row); i < end; i++) {
          entries[next[rows.entries()[i]]++] = household;
        }
      }
    }
  }
}
