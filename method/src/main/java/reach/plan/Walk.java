package reach.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import reach.sketch.Lists;

/// A shortlist's sample as some picks leave it. For one thread.
///
/// A pick costs only the rows of the households that it covers. So many paths through one list cost
/// far less than running greedy on its columns for each.
final class Walk {
  /// Each segment's sampled households that no pick covers.
  final int[] open;

  /// How many of each segment's the last pick took.
  final int[] shared;

  /// Each place's rank by name.
  final int[] ranks;

  private final Context context;
  private final Shortlist list;

  /// For each sampled household, the places of the segments that hold it.
  private final Lists rows;

  private final boolean[] covered;
  private final IntArrayList picks = new IntArrayList();
  private final IntArrayList touched = new IntArrayList();
  private long coveredCount;

  /// The caller reserves [#bytesFor] the list.
  Walk(Context context, Shortlist list) {
    this.context = context;
    this.list = list;
    rows = list.rows();
    covered = new boolean[rows.size()];
    open = new int[list.size()];
    shared = new int[list.size()];
    int[] byName = IntStream.range(0, list.size()).toArray();
    IntArrays.quickSort(byName, list.tieOrder(context.problem.byName()));
    ranks = new int[list.size()];
    for (int rank = 0; rank < byName.length; rank++) {
      ranks[byName[rank]] = rank;
    }
    restartWith(new int[0]);
  }

  /// Beyond greedy's copy of the pairs, whose room the rows take.
  static long bytesFor(Shortlist list) {
    return 2L * Integer.BYTES * list.sample.index.size();
  }

  /// Forgets all picks but the sample's fixed ones, and takes these.
  void restartWith(int[] places) {
    Arrays.fill(covered, false);
    Arrays.setAll(open, place -> list.column(place).households().length);
    coveredCount = list.sample.fixedCovered();
    picks.clear();
    Arrays.stream(places).forEach(this::take);
  }

  /// Returns what brings it back to where it stands now, from any later point.
  Runnable mark() {
    boolean[] coveredThen = covered.clone();
    int[] openThen = open.clone();
    long countThen = coveredCount;
    int picksThen = picks.size();
    return () -> {
      System.arraycopy(coveredThen, 0, covered, 0, covered.length);
      System.arraycopy(openThen, 0, open, 0, open.length);
      coveredCount = countThen;
      picks.size(picksThen);
    };
  }

  /// The sampled households that are covered, with those of the fixed picks.
  long covered() {
    return coveredCount;
  }

  /// Returns the segments that lost a household to this pick.
  int[] take(int pick) {
    context.memory.checkpoint();
    touched.forEach((int place) -> shared[place] = 0);
    touched.clear();
    picks.add(pick);
    coveredCount += open[pick];
    int[] places = rows.entries();
    for (int household : list.column(pick).households()) {
      if (!covered[household]) {
        covered[household] = true;
        for (int i = rows.start(household), end = rows.end(household); i < end; i++) {
          int place = places[i];
          open[place]--;
          if (shared[place]++ == 0) {
            touched.add(place);
          }
        }
      }
    }
    return touched.toIntArray();
  }

  /// Goes on by lazy greedy, and returns the places of all picks.
  ///
  /// @param gain of a place as the walk stands; it must never rise
  int[] finish(int slots, IntToDoubleFunction gain) {
    double[] bounds = IntStream.range(0, list.size()).mapToDouble(gain).toArray();
    var queue =
        new IntHeapPriorityQueue(
            IntStream.range(0, list.size()).toArray(),
            (int a, int b) ->
                bounds[a] == bounds[b]
                    ? ranks[a] - ranks[b]
                    : Double.compare(bounds[b], bounds[a]));
    while (picks.size() < slots && !queue.isEmpty() && bounds[queue.firstInt()] > 0) {
      int place = queue.firstInt();
      if (gain.applyAsDouble(place) == bounds[place]) {
        take(place);
      }
      bounds[place] = gain.applyAsDouble(place);
      queue.changed();
    }
    return picks.toIntArray();
  }
}
