package reach.store.engine.read;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import reach.store.HouseholdNumbers;

/// Entries of ints, found by a key that is not negative. They are written round and round one
/// array, so they give the garbage collector no work, and the oldest make way for new ones. An
/// entry is known by where it starts. Not thread-safe, but several threads may look up at once.
final class EntryRing {
  static final int NONE = -1;

  /// The ring's own ints at the start of an entry: its key, and then its size.
  static final int HEADER = 2;

  private static final int SIZE = 1;
  private static final int FEWEST_CELLS = 16;
  private static final int CELLS_A_WORD = 8;

  /// The entries. Adding one may replace the array.
  int[] ints = IntArrays.EMPTY_ARRAY;

  /// Linear probing, at most half full. A cell is a key plus one and then a start, or else 0.
  private long[] cells = new long[FEWEST_CELLS];

  /// Has the [#bitOf] each key, and of some that are gone. It is an eighth the size of the cells,
  /// and ascending keys go through it in order, so most keys that have no entry miss no cache line.
  private long[] filter = new long[FEWEST_CELLS / CELLS_A_WORD];

  /// The keys that were put in the filter.
  private int filtered;

  private int entries;

  /// Where the next entry goes.
  private int head;

  /// What is left of the lap before is `[tail, lapEnd)`.
  private int tail;

  private int lapEnd;

  boolean isEmpty() {
    return entries == 0;
  }

  void clear() {
    cells = new long[FEWEST_CELLS];
    entries = 0;
    rebuildFilter();
    head = 0;
    tail = 0;
    lapEnd = 0;
  }

  /// Whether its array is over an eighth longer than this.
  boolean exceeds(int capacity) {
    return ints.length - ints.length / 9 > capacity;
  }

  /// Drops every entry, and gives up its memory.
  void release() {
    clear();
    ints = IntArrays.EMPTY_ARRAY;
  }

  int find(int key) {
    long cell = cells[cellOf(key)];
    return cell == 0 ? NONE : (int) cell;
  }

  /// 0 if a key surely has no entry, and otherwise 1.
  int mayHave(int key) {
    int bit = bitOf(key);
    return (int) (filter[(bit >>> 6) & (filter.length - 1)] >>> bit) & 1;
  }

  /// Finds the first `count` keys with their cache misses overlapped.
  void findAll(int[] keys, int count, int[] starts) {
    long[] table = cells;
    for (int i = 0; i < count; i++) {
      starts[i] = (int) (table[homeOf(keys[i])] >>> 32);
    }
    for (int i = 0; i < count; i++) {
      starts[i] = starts[i] == 0 ? NONE : find(keys[i]);
    }
  }

  /// Where each entry starts.
  IntStream entries() {
    return Arrays.stream(cells).filter(cell -> cell != 0).mapToInt(cell -> (int) cell);
  }

  int keyOf(int entry) {
    return ints[entry];
  }

  int sizeOf(int entry) {
    return ints[entry + SIZE];
  }

  /// Makes an entry in place of any that the key has, and returns its start.
  ///
  /// @param size with the header; at most the capacity
  /// @param capacity how many ints the ring may grow to
  int add(int key, int size, int capacity) {
    if (head + size > ints.length) {
      evictBelow(lapEnd);
      if (head + size <= capacity) {
        // A collector may have to move the whole heap for a giant array, so there is only one.
        long grown = Math.max(4L * ints.length, head + size);
        ints = Arrays.copyOf(ints, 4 * grown > capacity ? capacity : (int) grown);
      } else {
        ints = size <= ints.length ? ints : Arrays.copyOf(ints, size);
        lapEnd = head;
        head = 0;
        tail = 0;
      }
    }
    evictBelow(head + size);
    int entry = head;
    head += size;
    ints[entry] = key;
    ints[entry + SIZE] = size;
    if (2 * (entries + 1) > cells.length) {
      rehash();
    }
    int cell = cellOf(key);
    entries += cells[cell] == 0 ? 1 : 0;
    cells[cell] = (key + 1L) << 32 | entry;
    addToFilter(key);
    if (filtered > cells.length) {
      rebuildFilter();
    }
    return entry;
  }

  private void evictBelow(int end) {
    for (; tail < Math.min(end, lapEnd); tail += sizeOf(tail)) {
      remove(tail);
    }
  }

  /// Does nothing if the entry was removed or replaced already.
  void remove(int entry) {
    int hole = cellOf(ints[entry]);
    if (cells[hole] == 0 || (int) cells[hole] != entry) {
      return;
    }
    int mask = cells.length - 1;
    for (int at = (hole + 1) & mask; cells[at] != 0; at = (at + 1) & mask) {
      if (((at - homeOf(keyIn(cells[at]))) & mask) >= ((at - hole) & mask)) {
        cells[hole] = cells[at];
        hole = at;
      }
    }
    cells[hole] = 0;
    entries--;
  }

  private void rehash() {
    long[] old = cells;
    cells = new long[2 * old.length];
    for (long cell : old) {
      if (cell != 0) {
        cells[cellOf(keyIn(cell))] = cell;
      }
    }
    rebuildFilter();
  }

  private void rebuildFilter() {
    filter = new long[cells.length / CELLS_A_WORD];
    filtered = 0;
    for (long cell : cells) {
      if (cell != 0) {
        addToFilter(keyIn(cell));
      }
    }
  }

  private void addToFilter(int key) {
    int bit = bitOf(key);
    filter[(bit >>> 6) & (filter.length - 1)] |= 1L << bit;
    filtered++;
  }

  /// Each bucket's households start at a place of their own.
  private static int bitOf(int key) {
    return key + ((HouseholdNumbers.bucket(key) * 0x9E3779B9) >>> 7);
  }

  /// The key's cell, or the empty one that it would take.
  private int cellOf(int key) {
    int at = homeOf(key);
    while (cells[at] != 0 && keyIn(cells[at]) != key) {
      at = (at + 1) & (cells.length - 1);
    }
    return at;
  }

  private int homeOf(int key) {
    return HashCommon.mix(key) & (cells.length - 1);
  }

  private static int keyIn(long cell) {
    return (int) (cell >>> 32) - 1;
  }
}
