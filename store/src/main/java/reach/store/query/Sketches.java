package reach.store.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Lists;
import reach.sketch.Marked;
import reach.sketch.Sketch;
import reach.store.SnapshotReader;

/// Answers the questions that ask for a sketch. Columns and rows are each other's transpose, so
/// either can be read as lists or as rows.
final class Sketches {
  private final Scanner scanner;
  private final SnapshotReader reader;
  private final Audiences audiences;

  /// Rows before they are marked. One that is shorter than its degree was capped.
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  private record Read(int[] households, Lists rows, int[] degrees) {}

  /// Makes a sketch of rows that fit their weight.
  private interface Marker {
    Sketch mark(Read read);
  }

  Sketches(Scanner scanner, Audiences audiences) {
    this.scanner = scanner;
    this.audiences = audiences;
    reader = scanner.reader;
  }

  Sketch columns(Question.ColumnsOf question) {
    HouseholdSet members = audiences.members(question.audience(), question.arc());
    int[] segments = question.segments();
    int most = question.maxWeight();
    double uses = question.audience().isSelective() ? Costs.ROUNDS : 1;
    if (Costs.rowsAreCheaper(scanner, members, segments, uses)) {
      return cutRows(
          members,
          new Segments.Ranked(segments),
          Integer.MAX_VALUE,
          most,
          read ->
              new Marked(
                  read.rows.transposed(segments.length), slices(read.households, question.arc())));
    }
    ColumnCollector lists = readLists(members, segments, most);
    return lists.weight() > most
        ? new Sketch.Oversized(lists.weight())
        : new Marked(lists.columns(), slices(lists.households(), question.arc()));
  }

  private int[] slices(int[] households, Arc arc) {
    int[] slices = new int[households.length];
    if (!arc.isWhole()) {
      Arrays.setAll(slices, place -> Marked.slice(reader.position(households[place])));
    }
    return slices;
  }

  Sketch rows(Question.RowsOf question) {
    HouseholdSet members = audiences.members(question.audience(), question.arc()).copy();
    IntUnaryOperator blockOf = blocks(members, question.guide());
    keepChosen(members, blockOf, question);
    Marker marker = read -> marked(read, blockOf);
    int most = question.maxWeight();
    if (question.segments() instanceof Segments.All) {
      return wholeRows(members, question.cap(), most, marker);
    }
    if (question.segments() instanceof Segments.Pool pool
        && Costs.SEGMENT * pool.numbers().getCardinality() < Costs.ofRows(scanner, members, 1)) {
      scanner.memory.use(Footprints.BYTES_A_SEGMENT * pool.numbers().getLongCardinality());
      int[] segments = pool.numbers().toArray();
      if (!Costs.rowsAreCheaper(scanner, members, segments, 1)) {
        ColumnCollector lists = readLists(members, segments, most);
        if (lists.weight() <= most) {
          return marker.mark(rowsFrom(lists, segments, question.cap()));
        }
        if (segments.length <= question.cap()) {
          return new Sketch.Oversized(lists.weight());
        }
        // Only the rows can say what the cap leaves of that weight.
        members = lists.seen();
      }
    }
    return cutRows(members, question.segments(), question.cap(), most, marker);
  }

  /// Each member's block, by its number.
  private IntUnaryOperator blocks(HouseholdSet members, Guide guide) {
    int[] picks = guide.picks();
    byte last = (byte) guide.ends().length;
    if (picks.length == 0) {
      return _ -> last;
    }
    byte[] ofPick = new byte[picks.length];
    Arrays.fill(ofPick, last);
    for (int block = last - 1; block >= 0; block--) {
      Arrays.fill(ofPick, 0, guide.ends()[block], (byte) block);
    }
    scanner.memory.use(members.buckets.indexes());
    var blocks = new LeastBytes(members.buckets.indexes(), last);
    if (Costs.rowsAreCheaper(scanner, members, picks, 1)) {
      scanner.rows(
          members,
          RowFilter.of(new Segments.Ranked(picks)),
          picks.length,
          (household, places, count) -> {
            int index = members.buckets.indexOf(household);
            for (int i = 0; i < count; i++) {
              blocks.offer(index, ofPick[places[i]]);
            }
          });
    } else {
      scanner.lists(
          picks,
          members,
          (place, indexes, from, to) -> {
            for (int i = from; i < to; i++) {
              blocks.offer(indexes[i], ofPick[place]);
            }
          });
    }
    return household -> blocks.at(members.buckets.indexOf(household));
  }

