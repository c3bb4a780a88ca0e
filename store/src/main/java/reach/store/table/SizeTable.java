package reach.store.table;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/// Each segment's newest size in this group, in two bytes. The few that do not fit are apart.
///
/// Segments are cut into pages. A page is an array of sizes once an eighth of it is used. Before
/// that it is a shorter hash table, with linear probing, of each segment's place plus one and then
/// its size. So a small group stays small in a catalog of any size.
///
/// Other threads than the one that applies read it through [Tables]. A read that races with a
/// change may be wrong, but never fails.
public final class SizeTable {
  public static final int PAGE_BITS = 14;

  private static final int PAGE = 1 << PAGE_BITS;
  private static final int STAGE = 1024;

  /// A cell from this value up gives the place of its size among its page's [#large] ones.
  private static final int LARGE = (1 << Character.SIZE) - PAGE;

  /// Stands for every page that has had no pair, and is never written.
  private static final char[] UNUSED = new char[2];

  private static final int[] NONE = {};

  /// For each page, the sizes of the segments that have ever been large.
  private volatile int[][] large = new int[0][];

  private volatile char[][] pages = new char[0][];

  /// How many segments each hash table has.
  private int[] entries = new int[0];

  /// Of the pages. Only the thread that applies changes it.
  private final AtomicLong bytes = new AtomicLong();

  // For the thread that applies: the distinct segments of the keys in hand, where each one's keys
  // end, how many keys up to there are odd, as removals are, and where its search in a page starts.
  private final int[] stagedSegments = new int[STAGE];
  private final int[] stagedEnds = new int[STAGE];
  private final int[] stagedOdd = new int[STAGE];
  private final int[] stagedCells = new int[STAGE];

  /// Keeps the loads that only warm the processor's cache from being optimised away.
  @SuppressWarnings("UnusedVariable")
  private int touched;

  SizeTable() {}

  /// The heap that it takes. Each page has a place in three arrays.
  long bytes() {
    return bytes.get() + 3L * Integer.BYTES * pages.length;
  }

  public int of(int segment) {
    char[][] known = pages;
    int number = segment >>> PAGE_BITS;
    char[] page = number < known.length ? known[number] : UNUSED;
    return sizeIn(number, page[cellOf(page, segment)]);
  }

  /// Fills an array with the sizes in a [used][#nextUsedPage] page.
  void copyPage(int number, int[] out) {
    char[] page = pages[number];
    if (page.length == PAGE) {
      for (int place = 0; place < PAGE; place++) {
        out[place] = sizeIn(number, page[place]);
      }
      return;
    }
    Arrays.fill(out, 0, PAGE, 0);
    for (int at = 0; at < page.length; at += 2) {
      int key = page[at];
      if (key != 0) {
        out[key - 1] = sizeIn(number, page[at + 1]);
      }
    }
  }

  private int sizeIn(int page, int cell) {
    if (cell < LARGE) {
      return cell;
    }
    int[] sizes = large[page];
    return cell - LARGE < sizes.length ? sizes[cell - LARGE] : 0;
  }

  /// The first page from this one on whose segments have ever had a pair, or -1.
  public int nextUsedPage(int from) {
    char[][] known = pages;
    for (int page = from; page < known.length; page++) {
      if (known[page].length > UNUSED.length) {
        return page;
      }
    }
    return -1;
  }

  /// The segments of the [used][#nextUsedPage] pages from one segment on, ascending.
  public IntStream segmentsFrom(int first) {
    return IntStream.iterate(
            nextUsedPage(first >>> PAGE_BITS), page -> page >= 0, page -> nextUsedPage(page + 1))
        .flatMap(
            page -> IntStream.rangeClosed(Math.max(first, page * PAGE), page * PAGE + (PAGE - 1)));
  }

  /// Takes a range of indexes.
  public interface RangeVisitor {
    void visit(int from, int to);
  }

  /// Visits each range of ascending keys that belongs to a segment without pairs. Only for the
  /// thread that applies.
  ///
  /// @param shift how many bits a key has below its segment
  public void forEachEmpty(long[] keys, int count, int shift, RangeVisitor visitor) {
    for (int from = 0; from < count; ) {
      int segments = stage(keys, from, Math.min(count, from + STAGE), shift);
      for (int i = 0; i < segments; from = stagedEnds[i++]) {
        if (of(stagedSegments[i]) == 0) {
          visitor.visit(from, stagedEnds[i]);
        }
      }
    }
  }

