package reach.plan;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import reach.sketch.HouseholdIndex;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Rows;

/// Adds up a [RowSample] by segment, and notes the *suspects*: segments whose estimated gain
/// reaches a step's bar. Rows come last step first, so a segment's running sum is its gain at that
/// step.
///
/// There may be 100M segments, so pairs are first put in buckets by the high bits of their segment.
/// One bucket's sums then fit the processor's cache. Most screens are one batch, and need keep no
/// sums. Between batches, only those that were touched are kept.
final class RowCounter {
  private static final int LOW_BITS = 16;
  private static final int LOW_MASK = (1 << LOW_BITS) - 1;

  /// A bucket's entry packs a row's place in its batch with the low bits of a segment.
  private static final int BATCH_ROWS = 1 << (31 - LOW_BITS);

  private static final int BATCH_PAIRS = 16_000_000;
  private static final int BYTES_PER_SUM = 10;

  /// The state of a segment that is not a suspect. A suspect's is its place in the ranking plus
  /// one.
  private static final int UNSEEN = 0;

  /// The sum of a segment that cannot become a suspect.
  private static final float RULED_OUT = Float.NEGATIVE_INFINITY;

  /// A bucket's touched segments between batches.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Sums(char[] lows, float[] sums, int[] states) {
    static final Sums NONE = new Sums(new char[0], new float[0], new int[0]);
  }

  private final Context context;
  private final RowSample sample;
  private final Steps steps;
  private final IntPredicate wanted;

  /// The covered households whose rows are read, and their numbers in the picking sample.
  private final Households covered;

  private final int[] coveredNumbers;
  private final HouseholdIndex coveredPlaces = new HouseholdIndex();

  private final Ranking suspects;
  private final IntArrayList suspectSizes = new IntArrayList();
  private final List<Sums> buckets = new ArrayList<>();
  private long keptSums;

  /// The open bucket.
  private final float[] sums = new float[1 << LOW_BITS];

  private final int[] states = new int[1 << LOW_BITS];
  private final char[] touched = new char[(1 << LOW_BITS) + 1];
  private int touchedCount;

  /// The current batch: its rows, and for each page their pairs in buckets.
  private final List<RowSample.Step> rowSteps = new ArrayList<>();

  private final float[] weights = new float[BATCH_ROWS];
  private final float[] cuts = new float[BATCH_ROWS];
  private final int[] rowHashes = new int[BATCH_ROWS];
  private final List<Lists> uncounted = new ArrayList<>();
  private long batchPairs;

  private double capped;
  private long pairs;

  RowCounter(Context context, RowSample sample, Steps steps, IntPredicate wanted) {
    this.context = context;
    this.sample = sample;
    this.steps = steps;
    this.wanted = wanted;
    suspects = context.ranking();
    coveredNumbers = sample.keptCovered();
    covered = sample.plan.sample().index.households(coveredNumbers);
    for (int place = 0; place < covered.size(); place++) {
      coveredPlaces.addNew(covered, place);
    }
  }

  /// The covered households whose rows it needs. All its other rows must be of uncovered ones.
  Households covered() {
    return covered;
  }

  /// Each with its best [RowSample.Step#score]. Call it after the last page.
  Ranking suspects() {
    countBatch(false);
    return suspects;
  }

  /// The sampled households that the capped rows stand for.
  double capped() {
    return capped;
  }

  long pairs() {
    return pairs;
  }

  void add(Rows page) {
    pairs += page.rows().entries().length;
    char[] labels = new char[page.households().size()];
    for (int row = 0; row < labels.length; row++) {
      int place = coveredPlaces.find(page.households(), row);
      labels[row] = place < 0 ? Steps.UNCOVERED : steps.labelOf(coveredNumbers[place]);
    }
    int[] byHash = page.households().orderOn(context.circle);
    // The uncovered come first, and then each step from the last.
    int[] turns =
        Arrays.stream(byHash)
            .map(
                row ->
                    labels[row] == Steps.UNCOVERED
                        ? 0
                        : steps.bars.length - steps.stepOf(labels[row]))
            .toArray();
    int[] order = Lists.grouping(steps.bars.length + 1, turns, byHash, byHash.length).entries();
    for (int from = 0, to = 0; from < order.length; from = to) {
      if (isBatchFull()) {
        countBatch(true);
      }
      int firstPlace = rowSteps.size();
      for (; to < order.length && !isBatchFull(); to++) {
        describe(page, order[to], labels[order[to]]);
      }
      hold(0);
      uncounted.add(inBuckets(page.rows(), Arrays.copyOfRange(order, from, to), firstPlace));
    }
  }

  private boolean isBatchFull() {
    return rowSteps.size() == BATCH_ROWS || batchPairs >= BATCH_PAIRS;
  }

  private void hold(long growth) {
    long kept = BYTES_PER_SUM * keptSums + (long) Ranking.BYTES_EACH * suspects.size();
    context.memory.hold(Memory.Use.SCREEN, kept + Integer.BYTES * batchPairs + growth);
  }

  private void describe(Rows page, int row, char label) {
    int place = rowSteps.size();
    RowSample.Step step = sample.step(steps.stepOf(label));
    rowSteps.add(step);
    weights[place] = step.weight();
    cuts[place] = step.cut();
    rowHashes[place] = HashCommon.long2int(page.households().positions()[row]);
    capped += page.isCapped(row) ? step.weight() : 0;
    batchPairs += page.rows().length(row);
  }

  private static Lists inBuckets(Lists rows, int[] order, int firstPlace) {
    int[] segments = rows.entries();
    int[] lengths = new int[1 << (31 - LOW_BITS)];
    int any = 0;
    for (int row : order) {
      for (int i = rows.start(row), end = rows.end(row); i < end; i++) {
        lengths[segments[i] >>> LOW_BITS]++;
        any |= segments[i];
      }
    }
    Lists buckets = Lists.ofLengths(Arrays.copyOf(lengths, (any >>> LOW_BITS) + 1));
    int[] next = buckets.starts().clone();
    int[] entries = buckets.entries();
    for (int at = 0; at < order.length; at++) {
      int place = (firstPlace + at) << LOW_BITS;
      for (int i = rows.start(order[at]), end = rows.end(order[at]); i < end; i++) {
        int segment = segments[i];
        entries[next[segment >>> LOW_BITS]++] = place | (segment & LOW_MASK);
      }
    }
    return buckets;
  }

  /// @param more whether another batch follows, which needs the sums
  private void countBatch(boolean more) {
    int end = uncounted.stream().mapToInt(Lists::size).max().orElse(0);
    for (int bucket = 0; bucket < end; bucket++) {
      int length = 0;
      for (Lists page : uncounted) {
        length += bucket < page.size() ? page.length(bucket) : 0;
      }
      if (length > 0) {
        hold((long) (BYTES_PER_SUM + Ranking.BYTES_EACH) * Math.min(1 << LOW_BITS, length));
        open(bucket);
        for (Lists page : uncounted) {
          if (bucket < page.size()) {
            count(bucket, page.entries(), page.start(bucket), page.end(bucket));
          }
        }
        if (more) {
          keep(bucket);
        }
        close();
      }
    }
    uncounted.clear();
    rowSteps.clear();
    batchPairs = 0;
    hold(0);
  }

  private void open(int bucket) {
    while (buckets.size() <= bucket) {
      buckets.add(Sums.NONE);
    }
    Sums kept = buckets.get(bucket);
    touchedCount = kept.lows.length;
    for (int i = 0; i < touchedCount; i++) {
      touched[i] = kept.lows[i];
      sums[touched[i]] = kept.sums[i];
      states[touched[i]] = kept.states[i];
    }
  }

  /// The hot loop. It lists the segments whose sum was 0 without a branch.
  private void count(int bucket, int[] entries, int from, int to) {
    int fresh = touchedCount;
    for (int i = from; i < to; i++) {
      int low = entries[i] & LOW_MASK;
      int row = entries[i] >>> LOW_BITS;
      float sum = sums[low];
      touched[fresh] = (char) low;
      fresh += ((Float.floatToRawIntBits(sum) & Integer.MAX_VALUE) - 1) >>> 31;
      sum += weights[row];
      sums[low] = sum;
      if (sum >= cuts[row]) {
        note(bucket << LOW_BITS | low, row, sum);
      }
    }
    touchedCount = fresh;
  }

  /// Bars only rise as the rows go on, so a segment that is too small now always will be.
  private void note(int segment, int row, float gain) {
    int low = segment & LOW_MASK;
    RowSample.Step step = rowSteps.get(row);
    if (states[low] != UNSEEN) {
      if (Candidates.mayExceed(suspectSizes.getInt(states[low] - 1), step.leastSize())) {
        suspects.raise(states[low] - 1, step.score(gain));
      }
      return;
    }
    int size = context.problem.pool().sizeAtMost(segment);
    if (Candidates.mayExceed(size, step.leastSize()) && wanted.test(segment)) {
      states[low] = suspects.add(segment, step.score(gain), rowHashes[row]) + 1;
      suspectSizes.add(size);
    } else {
      sums[low] = RULED_OUT;
    }
  }

  private void keep(int bucket) {
    Sums kept =
        new Sums(
            Arrays.copyOf(touched, touchedCount), new float[touchedCount], new int[touchedCount]);
    for (int i = 0; i < touchedCount; i++) {
      kept.sums[i] = sums[touched[i]];
      kept.states[i] = states[touched[i]];
    }
    keptSums += touchedCount - buckets.set(bucket, kept).lows.length;
  }

  private void close() {
    for (int i = 0; i < touchedCount; i++) {
      sums[touched[i]] = 0;
      states[touched[i]] = UNSEEN;
    }
  }
}
