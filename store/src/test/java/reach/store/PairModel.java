package reach.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reach.change.PairBatch;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Columns;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Rows;
import reach.sketch.Sharding;
import reach.sketch.Sketch;

/// What a store should answer, worked out in the plainest way.
public final class PairModel {
  record Pair(Household household, int segment) {}

  private final MemoryStore truth = new MemoryStore();
  private final List<byte[]> slices = new ArrayList<>();

  /// Makes the next snapshot.
  void add(List<Pair> pairs) {
    PairBatch batch = new PairBatch();
    pairs.forEach(pair -> batch.add(pair.household, pair.segment));
    addSlice(batch.slices(new Sharding(1, 1))[0]);
  }

  void addSlice(byte[] slice) {
    slices.add(slice);
    truth.apply(List.of(slice));
  }

  /// A store with every snapshot.
  public MemoryStore truth() {
    return truth;
  }

  public Map<Household, Set<Integer>> rowsAt(long snapshot) {
    return truth.rowsAt(snapshot);
  }

  public int snapshots() {
    return slices.size();
  }

  /// Applies the next snapshots that the store lacks, up to `count`.
  public void feed(Store store, int count) {
    int applied = (int) store.applied();
    store.apply(slices.subList(applied, Math.min(slices.size(), applied + count)));
  }

  /// Asks the questions in one request.
  public void check(Store store, long snapshot, Question... questions) {
    check(store::answer, snapshot, questions);
  }

  public void check(UnaryOperator<byte[]> answers, long snapshot, Question... questions) {
    Reply reply = Reply.read(answers.apply(new Request(snapshot, List.of(questions)).toBytes()));
    assertThat(reply.snapshot()).isEqualTo(snapshot);
    for (Question question : questions) {
      checkNext(reply, question);
    }
  }

  private void checkNext(Reply reply, Question question) {
    long snapshot = reply.snapshot();
    if (question instanceof Question.ColumnsOf columns) {
      checkColumns(reply.sketches().removeFirst(), columns, snapshot);
    } else if (question instanceof Question.RowsOf rows) {
      checkRows(reply.sketches().removeFirst(), rows, snapshot);
    } else if (question instanceof Question.Known(Households listed)) {
      Set<Household> known = new HashSet<>(rowsAt(snapshot).keySet());
      truth.erased(snapshot).stream().forEach(known::add);
      assertThat(((Rows) reply.sketches().removeFirst()).households().stream())
          .containsExactlyInAnyOrderElementsOf(listed.stream().filter(known::contains).toList());
    } else {
      Map<Integer, Integer> tally = new TreeMap<>();
      var answer = reply.tallies().removeFirst();
      answer.forEach((label, n) -> assertThat(tally.put(label, n)).isNull());
      tally.values().removeIf(sum -> sum == 0);
      assertThat(tally).as("%s at %d", question, snapshot).isEqualTo(tally(question, snapshot));
      if (question instanceof Question.Growth growth) {
        assertThat(answer.households())
            .isEqualTo(householdsAt(snapshot) - householdsAt(growth.since()));
      }
    }
  }

  private long householdsAt(long snapshot) {
    return rowsAt(snapshot).size();
  }

  private void checkColumns(Sketch sketch, Question.ColumnsOf question, long snapshot) {
    Set<Household> sampled = sampled(question.audience(), question.arc(), snapshot);
    var expected = rows(sampled, new Segments.Ranked(question.segments()), snapshot);
    if (!isOversized(sketch, expected, Integer.MAX_VALUE, question.maxWeight())) {
      Columns columns = (Columns) sketch;
      Map<Household, List<Integer>> found = new HashMap<>();
      for (int column = 0; column < columns.columns().size(); column++) {
        for (int place : entriesOf(columns.columns(), column)) {
          found
              .computeIfAbsent(MemoryStore.at(columns.households(), place), _ -> new ArrayList<>())
              .add(column);
        }
      }
      assertThat(found).as("%s at %d", question, snapshot).isEqualTo(expected);
      assertThat(columns.households().size()).isEqualTo(expected.size());
      assertThat(columns.sampled()).isEqualTo(question.countSampled() ? sampled.size() : 0);
    }
  }

  private void checkRows(Sketch sketch, Question.RowsOf question, long snapshot) {
    Set<Household> asked = sampled(question.audience(), question.arc(), snapshot);
    IntStream.range(0, question.listed().size())
        .forEach(i -> asked.add(MemoryStore.at(question.listed(), i)));
    var expected = rows(asked, question.segments(), snapshot);
    if (!isOversized(sketch, expected, question.cap(), question.maxWeight())) {
      Rows rows = (Rows) sketch;
      boolean fits = weightOf(expected, question.cap()) <= question.maxWeight();
      for (int i = 0; i < rows.households().size(); i++) {
        List<Integer> row = expected.remove(MemoryStore.at(rows.households(), i));
        assertThat(rows.degrees()[i]).as("%s at %d", question, snapshot).isEqualTo(row.size());
        boolean leftOut = row.size() > question.cap() || (!fits && rows.isCapped(i));
        assertThat(Arrays.stream(entriesOf(rows.rows(), i)).sorted().boxed().toList())
            .isEqualTo(leftOut ? List.of() : row);
      }
      assertThat(expected).as("rows missing from %s at %d", question, snapshot).isEmpty();
    }
  }

