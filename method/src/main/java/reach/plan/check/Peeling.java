package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.pick.Draft;
import reach.plan.pick.Shortlist;

/// Greedy backwards: starts with a whole shortlist, and drops the columns that add least.
///
/// A household that `n` columns hold is worth `1 / n^3` to each. A member of a disjoint family
/// shares its households with no other member, so it is worth more than a like column is, and more
/// so as the others go. No first pick decides where this ends, so no tie does.
final class Peeling {
  /// A household that few columns hold is likely to end up with one, so it counts for far more.
  private static final double POWER = 3;

  /// The worth under which columns are dropped grows by this factor in each sweep. To drop one
  /// column at a time would take a pass for each.
  private static final double GROWTH = 1.25;

  /// Whole numbers, so that the order of a column's households cannot matter.
  private static final long[] WORTH =
      IntStream.range(0, 4_096)
          .mapToLong(n -> (long) (0x1p40 / StrictMath.pow(Math.max(1, n), POWER)))
          .toArray();

  private Peeling() {}

  /// The columns that are left, in greedy's order, if their value is over `toBeat`.
  static Optional<Draft> of(Context context, Shortlist list, int slots, double toBeat) {
    context.memory.hold(Memory.Use.SCREEN, bytesFor(list));
    int[] holders = new int[list.sample.numbered()];
    int[] places = IntStream.range(0, list.size()).toArray();
    Arrays.stream(places).forEach(place -> change(holders, list.column(place), 1));
    // Worths only grow, so an old one says which columns are safe.
    double[] worths = Arrays.stream(places).mapToDouble(p -> worth(holders, list, p)).toArray();

    IntComparator poorestFirst =
        (a, b) ->
            worths[a] == worths[b] ? list.longerFirst(b, a) : Double.compare(worths[a], worths[b]);
    int dropped = 0;
    while (places.length - dropped > slots) {
      context.memory.checkpoint();
      double least = Double.POSITIVE_INFINITY;
      for (int i = dropped; i < places.length; i++) {
        least = Math.min(least, worths[places[i]]);
      }
      double bar = GROWTH * least;
      int unsafe = dropped;
      for (int i = dropped; i < places.length; i++) {
        if (worths[places[i]] <= bar) {
          IntArrays.swap(places, i, unsafe++);
        }
      }
      IntArrays.quickSort(places, dropped, unsafe, poorestFirst);
      for (int i = dropped; i < unsafe && places.length - dropped > slots; i++) {
        int place = places[i];
        worths[place] = worth(holders, list, place);
        if (worths[place] <= bar) {
          change(holders, list.column(place), -1);
          IntArrays.swap(places, i, dropped++);
        }
      }
    }
    int[] kept = Arrays.stream(places, dropped, places.length).map(p -> list.segments[p]).toArray();
    return Optional.of(list.only(kept))
        .filter(left -> mostValue(left) > toBeat)
        .map(Shortlist::greedy)
        .filter(draft -> draft.value() > toBeat);
  }

  /// In any order, a household counts for no more than the weightiest column that holds it. That
  /// takes one pass, where greedy must also settle ties by name.
  private static double mostValue(Shortlist list) {
    float[] most = new float[list.sample.numbered()];
    for (int place = 0; place < list.size(); place++) {
      float weight = list.weight(place);
      for (int household : list.column(place)) {
        most[household] = Math.max(most[household], weight);
      }
    }
    double sum = (double) list.sample.fixedCovered();
    for (float weight : most) {
      sum += weight;
    }
    // Rounding depends on the households' order, and must not decide.
    return (1 + 1e-6) * sum;
  }

  /// For each household's holders and weight, and a few numbers for each column.
  static long bytesFor(Shortlist list) {
    return 2L * Integer.BYTES * list.sample.numbered() + 4L * Double.BYTES * list.size();
  }

  private static double worth(int[] holders, Shortlist list, int place) {
    long sum = 0;
    for (int household : list.column(place)) {
      sum += WORTH[Math.min(holders[household], WORTH.length - 1)];
    }
    return list.weight(place) * (double) sum;
  }

  static void change(int[] holders, int[] column, int by) {
    for (int household : column) {
      holders[household] += by;
    }
  }
}
