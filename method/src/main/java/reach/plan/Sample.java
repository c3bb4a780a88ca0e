package reach.plan;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import reach.question.Audience;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Columns;
import reach.sketch.HouseholdIndex;
import reach.sketch.Lists;

/// The target's households below a threshold, and the columns of them that a plan holds.
///
/// Some segments are *fixed* as the plan's first picks. Their households get the lowest numbers and
/// are left out of every held column, so fixed picks take no room however much they overlap.
final class Sample {
  /// Counting the sample means visiting all of it, unless the target's segments list it.
  private static final double MAX_COUNTED = 500_000;

  /// A pair is held in its column and in greedy's copy.
  static final int BYTES_PER_PAIR = 8;

  private static final int BYTES_PER_COLUMN = 100;

  /// @param households those that no fixed pick covers
  /// @param weight what each of them counts for
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record Column(int[] households, float weight) {
    /// What it would add as the first pick.
    float size() {
      return weight * households.length;
    }
  }

  /// Receives the columns of a read, in order. Each method says whether to go on.
  interface Reader {
    boolean column(int segment, Columns page, int column, float weight);

    /// Hears of a column that is over [Budgets#maxColumn].
    boolean tooLong(int segment);
  }

  final Threshold threshold;
  final Arc arc;
  final int[] fixed;

  /// The sampled households that each fixed pick was first to cover.
  final int[] fixedGains;

  HouseholdIndex index = new HouseholdIndex();

  private final Context context;
  private final Int2ObjectOpenHashMap<Column> held = new Int2ObjectOpenHashMap<>();
  private final Int2DoubleOpenHashMap calibrated = new Int2DoubleOpenHashMap();
  private long heldPairs;
  private int fixedRead;
  private int fixedNumbered;

  /// Whose columns are read, and the covered households that this leaves out.
  private Audience audience;

  private int fixedCounted;

  private PageNumbers numbers = new PageNumbers(index);
  private double households;
  private boolean counted;

  /// @param households a guess at how many of the target's households are below the threshold
  Sample(Context context, Threshold threshold, int[] fixed, double households) {
    this.context = context;
    this.threshold = threshold;
    this.fixed = fixed;
    this.households = households;
    arc = threshold.on(context.circle);
    fixedGains = new int[fixed.length];
    audience = context.problem.audience();
  }

  /// Has the source count the fixed picks and leave out their households, before any read. That
  /// spares their columns when they cover nearly everything.
  Sample withFixedCounted() {
    if (!audience.equals(context.problem.audience())) {
      return this;
    }
    long[] gains = context.source.count(audience, new Segments.Ranked(fixed), arc);
    Arrays.setAll(fixedGains, pick -> Math.toIntExact(gains[pick]));
    fixedCounted = Arrays.stream(fixedGains).sum();
    audience = audience.without(fixed);
    return this;
  }

  double rate() {
    return arc.rate();
  }

  /// How many households it has, or a guess if they were too many to count.
  double households() {
    return households;
  }

  /// Whether [#households] is a count.
  boolean isCounted() {
    return counted;
  }

  /// How many households it has, or more.
  double householdsAtMost() {
    double bound = context.problem.targetBound() * rate();
    return counted ? households : bound + 5 * Math.sqrt(bound * (1 - rate()));
  }

  /// How many households it is known to have.
  double householdsAtLeast() {
    return counted ? households : fixedCovered();
  }

  int fixedCovered() {
    return fixedNumbered + fixedCounted;
  }

  /// The numbered households that fixed picks cover are those below this.
  int fixedNumbered() {
    return fixedNumbered;
  }

  /// About how many households a read can bring.
  private double readable() {
    return Math.max(households / 16, households - fixedCounted);
  }

  /// A guess at a column's length: the segment's fair share of the target.
  double guessLength(int segment) {
    return context.sizeAtMost(segment) * readable() / (double) context.problem.population();
  }

  @Nullable Column column(int segment) {
    return held.get(segment);
  }

  long heldPairs() {
    return heldPairs;
  }

