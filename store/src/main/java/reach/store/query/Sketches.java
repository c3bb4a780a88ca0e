package reach.store.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.Question;
import reach.question.Segments;
import reach.sketch.Columns;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Rows;
import reach.sketch.Sketch;
import reach.store.HouseholdNumbers;
import reach.store.SnapshotReader;

/// Answers the questions that ask for a sketch. Columns and rows are each other's transpose, so
/// either can be read as lists or as rows.
final class Sketches {
  private final Scanner scanner;
  private final SnapshotReader reader;
  private final Audiences audiences;

  Sketches(Scanner scanner, Audiences audiences) {
    this.scanner = scanner;
    this.audiences = audiences;
    reader = scanner.reader;
  }

  Sketch columns(Question.ColumnsOf question) {
    HouseholdSet members = audiences.members(question.audience(), question.arc());
    if (question.countSampled() && !question.audience().isSelective()) {
      scanner.dropEmpty(members);
    }
    long sampled = question.countSampled() ? members.size() : 0;
    int[] segments = question.segments();
    int maxWeight = question.maxWeight();
    double uses = question.audience().isSelective() ? Costs.ROUNDS : 1;
    if (Costs.rowsAreCheaper(scanner, members, segments, uses)) {
      RowCollector rows =
          readRows(members, new Segments.Ranked(segments), Integer.MAX_VALUE, maxWeight);
      return rows.weight() > maxWeight
          ? new Sketch.Oversized(rows.weight())
          : new Columns(
              fingerprints(rows.households()), rows.rows().transposed(segments.length), sampled);
    }
    ColumnCollector lists = readLists(members, segments, maxWeight);
    return lists.weight() > maxWeight
        ? new Sketch.Oversized(lists.weight())
        : new Columns(fingerprints(lists.households()), lists.columns(), sampled);
  }

  Sketch rows(Question.RowsOf question) {
    HouseholdSet members =
        with(audiences.members(question.audience(), question.arc()), question.listed());
    if (question.segments() instanceof Segments.All) {
      return wholeRows(members, question.cap(), question.maxWeight());
    }
    if (question.segments() instanceof Segments.Pool pool
        && Costs.SEGMENT * pool.numbers().getCardinality() < Costs.ofRows(scanner, members, 1)) {
      int[] segments = pool.numbers().toArray();
      if (!Costs.rowsAreCheaper(scanner, members, segments, 1)) {
        ColumnCollector lists = readLists(members, segments, question.maxWeight());
        if (lists.weight() <= question.maxWeight()) {
          return rowsFrom(lists, segments, question.cap());
        }
        if (Sketch.weightOf(0, lists.seen().size()) > question.maxWeight()) {
          return new Sketch.Oversized(lists.weight());
        }
        // Only the rows can give every degree now.
        members = lists.seen();
      }
    }
    RowCollector rows =
        readRows(members, question.segments(), question.cap(), question.maxWeight());
    return rows.listsEveryHousehold()
        ? new Rows(fingerprints(rows.households()), rows.rows(), rows.degrees())
        : new Sketch.Oversized(rows.weight());
  }

  /// The degrees of uncut rows are known beforehand, so only those that will be sent are read.
  private Sketch wholeRows(HouseholdSet members, int cap, int maxWeight) {
    IntArrayList households = new IntArrayList();
    IntArrayList degrees = new IntArrayList();
    long[] weight = {0};
    members.forEachBatch(
        numbers -> {
          scanner.checkpoint();
          int[] found = reader.degrees(numbers);
          for (int i = 0; i < numbers.length; i++) {
            weight[0] += found[i] == 0 ? 0 : Sketch.weightOf(found[i] <= cap ? found[i] : 0, 1);
            if (found[i] > 0 && Sketch.weightOf(0, households.size()) <= maxWeight) {
              households.add(numbers[i]);
              degrees.add(found[i]);
            }
          }
        });
    long room = maxWeight - Sketch.weightOf(0, households.size());
    if (room < 0) {
      return new Sketch.Oversized(weight[0]);
    }
    IntArrayList sent = new IntArrayList();
    int[] lengths = new int[households.size()];
    for (int row = 0; row < lengths.length; row++) {
      if (degrees.getInt(row) <= Math.min(cap, room)) {
        lengths[row] = degrees.getInt(row);
        room -= lengths[row];
        sent.add(row);
      }
    }
    Lists rows = Lists.ofLengths(lengths);
    long before = scanner.scannedPairs();
    scanner.rows(
        sent.intStream().map(households::getInt).toArray(),
        (place, segments, from, to) -> {
          int row = sent.getInt(place);
          requireSound(to - from == lengths[row]);
          System.arraycopy(segments, from, rows.entries(), rows.start(row), to - from);
        });
    requireSound(scanner.scannedPairs() - before == rows.entries().length);
    return new Rows(fingerprints(households.toIntArray()), rows, degrees.toIntArray());
  }

  private static void requireSound(boolean rowsMatchDegrees) {
    if (!rowsMatchDegrees) {
      throw new Refusal(Reason.DAMAGED, "a row's length is not its household's degree");
    }
  }

  private Rows rowsFrom(ColumnCollector lists, int[] segments, int cap) {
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
    return new Rows(
        fingerprints(households), new Lists(starts, Arrays.copyOf(entries, kept)), degrees);
  }

  private RowCollector readRows(HouseholdSet members, Segments segments, int cap, int maxWeight) {
    // A group that has no member need not prepare to look for many segments.
    RowFilter filter = RowFilter.of(members.size() == 0 ? new Segments.All() : segments);
    RowCollector rows = new RowCollector(cap, maxWeight);
    scanner.rows(members, filter, Math.min(cap, maxWeight), rows);
    return rows;
  }

  private ColumnCollector readLists(HouseholdSet members, int[] segments, int maxWeight) {
    ColumnCollector lists = new ColumnCollector(segments.length, members.buckets, maxWeight);
    scanner.lists(segments, members, lists);
    return lists;
  }

  /// Adds those of some households that this store has.
  private HouseholdSet with(HouseholdSet members, Households listed) {
    if (listed.size() == 0) {
      return members;
    }
    BitSet buckets = (BitSet) members.buckets.chosen().clone();
    int[] numbers = new int[listed.size()];
    int found = 0;
    for (int i = 0; i < numbers.length; i++) {
      int number = reader.find(listed.positions()[i], listed.placements()[i]);
      int bucket = HouseholdNumbers.bucket(number);
      if (number != SnapshotReader.ABSENT
          && HouseholdNumbers.slot(number) < reader.numbersIn(bucket)) {
        numbers[found++] = number;
        buckets.set(bucket);
      }
    }
    HouseholdSet all = new HouseholdSet(new Buckets(reader, Buckets.spanning(buckets)));
    all.addAll(members);
    for (int i = 0; i < found; i++) {
      all.add(all.buckets.indexOf(numbers[i]));
    }
    return all;
  }

  private Households fingerprints(int[] numbers) {
    Households households = new Households(new long[numbers.length], new int[numbers.length]);
    for (int i = 0; i < numbers.length; i++) {
      households.positions()[i] = reader.position(numbers[i]);
      households.placements()[i] = reader.placement(numbers[i]);
    }
    return households;
  }
}
