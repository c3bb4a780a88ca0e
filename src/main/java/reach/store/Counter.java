package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import reach.question.Segments;
import reach.question.Tally;

/// Counts each of an audience's households once, under the lowest label that it has.
final class Counter implements RunScan.Sink {
  /// Bounds the pairs that are held at once.
  private static final double PIECE_PAIRS = 4_000_000;

  /// The current piece's households under each label, with repeats.
  private final IntArrayList[] found;

  private final boolean ranked;
  private final int[] counts;
  private final Segments segments;
  private long pairs;

  /// The bits of the households that were counted.
  final long[] counted;

  Counter(Segments segments, int households) {
    this.segments = segments;
    ranked = segments instanceof Segments.Ranked;
    counts = new int[segments instanceof Segments.Ranked(int[] numbers) ? numbers.length : 1];
    found = new IntArrayList[counts.length];
    Arrays.setAll(found, _ -> new IntArrayList());
    counted = new long[households / 64 + 1];
  }

  Tally count(AudienceScan audience, Selector selector) {
    while (!audience.finished()) {
      audience.advance(4 * PIECE_PAIRS, PIECE_PAIRS / (double) (pairs + 1));
      if (segments instanceof Segments.All) {
        audience.runs.forEach(run -> run.scanHouseholds(audience.members, this));
      } else {
        audience.scan(selector, this);
      }
      countPiece();
    }
    Tally.Builder tally = new Tally.Builder();
    for (int label = 0; label < counts.length; label++) {
      tally.add(label, counts[label]);
    }
    return tally.build();
  }

  int total() {
    return Arrays.stream(counts).sum();
  }

  @Override
  public void row(RunScan scan, int ordinal, int[] labels, int count) {
    int lowest = labels[0];
    for (int i = 1; i < count; i++) {
      lowest = Math.min(lowest, labels[i]);
    }
    found[ranked ? lowest : 0].add(scan.household(ordinal));
  }

  @Override
  public void postings(RunScan scan, int label, int[] ordinals, int count) {
    int[] households = scan.run.index.households();
    for (int i = 0; i < count; i++) {
      ordinals[i] = households[ordinals[i]];
    }
    IntArrayList list = found[ranked ? label : 0];
    list.addElements(list.size(), ordinals, 0, count);
  }

  private void countPiece() {
    for (int label = 0; label < found.length; label++) {
      int[] households = found[label].elements();
      int size = found[label].size();
      int repeats = 0;
      for (int i = 0; i < size; i++) {
        int household = households[i];
        long word = counted[household >>> 6];
        repeats += (int) (word >>> household) & 1;
        counted[household >>> 6] = word | 1L << household;
      }
      counts[label] += size - repeats;
      pairs += size;
      found[label].clear();
    }
  }
}