  long bytes() {
    return BYTES_PER_PAIR * heldPairs
        + (long) BYTES_PER_COLUMN * held.size()
        + (long) HouseholdIndex.BYTES_EACH * index.size();
  }

  /// Reads the fixed picks that are still unread, and then some other segments.
  void read(int[] others, Reader reader) {
    int skipped = audience.equals(context.problem.audience()) ? fixed.length - fixedRead : 0;
    int[] segments =
        SegmentLists.join(Arrays.copyOfRange(fixed, fixed.length - skipped, fixed.length), others);
    boolean everyone = audience.isEveryone();
    long[] sizes = everyone ? context.sizes(segments) : new long[0];
    boolean count =
        !counted && (context.problem.audience().isSelective() || householdsAtMost() < MAX_COUNTED);
    double[] lengths = Arrays.stream(segments).mapToDouble(this::guessLength).toArray();
    context.source.columns(
        new Source.ColumnRead(audience, arc, segments, lengths, readable(), count),
        new Source.ColumnReader() {
          @Override
          public boolean page(int first, Columns page) {
            if (count && first == 0) {
              households = (double) page.sampled() + fixedCounted;
              counted = true;
            }

            boolean more = true;
            for (int column = 0; more && column < page.columns().size(); column++) {
              int place = first + column;
              int length = page.columns().length(column);
              if (length > context.budgets.maxColumn()) {
                more = tooLong(place);
              } else if (place < skipped) {
                fix(page, column);
                more = fixedNumbered <= context.budgets.maxColumn() || tooLong(place);
              } else {
                // With no target, the exact size corrects the sampled one. With a target it must
                // not even cap it, as that would hold back only segments that lie wholly inside.
                double weight = everyone ? (double) sizes[place] * rate() / Math.max(1, length) : 1;
                int segment = segments[place];
                more =
                    reader.column(
                        segment, page, column, (float) calibrated.getOrDefault(segment, weight));
              }
            }
            return more;
          }

          @Override
          public boolean tooLong(int place) {
            if (place < skipped) {
              throw new ColumnTooLong(segments[place], rate());
            }
            return reader.tooLong(segments[place]);
          }
        });
  }

  private void fix(Columns page, int column) {
    fixedNumbered = index.size();
    number(page, column);
    fixedGains[fixedRead++] = index.size() - fixedNumbered;
    fixedNumbered = index.size();
  }

  /// Holds a column of the page that is being read.
  Column hold(int segment, Columns page, int column, float weight) {
    Column taken = new Column(number(page, column), weight);
    drop(segment);
    held.put(segment, taken);
    heldPairs += taken.households.length;
    return taken;
  }

  /// The numbers of a column's households, less those that fixed picks cover.
  private int[] number(Columns page, int column) {
    Lists columns = page.columns();
    long growth = (long) (BYTES_PER_PAIR + HouseholdIndex.BYTES_EACH) * columns.length(column);
    context.memory.hold(Memory.Use.SAMPLE, bytes() + growth);
    return numbers.number(page, column, fixedNumbered);
  }

  /// See [PageNumbers#of].
  int[] numbersOf(Columns page) {
    return numbers.of(page);
  }

  /// Gives a held column the weight that a closer look found.
  void calibrate(int segment, float weight) {
    calibrated.put(segment, weight);
    held.put(segment, new Column(held.get(segment).households, weight));
  }

  boolean isCalibrated(int segment) {
    return calibrated.containsKey(segment);
  }

  /// Forgets every column and household. Plans on it keep their gains, but cannot be screened.
  void clear() {
    retain(new int[0]);
    index = new HouseholdIndex();
    numbers = new PageNumbers(index);
    fixedRead = 0;
  }

  /// Whether it has no household, as after [#clear].
  boolean isCleared() {
    return index.size() == 0;
  }

  /// Drops every column but these.
  void retain(int[] segments) {
    IntOpenHashSet kept = new IntOpenHashSet(segments);
    Arrays.stream(held.keySet().toIntArray()).filter(s -> !kept.contains(s)).forEach(this::drop);
  }

  private void drop(int segment) {
    Column dropped = held.remove(segment);
    heldPairs -= dropped == null ? 0 : dropped.households.length;
  }
}