  /// Checks that no sketch is too heavy, and that a weight sent in its place leaves room for it.
  private static boolean isOversized(
      Sketch sketch, Map<Household, List<Integer>> rows, int cap, int maxWeight) {
    if (sketch instanceof Sketch.Oversized(long weight)) {
      assertThat(weight)
          .isGreaterThan(maxWeight)
          .isBetween(weightOf(rows, cap), weightOf(rows, Integer.MAX_VALUE));
      return true;
    }
    assertThat(sketch.weight()).isLessThanOrEqualTo(maxWeight);
    return false;
  }

  private static long weightOf(Map<Household, List<Integer>> rows, int cap) {
    long pairs = rows.values().stream().mapToLong(List::size).filter(size -> size <= cap).sum();
    return Sketch.weightOf(pairs, rows.size());
  }

  private Set<Household> sampled(Audience audience, Arc arc, long snapshot) {
    return rowsAt(snapshot).entrySet().stream()
        .filter(row -> arc.holds(row.getKey().position()) && holds(audience, row.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /// The labels of those of the households that have any.
  private Map<Household, List<Integer>> rows(
      Set<Household> households, Segments segments, long snapshot) {
    IntUnaryOperator labelOf = labelling(segments);
    Map<Household, List<Integer>> rows = new HashMap<>();
    for (Household household : households) {
      Set<Integer> row = rowsAt(snapshot).getOrDefault(household, Set.of());
      rows.put(household, Arrays.stream(labels(row, labelOf)).boxed().toList());
    }
    rows.values().removeIf(List::isEmpty);
    return rows;
  }

  private Map<Integer, Integer> tally(Question question, long snapshot) {
    Map<Integer, Integer> tally = new TreeMap<>();
    if (question instanceof Question.Growth(long since, Segments segments)) {
      IntUnaryOperator labelOf = labelling(segments);
      for (int sign : new int[] {1, -1}) {
        for (Set<Integer> row : rowsAt(sign > 0 ? snapshot : since).values()) {
          Arrays.stream(labels(row, labelOf)).forEach(l -> tally.merge(l, sign, Integer::sum));
        }
      }
      tally.values().removeIf(sum -> sum == 0);
    } else if (question instanceof Question.Lengths(Audience audience, int[] segments, Arc arc)) {
      rows(sampled(audience, arc, snapshot), new Segments.Ranked(segments), snapshot)
          .values()
          .forEach(row -> row.forEach(label -> tally.merge(label, 1, Integer::sum)));
    } else if (question instanceof Question.Shares(var audience, var draft, var others, var arc)) {
      int[] racers = IntStream.concat(Arrays.stream(draft), Arrays.stream(others)).toArray();
      var rows = rows(sampled(audience, arc, snapshot), new Segments.Ranked(racers), snapshot);
      for (var row : rows.values()) {
        int step = row.stream().reduce(draft.length, Math::min);
        row.forEach(place -> tally.merge(step * racers.length + place, 1, Integer::sum));
      }
    } else if (question instanceof Question.Count count) {
      IntUnaryOperator labelOf = labelling(count.segments());
      for (Map.Entry<Household, Set<Integer>> entry : rowsAt(snapshot).entrySet()) {
        Household household = entry.getKey();
        Set<Integer> row = entry.getValue();
        int[] labels = labels(row, labelOf);
        boolean sampled = count.arc().hashOf(household.position()) < count.arc().length();
        if (sampled && labels.length > 0 && holds(count.audience(), row)) {
          tally.merge(count.segments() instanceof Segments.Ranked ? labels[0] : 0, 1, Integer::sum);
        }
      }
    }
    return tally;
  }

  private static boolean holds(Audience audience, Set<Integer> row) {
    return audience.clauses().stream().allMatch(any -> Arrays.stream(any).anyMatch(row::contains))
        && Arrays.stream(audience.noneOf()).noneMatch(row::contains);
  }

  private static int[] labels(Set<Integer> row, IntUnaryOperator labelOf) {
    return row.stream().mapToInt(labelOf::applyAsInt).filter(l -> l >= 0).sorted().toArray();
  }

  private static IntUnaryOperator labelling(Segments segments) {
    return switch (segments) {
      case Segments.All() -> segment -> segment;
      case Segments.Pool pool -> segment -> pool.numbers().contains(segment) ? segment : -1;
      case Segments.Ranked(int[] numbers) -> {
        Map<Integer, Integer> ranks = new HashMap<>();
        Arrays.stream(numbers).forEach(number -> ranks.put(number, ranks.size()));
        yield segment -> ranks.getOrDefault(segment, -1);
      }
    };
  }

  private static int[] entriesOf(Lists lists, int list) {
    return Arrays.copyOfRange(lists.entries(), lists.start(list), lists.end(list));
  }
}
