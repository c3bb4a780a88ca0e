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
import reach.question.Charges;
import reach.question.Guide;
import reach.question.Question;
import reach.question.Question.Overlaps;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.sketch.Arc;
import reach.sketch.Household;
import reach.sketch.Households;
import reach.sketch.Lists;
import reach.sketch.Marked;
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
      assertThat(((Sketch.Listed) reply.sketches().removeFirst()).households().stream())
          .containsExactlyInAnyOrderElementsOf(listed.stream().filter(known::contains).toList());
    } else if (question instanceof Question.Erased(Households listed)) {
      List<Household> erased = truth.erased(snapshot).stream().toList();
      assertThat(((Sketch.Listed) reply.sketches().removeFirst()).households().stream())
          .containsExactlyInAnyOrderElementsOf(listed.stream().filter(erased::contains).toList());
    } else if (question instanceof Question.Held(Households listed, Segments segments)) {
      Map<Household, Set<Integer>> rows = rowsAt(snapshot);
      assertThat(((Sketch.Listed) reply.sketches().removeFirst()).households().stream())
          .containsExactlyInAnyOrderElementsOf(
              listed.stream()
                  .filter(
                      each ->
                          labels(rows.getOrDefault(each, Set.of()), labelling(segments)).length > 0)
                  .toList());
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

  /// A sketch names no household, so each is compared as its mark followed by its labels.
  private void checkColumns(Sketch sketch, Question.ColumnsOf question, long snapshot) {
    Set<Household> sampled = sampled(question.audience(), question.arc(), snapshot);
    var rows = rows(sampled, new Segments.Ranked(question.segments()), snapshot);
    if (!isOversized(sketch, weightOf(rows, Integer.MAX_VALUE), question.maxWeight())) {
      Marked columns = (Marked) sketch;
      List<String> expected = new ArrayList<>();
      rows.forEach(
          (household, row) ->
              expected.add(
                  (question.arc().isWhole() ? 0 : Marked.slice(household.position())) + " " + row));
      Lists found = columns.lists().transposed(columns.marks().length);
      expectRows(new Marked(found, columns.marks()), expected, question);
    }
  }

  private void checkRows(Sketch sketch, Question.RowsOf question, long snapshot) {
    Guide guide = question.guide();
    IntUnaryOperator placeOf = labelling(new Segments.Ranked(guide.picks()));
    Map<Household, Integer> blocks = new HashMap<>();
    for (Household household : sampled(question.audience(), question.arc(), snapshot)) {
      int[] places = labels(rowsAt(snapshot).get(household), placeOf);
      int first = places.length > 0 ? places[0] : guide.picks().length;
      int block = (int) Arrays.stream(guide.ends()).filter(end -> end <= first).count();
      if (question.arc().hashOf(household.position()) < guide.thresholds()[block]) {
        blocks.put(household, block);
      }
    }
    var rows = rows(blocks.keySet(), question.segments(), snapshot);
    if (!isOversized(sketch, weightOf(rows, question.cap()), question.maxWeight())) {
      List<String> expected = new ArrayList<>();
      rows.forEach(
          (household, row) -> {
            boolean capped = row.size() > question.cap();
            int mark = Marked.ofRow(blocks.get(household), capped, household.position());
            expected.add(mark + " " + (capped ? List.of() : row));
          });
      expectRows((Marked) sketch, expected, question);
    }
  }

  private static void expectRows(Marked rows, List<String> expected, Question question) {
    List<String> found = new ArrayList<>();
    for (int row = 0; row < rows.marks().length; row++) {
      int[] labels = entriesOf(rows.lists(), row);
      Arrays.sort(labels);
      found.add(rows.marks()[row] + " " + Arrays.toString(labels));
    }
    assertThat(found.stream().sorted().toList())
        .as("%s", question)
        .isEqualTo(expected.stream().sorted().toList());
  }

  /// Checks that a sketch is sent just if it fits, and that its weight is exact either way.
  private static boolean isOversized(Sketch sketch, long weight, int maxWeight) {
    assertThat(sketch.weight()).isEqualTo(weight);
    assertThat(sketch instanceof Sketch.Oversized).isEqualTo(weight > maxWeight);
    return weight > maxWeight;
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
    } else if (question instanceof Question.Census(Audience audience, Arc arc)) {
      for (Household household : sampled(audience, arc, snapshot)) {
        tally.merge(Question.Census.label(rowsAt(snapshot).get(household).size()), 1, Integer::sum);
      }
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
    } else if (question instanceof Question.Bill bill) {
      Charges charges = new Charges(bill);
      var sampled = sampled(bill.audience(), bill.arc(), snapshot);
      for (var row : rows(sampled, new Segments.Ranked(bill.segments()), snapshot).values()) {
        int payer = -1;
        for (int step : row) {
          payer = charges.add(step, payer);
        }
      }
      charges.toTally().forEach(tally::put);
    } else if (question instanceof Overlaps(Audience audience, int[] segments, Arc arc)) {
      var rows = rows(sampled(audience, arc, snapshot), new Segments.Ranked(segments), snapshot);
      for (var row : rows.values()) {
        row.forEach(place -> tally.merge(Overlaps.held(place), 1, Integer::sum));
        tally.merge(Overlaps.first(row.getFirst()), 1, Integer::sum);
        if (row.size() == 1) {
          tally.merge(Overlaps.alone(row.getFirst()), 1, Integer::sum);
        }
        IntStream.rangeClosed(1, Math.min(row.size(), Overlaps.MAX_DEPTH))
            .forEach(depth -> tally.merge(Overlaps.atLeast(depth), 1, Integer::sum));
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
