package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/// A pool's largest segments at one snapshot: a *head* in exact order, within a wider *tier*. No
/// segment can add more than its size, so the sizes just outside them bound what they leave out.
public final class Ranking {
  private final int[] head;

  private final int[] tier;
  private final int[] tierSizes;
  private final int beyondHead;
  private final int beyondTier;
  private final long poolPairs;

  /// Ranks by size and then by name. The tier holds the head and at most `tierCount` segments.
  public Ranking(
      SizeTable sizes, RoaringBitmap pool, int headCount, int tierCount, IntComparator byName) {
    SizeTable.Leaders leaders = sizes.leaders(pool, tierCount);
    long[] ascending = leaders.entries().toLongArray();
    Arrays.sort(ascending);
    IntArrayList ranked = new IntArrayList(ascending.length);
    for (int i = ascending.length - 1; i >= 0; i--) {
      ranked.add((int) ascending[i]);
    }
    for (int from = 0, to = 0; from < Math.min(headCount, ranked.size()); from = to) {
      int size = sizes.sizeOf(ranked.getInt(from));
      while (to < ranked.size() && sizes.sizeOf(ranked.getInt(to)) == size) {
        to++;
      }
      IntArrays.quickSort(ranked.elements(), from, to, byName);
    }
    beyondTier = leaders.cutoff();
    if (ranked.size() < headCount && beyondTier > 0) {
      IntArrayList ties = sizes.ofSize(pool, beyondTier);
      var firstNames = new IntHeapPriorityQueue(ties.elements(), ties.size(), byName);
      while (ranked.size() < headCount) {
        ranked.add(firstNames.dequeueInt());
      }
    }
    tier = ranked.toIntArray();
    head = Arrays.copyOf(tier, Math.min(headCount, tier.length));
    tierSizes = Arrays.stream(tier).map(sizes::sizeOf).toArray();
    beyondHead = tier.length > head.length ? sizes.sizeOf(tier[head.length]) : beyondTier;
    boolean mayFit = Arrays.stream(headSizes()).asLongStream().sum() <= Picker.MAX_FIRST_PAIRS;
    poolPairs = mayFit ? sizes.pairsUpTo(pool, Picker.MAX_FIRST_PAIRS) : Long.MAX_VALUE;
  }

  /// The sum of the pool's sizes, or any number that is too large for a first sketch if it is.
  long poolPairs() {
    return poolPairs;
  }

  /// The largest segments, largest first.
  public int[] head() {
    return head;
  }

  public int[] headSizes() {
    return Arrays.copyOf(tierSizes, head.length);
  }

  /// The head, and the rest of the tier down to the first size that does not matter. Smaller sizes
  /// must not matter either.
  int[] tier(IntPredicate matters) {
    int low = head.length;
    for (int high = tier.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (matters.test(tierSizes[middle])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return Arrays.copyOf(tier, low);
  }

  /// The size of the largest segment outside the head; 0 if the head is the whole pool.
  int beyondHead() {
    return beyondHead;
  }

  /// The size of the largest segment outside the tier; 0 if the tier is the whole pool.
  int beyondTier() {
    return beyondTier;
  }
}
