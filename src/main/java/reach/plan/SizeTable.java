package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;
import reach.question.Tally;

/// Every segment's exact size, summed from the groups' tallies. Not thread-safe.
public final class SizeTable {
  private static final int PAGE_BITS = 16;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int BLOCK_BITS = 5;

  private int[][] pages = new int[0][];

  /// At least the largest size in each block of numbers, so that a search can skip most blocks.
  private int[] blockMax = new int[0];

  private int limit;

  /// Adds a tally that is labelled with segment numbers.
  public void add(Tally growth) {
    growth.forEach(this::add);
  }

  /// Takes back growth, to give the sizes as they were before it.
  public void subtract(Tally growth) {
    growth.forEach((segment, households) -> add(segment, -households));
  }

  public SizeTable copy() {
    SizeTable copy = new SizeTable();
    copy.pages = Arrays.stream(pages).map(int[]::clone).toArray(int[][]::new);
    copy.blockMax = blockMax.clone();
    copy.limit = limit;
    return copy;
  }

  public void add(int segment, int households) {
    int page = segment >>> PAGE_BITS;
    if (page >= pages.length) {
      int known = pages.length;
      pages = Arrays.copyOf(pages, page + 1);
      Arrays.fill(pages, known, pages.length, new int[0]);
      blockMax = Arrays.copyOf(blockMax, pages.length << (PAGE_BITS - BLOCK_BITS));
    }
    if (pages[page].length == 0) {
      pages[page] = new int[1 << PAGE_BITS];
    }
    int size = Math.addExact(pages[page][segment & PAGE_MASK], households);
    pages[page][segment & PAGE_MASK] = size;
    blockMax[segment >>> BLOCK_BITS] = Math.max(blockMax[segment >>> BLOCK_BITS], size);
    limit = Math.max(limit, segment + 1);
  }

  /// No segment from this number on has a household.
  public int limit() {
    return limit;
  }

  /// A segment's size; 0 for one that is unknown or negative.
  public int sizeOf(int segment) {
    if (segment < 0 || segment >= limit) {
      return 0;
    }
    int[] page = pages[segment >>> PAGE_BITS];
    return page.length == 0 ? 0 : page[segment & PAGE_MASK];
  }

  /// A pool's largest segments.
  ///
  /// @param entries each segment above the cutoff as `size << 32 | number`, in no order
  /// @param cutoff the size of the largest segment that is left out, or 0
  public record Leaders(LongArrayList entries, int cutoff) {}

  /// The pool's segments that are larger than all but `count` of them.
  public Leaders leaders(RoaringBitmap pool, int count) {
    LongArrayList entries = new LongArrayList();
    int cutoff = 0;
    PeekableIntIterator members = pool.getIntIterator();
    while (members.hasNext() && members.peekNext() < limit) {
      int block = members.peekNext() >>> BLOCK_BITS;
      if (blockMax[block] <= cutoff) {
        while (block << BLOCK_BITS < limit && blockMax[block] <= cutoff) {
          block++;
        }
        members.advanceIfNeeded(block << BLOCK_BITS);
        continue;
      }
      int segment = members.next();
      int size = sizeOf(segment);
      if (size > cutoff) {
        entries.add((long) size << 32 | segment);
        if (entries.size() > 2 * count) {
          cutoff = trim(entries, count);
        }
      }
    }
    return new Leaders(entries, entries.size() > count ? trim(entries, count) : cutoff);
  }

  /// Keeps the entries larger than the one that has `count` above it, and returns its size.
  private static int trim(LongArrayList entries, int count) {
    Arrays.sort(entries.elements(), 0, entries.size());
    int cutoff = (int) (entries.getLong(entries.size() - 1 - count) >>> 32);
    int kept =
        -LongArrays.binarySearch(
                entries.elements(), 0, entries.size(), (long) cutoff << 32 | 0xFFFFFFFFL)
            - 1;
    entries.removeElements(0, kept);
    return cutoff;
  }

  /// The pool's segments of exactly this size.
  IntArrayList ofSize(RoaringBitmap pool, int size) {
    IntArrayList found = new IntArrayList();
    for (PeekableIntIterator members = pool.getIntIterator(); members.hasNext(); ) {
      int segment = members.next();
      if (sizeOf(segment) == size) {
        found.add(segment);
      }
    }
    return found;
  }

  /// How many of the pool's segments have a household.
  public long present(RoaringBitmap pool) {
    return pool.stream().filter(segment -> sizeOf(segment) > 0).count();
  }
}
