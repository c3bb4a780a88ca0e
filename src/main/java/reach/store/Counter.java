package reach.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import reach.question.Segments;
import reach.question.Tally;

/// Counts each of an audience's households once, under the lowest label that it has.
///
/// It counts the two sides of a cut in the arc apart. So two counts of adjacent arcs open each list
/// once.
final class Counter implements RunScan.Sink {
  /// Bounds the pairs that are held at once.
  private static final double PIECE_PAIRS = 4_000_000;

  /// The current piece's households under each side and rank, with repeats.
  private final IntArrayList[] found;

  private final boolean ranked;
  private final int labels;
  private final int[] counts;
  private final Segments segments;
  private long pairs;

  /// The bits of the households that were counted.
  final long[] counted;

  Counter(Segments segments, int households) {
    this.segments = segments;
    ranked = segments instanceof Segments.Ranked;
    labels = segments instanceof Segments.Ranked(int[] numbers) ? numbers.length : 1;
    counts = new int[2 * labels];
    found = new IntArrayList[counts.length];
    Arrays.setAll(found, _ -> new IntArrayList());
    counted = new long[households / 64 + 1];
  }

  /// @param cut the length of the arc's first side
  void count(AudienceScan audience, Selector selector, long cut) {
    while (!audience.finished()) {
      audience.advance(audience.rateOf(4 * PIECE_PAIRS), PIECE_PAIRS / (double) (pairs + 1));
      audience.cutAt(cut);
      if (segments instanceof Segments.All) {
        audience.runs.forEach(run -> run.scanHouseholds(audience.members, this));
      } else {
        audience.scan(selector, this);
      }
      countPiece();
    }
  }

  /// The count of side 0 or 1.
  Tally tally(int side) {
    Tally.Builder tally = new Tally.Builder();
    for (int label = 0; label < labels; label++) {
      tally.add(label, counts[side * labels + label]);
    }
    return tally.build();
  }

  int total() {
    return Arrays.stream(counts).sum();
  }

  @Override
  public void row(RunScan scan, int ordinal, int[] row, int count) {
    int side = ordinal < scan.cut ? 0 : labels;
    if (!ranked) {
      counts[side] += mark(scan.household(ordinal));
      return;
    }
    int lowest = row[0];
    for (int i = 1; i < count; i++) {
      lowest = Math.min(lowest, row[i]);
    }
    found[side + lowest].add(scan.household(ordinal));
  }

  @Override
  public void postings(RunScan scan, int label, int[] ordinals, int count) {
    int[] households = scan.run.index.households();
    int cut = scan.cut;
    int before = 0;
    for (int i = 0; i < count; i++) {
      before += (ordinals[i] - cut) >>> 31;
      ordinals[i] = households[ordinals[i]];
    }
    add(0, label, ordinals, 0, before);
    add(labels, label, ordinals, before, count);
  }

  private void add(int side, int label, int[] households, int from, int to) {
    if (!ranked) {
      counts[side] += markAll(households, from, to);
    } else if (from < to) {
      found[side + label].addElements(found[side + label].size(), households, from, to - from);
    }
  }

  private void countPiece() {
    for (int label = 0; label < found.length; label++) {
      counts[label] += markAll(found[label].elements(), 0, found[label].size());
      pairs += found[label].size();
      found[label].clear();
    }
  }

  private int markAll(int[] households, int from, int to) {
    int fresh = 0;
    for (int i = from; i < to; i++) {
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
