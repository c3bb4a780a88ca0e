package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;
import reach.base.WireReader;
import reach.base.WireWriter;
import reach.question.Tally;

/// Every segment's exact size, summed from the groups' tallies. Not thread-safe.
public final class SizeTable {
  private static final int PAGE_BITS = 16;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int BLOCK_BITS = 6;

  private int[][] pages = new int[0][];

  /// At least the largest size in each block of 64 numbers, so that a search can skip most blocks.
  private int[] blockMax = new int[0];

  private int limit;
  private int population;
  private long pairs;

  /// Adds a tally that is labelled with segment numbers.
  public void add(Tally growth) {
    growth.forEach(this::add);
    population = Math.addExact(population, growth.households());
  }

  /// Takes back growth, to give the sizes as they were before it.
  public void subtract(Tally growth) {
    growth.forEach((segment, households) -> add(segment, -households));
    population -= growth.households();
  }

  /// Writes the population, and then each page of sizes, packed.
  public void write(WireWriter out) {
    out.writeInt(population);
    out.writeVarint(pages.length);
    for (int[] page : pages) {
      out.writePacked(page, page.length);
    }
  }

  public static SizeTable read(WireReader in) {
    SizeTable table = new SizeTable();
    table.population = in.readInt();
    int pages = in.readCount(1);
    for (int page = 0; page < pages; page++) {
      int[] sizes = in.readPacked();
      for (int i = 0; i < sizes.length; i++) {
        if (sizes[i] > 0) {
          table.add(page << PAGE_BITS | i, sizes[i]);
        }
      }
    }
    return table;
  }

  public SizeTable copy() {
    SizeTable copy = new SizeTable();
    copy.pages = Arrays.stream(pages).map(int[]::clone).toArray(int[][]::new);
    copy.blockMax = blockMax.clone();
    copy.limit = limit;
    copy.population = population;
    copy.pairs = pairs;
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
    pairs += households;
  }

  /// The households in any segment.
  public int population() {
    return population;
  }

  /// About how much memory it takes.
  public int bytes() {
    return Integer.BYTES * (pages.length << PAGE_BITS);
  }

  /// The sum of all sizes.
  long pairs() {
    return pairs;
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
    Race race = new Race(count);
    long[] blocks = BitSetUtil.toLongArray(pool);
    for (int block = 0; block < Math.min(blocks.length, blockMax.length); block++) {
      if (blocks[block] != 0 && blockMax[block] > race.cutoff) {
        offerBlock(race, block << BLOCK_BITS, blocks[block]);
      }
    }
    race.trim();
    return new Leaders(race.entries, race.cutoff);
  }

  private void offerBlock(Race race, int first, long inPool) {
    int[] page = pages[first >>> PAGE_BITS];
    for (long rest = inPool; rest != 0; rest &= rest - 1) {
      int segment = first + Long.numberOfTrailingZeros(rest);
      race.offer(segment, page[segment & PAGE_MASK]);
    }
  }

  /// Keeps the largest segments so far. The cutoff rises as they come.
  private static final class Race {
    private final LongArrayList entries = new LongArrayList();
    private final int count;
    private int cutoff;

    Race(int count) {
      this.count = count;
    }

    void offer(int segment, int size) {
      if (size > cutoff) {
        entries.add((long) size << 32 | segment);
        if (entries.size() > 2 * count) {
          trim();
        }
      }
    }

    /// Raises the cutoff to the size that has `count` entries above it or level with it.
    void trim() {
      if (entries.size() > count) {
        int[] sizes = new int[entries.size()];
        Arrays.setAll(sizes, i -> (int) (entries.getLong(i) >>> 32));
        Arrays.sort(sizes);
        cutoff = sizes[sizes.length - 1 - count];
        entries.removeIf((long entry) -> entry >>> 32 <= cutoff);
      }
    }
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

  /// The sum of the pool's sizes, or the first partial sum that is over a bound.
  long pairsUpTo(RoaringBitmap pool, long bound) {
    return sumUpTo(pool, Integer.MAX_VALUE, bound);
  }

  /// Whether more than `count` of the pool's segments have a household.
  boolean presentOver(RoaringBitmap pool, int count) {
    return pool.cardinalityExceeds(count) && sumUpTo(pool, 1, count) > count;
  }

  private long sumUpTo(RoaringBitmap pool, int mostEach, long bound) {
    long sum = 0;
    for (PeekableIntIterator members = pool.getIntIterator(); members.hasNext() && sum <= bound; ) {
      sum += Math.min(mostEach, sizeOf(members.next()));
    }
    return sum;
  }

  /// How many of the pool's segments have a household.
  public long present(RoaringBitmap pool) {
    return pool.stream().filter(segment -> sizeOf(segment) > 0).count();
  }
}
