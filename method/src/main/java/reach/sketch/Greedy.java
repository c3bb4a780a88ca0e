package reach.sketch;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// Lazy greedy for maximum coverage. Gains only fall, so a column is tested again only while its
/// last gain is the highest, and each test drops its covered households. For one thread.
public final class Greedy {
  /// One step: a column, its weighted gain, and the households that it was first to cover.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Pick(int column, float gain, int[] households) {}

  private final int[] starts;
  private final int[] ends;
  private final int[] open;
  private final float[] weights;
  private final IntComparator tieOrder;
  private final byte[] covered;
  private final LongHeapPriorityQueue byGain = new LongHeapPriorityQueue();

  /// The columns that are not queued yet, and the highest of their last gains. Most columns are
  /// covered before their turn, and one pass drops them for far less than the queue would.
  private final IntArrayList waiting = new IntArrayList();

  private float bestWaiting;
  private final List<Pick> picks = new ArrayList<>();

  private Greedy(Lists columns, float[] weights, int households, IntComparator tieOrder) {
    starts = columns.starts();
    ends = Arrays.copyOfRange(starts, 1, starts.length);
    open = columns.entries();
    this.weights = weights;
    this.tieOrder = tieOrder;
    covered = new byte[households];
    waiting.size(columns.size());
    for (int column = 0; column < columns.size(); column++) {
      waiting.set(column, column);
      bestWaiting = Math.max(bestWaiting, gain(column));
    }
  }

  /// Takes up to `k` columns, and none that adds nothing.
  ///
  /// @param columns of households numbered below `households`; their entries are overwritten
  /// @param weights what one household of each column counts for
  /// @param tieOrder of columns with equal gains, the first in this order is taken
  public static List<Pick> pick(
      Lists columns, float[] weights, int households, int k, IntComparator tieOrder) {
    Greedy greedy = new Greedy(columns, weights, households, tieOrder);
    while (greedy.picks.size() < k && Math.max(greedy.bestBound(), greedy.bestWaiting) > 0) {
      if (greedy.bestBound() > greedy.bestWaiting) {
        greedy.takeBest(k);
      } else {
        greedy.queueAbove(greedy.bestWaiting / 2);
      }
    }
    return greedy.picks;
  }

  private void queueAbove(float floor) {
    int[] columns = waiting.elements();
    int kept = 0;
    bestWaiting = 0;
    for (int i = 0; i < waiting.size(); i++) {
      int column = columns[i];
      if (gain(column) > floor && !picks.isEmpty()) {
        dropCovered(column);
      }
      float gain = gain(column);
      if (gain > floor) {
        byGain.enqueue(key(column));
      } else if (gain > 0) {
        columns[kept++] = column;
        bestWaiting = Math.max(bestWaiting, gain);
      }
    }
    waiting.size(kept);
  }

  /// Takes columns for as long as one has the highest gain that any may have.
  private void takeBest(int k) {
    float best = bestBound();
    IntArrayList tied = new IntArrayList();
    while (bestBound() == best) {
      tied.add((int) byGain.dequeueLong());
    }
    while (picks.size() < k && !tied.isEmpty()) {
      tied.removeIf((int column) -> !stillGains(column, best));
      dropEqualSingles(tied);
      var inOrder = new IntHeapPriorityQueue(tied.elements(), tied.size(), tieOrder);
      // The tie order is dear to compare, so once many have fallen behind all are tested at once.
      int missesLeft = tied.size() / 16 + 8;
      while (picks.size() < k && !inOrder.isEmpty() && missesLeft > 0) {
        int column = inOrder.dequeueInt();
        if (stillGains(column, best)) {
          take(column);
        } else {
          missesLeft--;
        }
      }
      tied.size(inOrder.size());
    }
  }

  /// Of tied columns that would add the same one household, only the first can be taken. A
  /// household may be in thousands.
  private void dropEqualSingles(IntArrayList tied) {
    Int2IntOpenHashMap firsts = new Int2IntOpenHashMap();
    tied.removeIf(
        (int column) -> {
          boolean single = ends[column] - starts[column] == 1;
          if (single) {
            firsts.mergeInt(
                open[starts[column]], column, (a, b) -> tieOrder.compare(a, b) < 0 ? a : b);
          }
          return single;
        });
    tied.addAll(firsts.values());
  }

  /// Tests a column, and queues it again if its gain has fallen.
  private boolean stillGains(int column, float gain) {
    dropCovered(column);
    if (gain(column) < gain && gain(column) > 0) {
      byGain.enqueue(key(column));
    }
    return gain(column) == gain;
  }

  private void dropCovered(int column) {
    int kept = starts[column];
    for (int i = kept, end = ends[column]; i < end; i++) {
      int household = open[i];
      open[kept] = household;
      kept += 1 - covered[household];
    }
    ends[column] = kept;
  }

  private void take(int column) {
    int[] households = Arrays.copyOfRange(open, starts[column], ends[column]);
    for (int household : households) {
      covered[household] = 1;
    }
    picks.add(new Pick(column, gain(column), households));
  }

  private float gain(int column) {
    return weights[column] * (ends[column] - starts[column]);
  }

  private float bestBound() {
    return byGain.isEmpty() ? 0 : Float.intBitsToFloat(~(int) (byGain.firstLong() >> 32));
  }

  /// Lower for a higher gain. The bits of non-negative floats sort as the floats do.
  private long key(int column) {
    return (long) ~Float.floatToRawIntBits(gain(column)) << 32 | column;
  }
}