  /// Counts records of lists.
  void addAll(long[] lists) {
    for (int from = 0; from < lists.length; ) {
      int segments = stage(lists, from, Math.min(lists.length, from + STAGE), Integer.SIZE);
      for (int i = 0, before = 0; i < segments; from = stagedEnds[i++]) {
        add(stagedSegments[i], stagedEnds[i] - from - 2 * (stagedOdd[i] - before));
        before = stagedOdd[i];
      }
    }
  }

  /// Lists the distinct segments of some keys, brings their cells into the processor's cache, and
  /// returns how many there are.
  private int stage(long[] keys, int from, int to, int shift) {
    int last = -1;
    for (int i = from, previous = -1, odd = 0; i < to; i++) {
      int segment = (int) (keys[i] >>> shift);
      last += (previous - segment) >>> 31;
      previous = segment;
      odd += (int) keys[i] & 1;
      stagedSegments[last] = segment;
      stagedEnds[last] = i + 1;
      stagedOdd[last] = odd;
    }
    warm(last + 1);
    return last + 1;
  }

  /// Each page has a loop of its own, which is short enough for its misses to overlap.
  private void warm(int count) {
    char[][] known = pages;
    int sum = 0;
    for (int from = 0, to; from < count; from = to) {
      int number = stagedSegments[from] >>> PAGE_BITS;
      char[] page = number < known.length ? known[number] : UNUSED;
      for (to = from; to < count && stagedSegments[to] >>> PAGE_BITS == number; to++) {
        int segment = stagedSegments[to];
        stagedCells[to] = page.length == PAGE ? segment & (PAGE - 1) : homeOf(page, segment);
      }
      for (int i = from; i < to; i++) {
        sum += page[stagedCells[i]];
      }
    }
    touched += sum;
  }

  public void add(int segment, int change) {
    char[] page = pageWith(segment);
    int cell = cellOf(page, segment);
    int held = page[cell];
    int number = segment >>> PAGE_BITS;
    if (held >= LARGE) {
      large[number][held - LARGE] += change;
    } else if (change < LARGE - held) {
      page[cell] = (char) (held + change);
    } else {
      int place = large[number].length;
      large[number] = Arrays.copyOf(large[number], place + 1);
      bytes.addAndGet(Integer.BYTES);
      large[number][place] = held + change;
      page[cell] = (char) (LARGE + place);
    }
  }

  /// Where a page has a segment's size, or else a zero.
  private static int cellOf(char[] page, int segment) {
    int place = segment & (PAGE - 1);
    if (page.length == PAGE) {
      return place;
    }
    int at = homeOf(page, segment);
    while (page[at] != 0 && page[at] != place + 1) {
      at = (at + 2) & (page.length - 2);
    }
    return at + 1;
  }

  private static int homeOf(char[] table, int segment) {
    return (((segment & (PAGE - 1)) * 0x9E3779B9) >>> 16) & (table.length - 2);
  }

  /// A segment's page, in which it now has a cell.
  private char[] pageWith(int segment) {
    int number = segment >>> PAGE_BITS;
    char[][] known = pages;
    if (number < known.length && known[number].length == PAGE) {
      return known[number];
    }
    if (number >= known.length) {
      int length = known.length;
      known = Arrays.copyOf(known, number + 1 + number / 4);
      Arrays.fill(known, length, known.length, UNUSED);
      entries = Arrays.copyOf(entries, known.length);
      int[][] more = Arrays.copyOf(large, known.length);
      Arrays.fill(more, length, more.length, NONE);
      large = more;
      pages = known;
    }
    char[] page = known[number];
    if (page[cellOf(page, segment) - 1] == 0) {
      if (4 * ++entries[number] > page.length) {
        bytes.addAndGet(
            bytesOf(2 * page.length) - (page.length == UNUSED.length ? 0 : bytesOf(page.length)));
        page = grown(page);
        known[number] = page;
      }
      put(page, segment & (PAGE - 1), 0);
    }
    return page;
  }

  private static long bytesOf(int cells) {
    return Pages.heapBytes((long) Character.BYTES * cells);
  }

  private static char[] grown(char[] table) {
    char[] page = new char[2 * table.length];
    for (int at = 0; at < table.length; at += 2) {
      if (table[at] != 0) {
        put(page, table[at] - 1, table[at + 1]);
      }
    }
    return page;
  }

  private static void put(char[] page, int place, int size) {
    int cell = cellOf(page, place);
    if (page.length < PAGE) {
      page[cell - 1] = (char) (place + 1);
    }
    page[cell] = (char) size;
  }
}
