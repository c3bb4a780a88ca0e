package reach.plan.screen;

import reach.plan.pick.RowBuckets;
import java.util.stream.DoubleStream;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import reach.plan.Candidates;
import reach.plan.Context;
import reach.plan.Memory;
import reach.plan.Ranking;
import reach.plan.pick.Shortlist;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.sketch.Sketch;
import reach.wire.Radix;

/// Adds up a [Screen]'s rows by segment, and notes the *suspects*: segments whose estimated gain
/// reaches a step's bar. Rows come last step first, so a segment's running sum is its gain at that
/// step.
///
/// There may be 100M segments, so pairs are first put in buckets by the high bits of their segment.
/// One bucket's sums then fit the processor's cache. Most screens are one batch, and need keep no
/// sums. Between batches, only those that were touched are kept.
final class RowCounter {
  private static final int LOW_BITS = 16;
  private static final int LOW_MASK = (1 << LOW_BITS) - 1;

  /// A bucket's entry packs a row's place in its slab with the low bits of a segment.
  private static final int SLAB_ROWS = 1 << (31 - LOW_BITS);

  /// A bucket's entries are counted in stretches of one block, and of at most so many.
  private static final int STRETCH = 1 << 16;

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
  private final Screen.Step[] steps;
  private final IntPredicate wanted;
  private final int fullBatch;

  private final Ranking suspects;
  private final IntArrayList suspectSizes = new IntArrayList();

  /// For each suspect, the most households by which it seemed to pass a bar.
  private final DoubleArrayList leads = new DoubleArrayList();

  private final List<Sums> buckets = new ArrayList<>();
  private long keptSums;

  /// The open bucket.
  private final float[] sums = new float[1 << LOW_BITS];

  private final int[] states = new int[1 << LOW_BITS];
  private final char[] touched = new char[(1 << LOW_BITS) + 1];
  private int touchedCount;

  /// The entries of one stretch that left a sum at its cut or over, and the last stretch in which
  /// each segment was noted.
  private final int[] passing = new int[STRETCH];

  private final int[] notedIn = new int[1 << LOW_BITS];
  private int stretches;

  /// Up to [#SLAB_ROWS] rows, with their pairs in buckets.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Slab(Lists buckets, int[] marks) {
    int blockOf(int entry) {
      return Marked.block(marks[entry >>> LOW_BITS]);
    }

