package reach.plan;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.Arrays;

/// Segments with scores, read best first. Equal scores go by name, so the order of adding never
/// shows.
///
/// Each segment also has a *min-hash*: a hash of its first household in some order. Copies of a
/// segment have the same one.
public final class Ranking {
  public static final int BYTES_EACH = 24;

  /// The best segments, and the highest score among the others.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Choice(int[] segments, double bestLeftOut) {}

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
  int[] all() {
    return segments.toIntArray();
  }

  public int[] best(int count) {
    return choose(count, 0).segments();
  }

  /// The `count` best, after the best segment for each of `varied` min-hashes, so that copies of
  /// one segment cannot crowd out the others.
  public Choice choose(int count, int varied) {
    int[] best = bestOf(IntIterators.fromTo(0, size()), count + 1);
    if (size() <= count) {
      return new Choice(segmentsAt(best), Double.NEGATIVE_INFINITY);
    }
    Int2IntOpenHashMap bestByMinHash = new Int2IntOpenHashMap();
    for (int place = 0; varied > 0 && place < size(); place++) {
      bestByMinHash.mergeInt(minHashes.getInt(place), place, (a, b) -> compare(a, b) < 0 ? a : b);
    }
    int[] distinct = bestOf(bestByMinHash.values().iterator(), varied);
    return new Choice(
        SegmentLists.join(segmentsAt(distinct), segmentsAt(Arrays.copyOf(best, count))),
        scores.getDouble(best[count]));
  }

  private int[] bestOf(IntIterator places, int count) {
    Best best = new Best(count, this::compare);
    places.forEachRemaining((int place) -> best.offer(place));
    return best.take();
  }

  private int compare(int left, int right) {
    int order = Double.compare(scores.getDouble(right), scores.getDouble(left));
    return order != 0 ? order : byName.compare(segments.getInt(left), segments.getInt(right));
  }

  private int[] segmentsAt(int[] places) {
    return Arrays.stream(places).map(segments::getInt).toArray();
  }
}
