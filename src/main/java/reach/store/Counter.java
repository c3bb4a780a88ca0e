package reach.store;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import reach.question.Segments;
import reach.question.Tally;

/// Counts each of an audience's households once, under the lowest label that it has.
final class Counter implements RunScan.Sink {
  /// About this many households are counted in one piece, so that their labels stay in cache.
  private static final double PIECE_HOUSEHOLDS = 100_000;

  private final Int2IntOpenHashMap lowestLabels = new Int2IntOpenHashMap(4096, 0.5f);
  private final boolean ranked;
  private final int[] counts;
  private long total;

  private Counter(Segments segments) {
    ranked = segments instanceof Segments.Ranked;
    counts = new int[segments instanceof Segments.Ranked(int[] numbers) ? numbers.length : 1];
    lowestLabels.defaultReturnValue(-1);
  }

  static Tally count(AudienceScan audience, Segments segments, int households) {
    Counter counter = new Counter(segments);
    Selector selector = new Selector(segments);
    while (!audience.finished()) {
      audience.advance(
          PIECE_HOUSEHOLDS / (households + 1), PIECE_HOUSEHOLDS / (double) (counter.total + 1));
      if (segments instanceof Segments.All) {
        audience.runs.forEach(run -> run.scanHouseholds(audience.members, counter));
      } else {
        audience.scan(selector, counter);
      }
      counter.total += counter.lowestLabels.size();
      counter.lowestLabels.clear();
    }
    Tally.Builder tally = new Tally.Builder();
    for (int label = 0; label < counter.counts.length; label++) {
      tally.add(label, counter.counts[label]);
    }
    return tally.build();
  }

  @Override
  public void row(RunScan scan, int ordinal, int[] labels, int count) {
    int lowest = labels[0];
    for (int i = 1; i < count; i++) {
      lowest = Math.min(lowest, labels[i]);
    }
    add(scan.household(ordinal), ranked ? lowest : 0);
  }

  @Override
  public void postings(RunScan scan, int label, int[] ordinals, int count) {
    for (int i = 0; i < count; i++) {
      add(scan.household(ordinals[i]), ranked ? label : 0);
    }
  }

  private void add(int household, int label) {
    int previous = lowestLabels.putIfAbsent(household, label);
    if (previous < 0) {
      counts[label]++;
    } else if (label < previous) {
      lowestLabels.put(household, label);
      counts[previous]--;
      counts[label]++;
    }
  }
}