  private void keepChosen(
      HouseholdSet members, IntUnaryOperator blockOf, Question.RowsOf question) {
    Arc arc = question.arc();
    long[] thresholds = question.guide().thresholds();
    if (Arrays.stream(thresholds).allMatch(threshold -> threshold >= arc.length())) {
      return;
    }
    members.forEachBatch(
        households -> {
          for (int household : households) {
            long threshold = thresholds[blockOf.applyAsInt(household)];
            if (threshold == 0
                || (threshold < arc.length()
                    && arc.hashOf(reader.position(household)) >= threshold)) {
              members.take(members.buckets.indexOf(household));
            }
          }
        });
  }

  private Marked marked(Read read, IntUnaryOperator blockOf) {
    int[] marks = new int[read.households.length];
    for (int row = 0; row < marks.length; row++) {
      int household = read.households[row];
      boolean capped = read.rows.length(row) < read.degrees[row];
      marks[row] = Marked.ofRow(blockOf.applyAsInt(household), capped, reader.position(household));
    }
    return new Marked(read.rows, marks);
  }

  /// The degrees of uncut rows are known beforehand, so only those that will be sent are read.
  private Sketch wholeRows(HouseholdSet members, int cap, int most, Marker marker) {
    IntArrayList households = new IntArrayList();
    IntArrayList degrees = new IntArrayList();
    long[] weight = {0};
    members.forEachBatch(
        numbers -> {
          scanner.checkpoint();
          int[] found = reader.degrees(numbers);
          for (int i = 0; i < numbers.length; i++) {
            long own = found[i] == 0 ? 0 : Sketch.weightOf(found[i] <= cap ? found[i] : 0, 1);
            weight[0] += own;
            if (found[i] > 0 && weight[0] <= most) {
              scanner.memory.keep(Footprints.BYTES_A_WEIGHT * own);
              households.add(numbers[i]);
              degrees.add(found[i]);
            }
          }
        });
    if (weight[0] > most) {
      return new Sketch.Oversized(weight[0]);
    }
    Lists rows = Lists.ofLengths(degrees.intStream().map(n -> n <= cap ? n : 0).toArray());
    IntArrayList sent = new IntArrayList();
    for (int row = 0; row < rows.size(); row++) {
      if (rows.length(row) > 0) {
        sent.add(row);
      }
    }
    long before = scanner.scannedPairs();
    scanner.rows(
        sent.intStream().map(households::getInt).toArray(),
        (place, segments, from, to) -> {
          int row = sent.getInt(place);
          requireSound(to - from == rows.length(row));
          System.arraycopy(segments, from, rows.entries(), rows.start(row), to - from);
        });
    requireSound(scanner.scannedPairs() - before == rows.entries().length);
    return marker.mark(new Read(households.toIntArray(), rows, degrees.toIntArray()));
  }

  private static void requireSound(boolean rowsMatchDegrees) {
    if (!rowsMatchDegrees) {
      throw new Refusal(Reason.DAMAGED, "a row's length is not its household's degree");
    }
  }

  private static Read rowsFrom(ColumnCollector lists, int[] segments, int cap) {
    int[] households = lists.households();
    Lists rows = lists.columns().transposed(households.length);
    int[] degrees = new int[households.length];
    int[] starts = new int[households.length + 1];
    int[] entries = rows.entries();
    int kept = 0;
    for (int row = 0; row < households.length; row++) {
      degrees[row] = rows.length(row);
      for (int i = rows.start(row), end = degrees[row] <= cap ? rows.end(row) : 0; i < end; i++) {
        entries[kept++] = segments[entries[i]];
      }
      starts[row + 1] = kept;
    }
    return new Read(households, new Lists(starts, Arrays.copyOf(entries, kept)), degrees);
  }

  private Sketch cutRows(
      HouseholdSet members, Segments segments, int cap, int most, Marker marker) {
    // A group that has no member need not prepare to look for many segments.
    RowFilter filter = RowFilter.of(members.size() == 0 ? new Segments.All() : segments);
    RowCollector rows = new RowCollector(cap, most, scanner.memory);
    scanner.rows(members, filter, Math.min(cap, most), rows);
    return rows.weight() > most
        ? new Sketch.Oversized(rows.weight())
        : marker.mark(new Read(rows.households(), rows.rows(), rows.degrees()));
  }

  private ColumnCollector readLists(HouseholdSet members, int[] segments, int maxWeight) {
    ColumnCollector lists =
        new ColumnCollector(segments.length, members.buckets, maxWeight, scanner.memory);
    scanner.lists(segments, members, lists);
    return lists;
  }
}
