package reach.plan;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.function.IntPredicate;

/// Segments with scores, read best first. Equal scores go by min-hash and then by name, so the
/// order of adding never shows.
///
/// Each segment also has a *min-hash*: a hash of its first household in some order. Copies of a
/// segment have the same one, and any number that every cluster shares may stand in for it. It also
/// spares comparing most names, which is slow.
public final class Ranking {
  public static final int BYTES_EACH = 24;

  private final IntComparator byName;
  private final IntArrayList segments = new IntArrayList();
  private final DoubleArrayList scores = new DoubleArrayList();
  private final IntArrayList minHashes = new IntArrayList();

  Ranking(IntComparator byName) {
    this.byName = byName;
  }

  /// Returns its place, for [#raise].
  public int add(int segment, double score, int minHash) {
    segments.add(segment);
    scores.add(score);
    minHashes.add(minHash);
    return size() - 1;
  }

  public void raise(int place, double score) {
    scores.set(place, Math.max(score, scores.getDouble(place)));
  }

  public int size() {
    return segments.size();
  }

  /// In no order.
  public int[] all() {
    return segments.toIntArray();
  }

  public int[] best(int count) {
    double least = scoreAfter(count);
    IntArrayList above = new IntArrayList();
    IntArrayList level = new IntArrayList();
    for (int place = 0; place < size(); place++) {
      if (scores.getDouble(place) >= least) {
        (scores.getDouble(place) > least ? above : level).add(place);
      }
    }
    above.sort(this::compare);
    above.addElements(above.size(), bestOf(level, count - above.size()));
    return segmentsAt(above.toIntArray());
  }

  /// The highest score of any wanted segment.
  public double bestScore(IntPredicate wanted) {
    double best = Double.NEGATIVE_INFINITY;
    for (int place = 0; place < size(); place++) {
      if (scores.getDouble(place) > best && wanted.test(segments.getInt(place))) {
        best = scores.getDouble(place);
      }
    }
    return best;
  }

  /// The highest score after the `count` best.
  public double scoreAfter(int count) {
    if (size() <= count) {
      return Double.NEGATIVE_INFINITY;
    }
    var best = new DoubleHeapPriorityQueue(Arrays.copyOf(scores.elements(), count + 1));
    for (int place = count + 1; place < size(); place++) {
      if (scores.getDouble(place) > best.firstDouble()) {
        best.dequeueDouble();
        best.enqueue(scores.getDouble(place));
      }
    }
    return best.firstDouble();
  }

  /// The `count` best that differ in their min-hashes.
  public int[] bestKinds(int count) {
    Int2IntOpenHashMap bestByMinHash = new Int2IntOpenHashMap();
    bestByMinHash.defaultReturnValue(-1);
    for (int place = 0; place < size(); place++) {
      int best = bestByMinHash.get(minHashes.getInt(place));
      if (best < 0 || compare(best, place) >= 0) {
        bestByMinHash.put(minHashes.getInt(place), place);
      }
    }
    return segmentsAt(bestOf(new IntArrayList(bestByMinHash.values()), count));
  }

  private int[] bestOf(IntArrayList places, int count) {
    Best best = new Best(count, this::compare);
    for (int i = 0; i < places.size(); i++) {
      best.offer(places.getInt(i));
    }
    return best.take();
  }

  private int compare(int left, int right) {
    int order = Double.compare(scores.getDouble(right), scores.getDouble(left));
    order = order != 0 ? order : Integer.compare(minHashes.getInt(right), minHashes.getInt(left));
    return order != 0 ? order : byName.compare(segments.getInt(left), segments.getInt(right));
  }

  private int[] segmentsAt(int[] places) {
    return Arrays.stream(places).map(segments::getInt).toArray();
  }
}
