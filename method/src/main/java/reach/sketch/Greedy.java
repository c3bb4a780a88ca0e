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

  /// Some first steps, and how many households each column adds after them.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Start(List<Pick> picks, int[] gainsLeft) {}

  /// Says whether greedy may go on with a column that adds so many households.
  @FunctionalInterface
  public interface Permit {
    boolean allows(int column, int households);
  }

  /// A gain's *band* is its float without these low bits, so each doubling has four.
  private static final int BAND_SHIFT = 21;

  private static final int BANDS = 1 << (Float.SIZE - 1 - BAND_SHIFT);
  private static final int NONE = -1;

  private final int[] starts;
  private final int[] ends;
  private final int[] open;
  private final float[] weights;
  private final IntComparator tieOrder;
  private final byte[] covered;

  /// How many picks there were when each column was last tested.
  private final int[] testedAfter;

  /// The columns whose last gains are in the highest band.
  private final LongHeapPriorityQueue byGain = new LongHeapPriorityQueue();

  private int queuedBand = BANDS;

  /// The others wait in a linked list for each band. Most are covered before their turn, and a list
  /// moves them for far less than the queue would.
  private final int[] firstWaiting = new int[BANDS];

  private final int[] nextWaiting;
  private final List<Pick> picks = new ArrayList<>();

  private final Permit permit;
  private boolean stopped;

  private Greedy(
      Lists columns, float[] weights, int households, IntComparator tieOrder, Permit permit) {
    this.permit = permit;
    starts = columns.starts();
    ends = Arrays.copyOfRange(starts, 1, starts.length);
    open = columns.entries();
    this.weights = weights;
    this.tieOrder = tieOrder;
    covered = new byte[households];
    testedAfter = new int[columns.size()];
    nextWaiting = new int[columns.size()];
    Arrays.fill(firstWaiting, NONE);
    for (int column = 0; column < columns.size(); column++) {
      file(column);
    }
  }

  /// Takes up to `k` columns, and none that adds nothing.
  ///
  /// @param columns of households numbered below `households`; their entries are overwritten
  /// @param weights what one household of each column counts for
  /// @param tieOrder of columns with equal gains, the first in this order is taken
  public static List<Pick> pick(
      Lists columns, float[] weights, int households, int k, IntComparator tieOrder) {
    return new Greedy(columns, weights, households, tieOrder, (_, _) -> true).run(k);
  }

  /// The same with no weights, up to the first step that is not permitted.
  public static Start pickWhile(
      Lists columns, int households, int k, IntComparator tieOrder, Permit permit) {
    float[] weights = new float[columns.size()];
    Arrays.fill(weights, 1);
    Greedy greedy = new Greedy(columns, weights, households, tieOrder, permit);
    List<Pick> picks = greedy.run(k);
    int[] left = new int[columns.size()];
    for (int column = 0; column < left.length; column++) {
      greedy.dropCovered(column);
      left[column] = greedy.ends[column] - greedy.starts[column];
    }
    return new Start(picks, left);
  }

  private List<Pick> run(int k) {
    while (goesOn(k) && fillQueue()) {
      takeBest(k);
    }
    return picks;
  }

  private boolean goesOn(int k) {
    return !stopped && k > picks.size();
  }

  /// Tests the next bands until some column is queued, and says whether one is.
  private boolean fillQueue() {
    while (byGain.isEmpty() && queuedBand > 0) {
      for (int column = firstWaiting[--queuedBand]; column != NONE; ) {
        int next = nextWaiting[column];
        dropCovered(column);
        file(column);
        column = next;
      }
    }
    return !byGain.isEmpty();
  }

  /// Puts a column where its last gain belongs, unless it adds nothing.
  private void file(int column) {
    int bits = Float.floatToRawIntBits(gain(column));
    if (bits == 0) {
      return;
    }
    int band = bits >>> BAND_SHIFT;
    if (band == queuedBand) {
      // Lower for a higher gain. The bits of non-negative floats sort as the floats do.
      byGain.enqueue((long) ~bits << 32 | column);
    } else {
      nextWaiting[column] = firstWaiting[band];
      firstWaiting[band] = column;
    }
  }

  /// Tests the column that may have the highest gain, and takes it if it has and none ties.
  private void takeBest(int k) {
    float best = bestBound();
    int first = (int) byGain.dequeueLong();
    if (!stillGains(first, best)) {
      return;
    }
    if (bestBound() == best) {
      takeTied(first, best, k);
    } else {
      take(first);
    }
  }

  /// Takes those that keep their gain, of one column and the queued ones that tie with it.
  private void takeTied(int first, float best, int k) {
    IntArrayList tied = IntArrayList.of(first);
    while (bestBound() == best) {
      tied.add((int) byGain.dequeueLong());
    }
    while (goesOn(k) && !tied.isEmpty()) {
      tied.removeIf((int column) -> !stillGains(column, best));
      dropEqualSingles(tied);
      var inOrder = new IntHeapPriorityQueue(tied.elements(), tied.size(), tieOrder);
      // The tie order is dear to compare, so once many have fallen behind all are tested at once.
      int missesLeft = tied.size() / 16 + 8;
      while (goesOn(k) && !inOrder.isEmpty() && missesLeft > 0) {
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

  /// Tests a column, and files it again if its gain has fallen.
  private boolean stillGains(int column, float gain) {
    dropCovered(column);
    if (gain(column) < gain) {
      file(column);
    }
    return gain(column) == gain;
  }

  private void dropCovered(int column) {
    if (testedAfter[column] == picks.size()) {
      return;
    }
    testedAfter[column] = picks.size();
    int kept = starts[column];
    for (int i = kept, end = ends[column]; i < end; i++) {
      int household = open[i];
      open[kept] = household;
      kept += 1 - covered[household];
    }
    ends[column] = kept;
  }

  private void take(int column) {
    if (!permit.allows(column, ends[column] - starts[column])) {
      stopped = true;
      return;
    }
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
}
