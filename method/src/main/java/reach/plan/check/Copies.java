package reach.plan.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.pick.Shortlist;
import reach.sketch.Marked;

/// Finds the segments that largely repeat an earlier one of a list. For one thread.
///
/// [Peeling] and [Thinning] look for segments that overlap the rest least. The members of a family
/// that several providers sell overlap their own copies, so both would drop those first.
final class Copies {
  /// Two copies share more than this much of the longer. Two providers that each know half of a
  /// segment share enough to hide its family.
  private static final double SHARED = 0.4;

  /// A column's likeliest original is found from about this many of its households.
  private static final double GLIMPSE = 16;

  private static final int NONE = -1;

  private final Shortlist list;

  /// Each column, cut to the sample's first slices.
  private final int[][] glimpses;

  /// Links the originals whose glimpse has a household: its last entry, and for each entry the
  /// original's place and the entry before.
  private final int[] last;

  private final IntArrayList places = new IntArrayList();
  private final IntArrayList before = new IntArrayList();

  /// For each original, how much of the current glimpse it has.
  private final int[] hits;

  /// For each household, the last column that was compared and has it.
  private final int[] marks;

  private Copies(Context context, Shortlist list) {
    this.list = list;
    double slices = GLIMPSE * Marked.SLICES * list.size() / Math.max(1, list.pairs());
    byte[] sliceOf = list.sample.slices();
    glimpses = new int[list.size()][];
    Arrays.setAll(
        glimpses,
        place ->
            Arrays.stream(list.column(place))
                .filter(household -> sliceOf[household] < slices)
                .toArray());
    long entries = Arrays.stream(glimpses).mapToLong(glimpse -> glimpse.length).sum();
    context.memory.hold(Memory.Use.SCREEN, Peeling.bytesFor(list) + 4L * Integer.BYTES * entries);
    last = new int[list.sample.numbered()];
    Arrays.fill(last, NONE);
    marks = last.clone();
    hits = new int[list.size()];
  }

  /// The list's order decides which is the original, so it must be one that every cluster shares.
  static int[] in(Context context, Shortlist list) {
    Copies copies = new Copies(context, list);
    IntStream.Builder found = IntStream.builder();
    for (int place = 0; place < list.size(); place++) {
      context.memory.checkpoint();
      int nearest = copies.nearestOriginal(place);
      if (nearest != NONE && copies.areAlike(place, nearest)) {
        found.add(list.segments[place]);
      } else {
        copies.addOriginal(place);
      }
    }
    return found.build().toArray();
  }

  /// The first of the originals that share most of a column's glimpse.
  private int nearestOriginal(int place) {
    int nearest = NONE;
    int most = 0;
    for (int household : glimpses[place]) {
      for (int entry = last[household]; entry != NONE; entry = before.getInt(entry)) {
        int other = places.getInt(entry);
        hits[other]++;
        if (hits[other] > most || (hits[other] == most && other < nearest)) {
          most = hits[other];
          nearest = other;
        }
      }
    }
    Arrays.fill(hits, 0, place, 0);
    return nearest;
  }

  private boolean areAlike(int place, int original) {
    int[] one = list.column(place);
    int[] other = list.column(original);
    for (int household : one) {
      marks[household] = place;
    }
    int shared = 0;
    for (int household : other) {
      shared += marks[household] == place ? 1 : 0;
    }
    return shared > SHARED * Math.max(one.length, other.length);
  }

  private void addOriginal(int place) {
    for (int household : glimpses[place]) {
      before.add(last[household]);
      last[household] = places.size();
      places.add(place);
    }
  }
}
