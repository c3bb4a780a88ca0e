package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import reach.question.Segments;
import reach.question.Tally;

/// Counts each of an audience's households once, under the lowest label that it has.
final class Counter implements RunScan.Sink {
  /// Bounds the pairs that are held at once.
  private static final double PIECE_PAIRS = 4_000_000;

  /// The current piece's households under each rank, with repeats. Other labels need no order.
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
      audience.advance(audience.rateOf(4 * PIECE_PAIRS), PIECE_PAIRS / (double) (pairs + 1));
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
    if (!ranked) {
      counts[0] += mark(scan.household(ordinal));
      return;
    }
    int lowest = labels[0];
    for (int i = 1; i < count; i++) {
      lowest = Math.min(lowest, labels[i]);
    }
    found[lowest].add(scan.household(ordinal));
  }

  @Override
  public void postings(RunScan scan, int label, int[] ordinals, int count) {
    int[] households = scan.run.index.households();
    for (int i = 0; i < count; i++) {
      ordinals[i] = households[ordinals[i]];
    }
    if (ranked) {
      found[label].addElements(found[label].size(), ordinals, 0, count);
    } else {
      counts[0] += markAll(ordinals, count);
    }
  }

  private void countPiece() {
    for (int label = 0; label < found.length; label++) {
      counts[label] += markAll(found[label].elements(), found[label].size());
      pairs += found[label].size();
      found[label].clear();
    }
  }

  private int markAll(int[] households, int count) {
    int fresh = 0;
    for (int i = 0; i < count; i++) {
      fresh += mark(households[i]);
    }
    return fresh;
  }

  /// 1 if the household was not counted before, and otherwise 0.
  private int mark(int household) {
    long word = counted[household >>> 6];
    counted[household >>> 6] = word | 1L << household;
    return (int) (~word >>> household) & 1;
  }
}