    /// Where a block ends among some entries of one bucket, of which it has the first.
    int endOf(int block, int from, int to) {
      int low = from + 1;
      for (int high = to; low < high; ) {
        int middle = (low + high) >>> 1;
        if (blockOf(buckets.entries()[middle]) == block) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }

  /// The current batch, and its weight.
  private final List<Slab> uncounted = new ArrayList<>();

  private long batchPairs;

  /// For each block, the rows that were over the cap.
  private final long[] capped;

  /// @param steps one for each block
  /// @param fullBatch in pairs
  RowCounter(Context context, Screen.Step[] steps, IntPredicate wanted, int fullBatch) {
    this.fullBatch = fullBatch;
    this.context = context;
    this.steps = steps;
    this.wanted = wanted;
    suspects = context.ranking();
    capped = new long[steps.length];
  }

  /// Each with its best [Screen.Step#score]. Call it after the last page.
  Ranking suspects() {
    countBatch(false);
    return suspects;
  }

  /// The highest of the best [Screen.Step#lead]s of the suspects that are not on a list. It has one
  /// for each of the plan's picks at most, in no order.
  double[] leadsOff(Shortlist list) {
    int[] all = suspects.all();
    int wanted = context.problem.k();
    var highest = new DoubleHeapPriorityQueue();
    double least = 0;
    for (int place = 0; place < all.length; place++) {
      if (leads.getDouble(place) > least && list.placeOf(all[place]) < 0) {
        highest.enqueue(leads.getDouble(place));
        least = highest.size() > wanted ? highest.dequeueDouble() : least;
      }
    }
    return DoubleStream.generate(highest::dequeueDouble).limit(highest.size()).toArray();
  }

  /// The households that the capped rows stand for.
  double capped() {
    double sum = 0;
    for (int block = 0; block < capped.length; block++) {
      sum += capped[block] == 0 ? 0 : (double) capped[block] * steps[block].weight();
    }
    return sum;
  }

  /// Takes the next page, and says to go on.
  boolean add(List<Marked> parts) {
    int[] marks = Marked.marksOf(parts);
    // By falling mark, which is by falling block. Rows with equal marks count alike.
    long[] keys = new long[marks.length];
    Arrays.setAll(keys, row -> (long) (Integer.MAX_VALUE - marks[row]) << Integer.SIZE | row);
    long[] sorted = Radix.sortByHighHalf(keys, keys.length);
    int[] places = new int[marks.length];
    for (int place = 0; place < places.length; place++) {
      places[(int) sorted[place]] = place;
      marks[place] = Integer.MAX_VALUE - (int) (sorted[place] >>> Integer.SIZE);
    }
    Lists rows = Lists.placed(parts.stream().map(Marked::lists).toList(), places);
    for (int from = 0; from < marks.length; from += SLAB_ROWS) {
      addSlab(
          rows, from, Arrays.copyOfRange(marks, from, Math.min(marks.length, from + SLAB_ROWS)));
    }
    if (batchPairs >= fullBatch) {
      countBatch(true);
    }
    return true;
  }

  private void hold(long growth) {
    long kept = BYTES_PER_SUM * keptSums + (long) Ranking.BYTES_EACH * suspects.size();
    context.memory.hold(Memory.Use.SCREEN, kept + Integer.BYTES * batchPairs + growth);
  }

  /// @param marks of the rows from `first` on
  private void addSlab(Lists rows, int first, int[] marks) {
    for (int place = 0; place < marks.length; place++) {
      int block = Marked.block(marks[place]);
      capped[block] += Marked.isCapped(marks[place]) ? 1 : 0;
      batchPairs += Sketch.weightOf(rows.length(first + place), 1);
    }
    hold(0);
    uncounted.add(new Slab(inBuckets(rows, first, marks.length), marks));
  }

  private static Lists inBuckets(Lists rows, int first, int count) {
    return RowBuckets.of(List.of(new RowBuckets.Rows(rows, first, first + count)), LOW_BITS);
  }

  /// @param more whether another batch follows, which needs the sums
  private void countBatch(boolean more) {
    int end = uncounted.stream().mapToInt(slab -> slab.buckets.size()).max().orElse(0);
    for (int bucket = 0; bucket < end; bucket++) {
      int length = 0;
      for (Slab slab : uncounted) {
        length += bucket < slab.buckets.size() ? slab.buckets.length(bucket) : 0;
      }
      if (length > 0) {
        hold((long) (BYTES_PER_SUM + Ranking.BYTES_EACH) * Math.min(1 << LOW_BITS, length));
        open(bucket);
        for (Slab slab : uncounted) {
          if (bucket < slab.buckets.size()) {
            count(bucket, slab);
          }
        }
        if (more) {
          keep(bucket);
        }
        close();
      }
    }
    uncounted.clear();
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

  private void count(int bucket, Slab slab) {
    int[] entries = slab.buckets.entries();
    for (int from = slab.buckets.start(bucket), end = slab.buckets.end(bucket); from < end; ) {
      int block = slab.blockOf(entries[from]);
      int to = slab.endOf(block, from, Math.min(end, from + STRETCH));
      Screen.Step step = steps[block];
      int passed = add(entries, from, to, step.weight(), step.cut());
      // Within a block a sum only rises, so its last value is the only one that counts.
      stretches++;
      for (int i = 0; i < passed; i++) {
        int low = passing[i] & LOW_MASK;
        if (notedIn[low] != stretches) {
          notedIn[low] = stretches;
          note(bucket << LOW_BITS | low, slab.marks[passing[i] >>> LOW_BITS], step, sums[low]);
        }
      }
      from = to;
    }
  }

  /// The hot loop. Without a branch, it lists the segments whose sum was 0, and the entries that
  /// are passing. Returns how many those are.
  private int add(int[] entries, int from, int to, float weight, float cut) {
    int fresh = touchedCount;
    int passed = 0;
    for (int i = from; i < to; i++) {
      int entry = entries[i];
      int low = entry & LOW_MASK;
      float sum = sums[low];
      touched[fresh] = (char) low;
      fresh += ((Float.floatToRawIntBits(sum) & Integer.MAX_VALUE) - 1) >>> 31;
      sum += weight;
      sums[low] = sum;
      passing[passed] = entry;
      passed += ~Float.floatToRawIntBits(sum - cut) >>> 31;
    }
    touchedCount = fresh;
    return passed;
  }

  /// Bars only rise as the rows go on, so a segment that is too small now always will be.
  private void note(int segment, int mark, Screen.Step step, float gain) {
    int low = segment & LOW_MASK;
    if (states[low] != UNSEEN) {
      int place = states[low] - 1;
      if (Candidates.mayExceed(suspectSizes.getInt(place), step.bar())) {
        suspects.raise(place, step.score(gain));
        leads.set(
            place, Math.max(leads.getDouble(place), step.lead(gain, suspectSizes.getInt(place))));
      }
      return;
    }
    int size = context.problem.pool().sizeAtMost(segment);
    if (Candidates.mayExceed(size, step.bar()) && wanted.test(segment)) {
      states[low] = suspects.add(segment, step.score(gain), mark) + 1;
      suspectSizes.add(size);
      leads.add(step.lead(gain, size));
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
