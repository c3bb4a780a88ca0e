package reach.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import reach.base.WireWriter;
import reach.cluster.Sharding;
import reach.question.Audience;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Request;
import reach.question.Segments;
import reach.sketch.Household;
import reach.sketch.Sketch;
import reach.sketch.SketchBuilder;

/// What a store should answer, worked out in the plainest way.
final class PairModel {
  record Pair(Household household, int segment) {}

  private final Map<Household, Map<Integer, Integer>> firstSnapshots = new HashMap<>();
  private final List<byte[]> slices = new ArrayList<>();

  /// Makes the next snapshot.
  void add(List<Pair> pairs) {
    PairBatch batch = new PairBatch();
    for (Pair pair : pairs) {
      batch.add(pair.household, pair.segment);
      firstSnapshots
          .computeIfAbsent(pair.household, _ -> new HashMap<>())
          .putIfAbsent(pair.segment, slices.size() + 1);
    }
    slices.add(batch.slices(new Sharding(1, 1))[0]);
  }

  int snapshots() {
    return slices.size();
  }

  /// Applies the next snapshots that the store lacks, up to `count`.
  void feed(Store store, int count) {
    int applied = (int) store.applied();
    store.apply(slices.subList(applied, Math.min(slices.size(), applied + count)));
  }

  /// Asks the questions in one request.
  void check(Store store, long snapshot, Question... questions) {
    Reply reply = Reply.read(store.answer(new Request(snapshot, List.of(questions)).toBytes()));
    assertThat(reply.snapshot()).isEqualTo(snapshot);
    for (Question question : questions) {
      checkNext(reply, question);
    }
  }

  private void checkNext(Reply reply, Question question) {
    long snapshot = reply.snapshot();
    if (question instanceof Question.Sample sample) {
      assertThat(bytes(reply.sketches().removeFirst()))
          .as("%s at %d", question, snapshot)
          .isEqualTo(bytes(sketch(sample, snapshot)));
    } else {
      Map<Integer, Integer> tally = new TreeMap<>();
      var answer = reply.tallies().removeFirst();
      answer.forEach((label, n) -> assertThat(tally.put(label, n)).isNull());
      assertThat(tally).as("%s at %d", question, snapshot).isEqualTo(tally(question, snapshot));
      if (question instanceof Question.Growth growth) {
        assertThat(answer.households())
            .isEqualTo(householdsAt(snapshot) - householdsAt(growth.since()));
      }
    }
  }

  private long householdsAt(long snapshot) {
    return firstSnapshots.keySet().stream().filter(h -> !row(h, 0, snapshot).isEmpty()).count();
  }

  private Sketch sketch(Question.Sample sample, long snapshot) {
    var builder = new SketchBuilder(new Sketch.Terms(sample.arc(), sample.cap(), snapshot));
    IntUnaryOperator labelOf = labelling(sample.segments());
    for (Household household : firstSnapshots.keySet()) {
      Set<Integer> row = row(household, 0, snapshot);
      if (holds(sample.audience(), row)) {
        int[] labels = labels(row, labelOf);
        builder.add(household.position(), household.placement(), labels, 0, labels.length);
      }
    }
    return builder.build().justOver(sample.share(), sample.budget());
  }

  private Map<Integer, Integer> tally(Question question, long snapshot) {
    Map<Integer, Integer> tally = new TreeMap<>();
    if (question instanceof Question.Growth(long since, Segments segments)) {
      IntUnaryOperator labelOf = labelling(segments);
      for (Household household : firstSnapshots.keySet()) {
        for (int label : labels(row(household, since, snapshot), labelOf)) {
          tally.merge(label, 1, Integer::sum);
        }
      }
    } else if (question instanceof Question.Count count) {
      IntUnaryOperator labelOf = labelling(count.segments());
      for (Household household : firstSnapshots.keySet()) {
        Set<Integer> row = row(household, 0, snapshot);
        int[] labels = labels(row, labelOf);
        boolean sampled = count.arc().hashOf(household.position()) < count.arc().length();
        if (sampled && labels.length > 0 && holds(count.audience(), row)) {
          tally.merge(count.segments() instanceof Segments.Ranked ? labels[0] : 0, 1, Integer::sum);
        }
      }
    }
    return tally;
  }

  private Set<Integer> row(Household household, long after, long through) {
    return firstSnapshots.get(household).entrySet().stream()
        .filter(pair -> pair.getValue() > after && pair.getValue() <= through)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static boolean holds(Audience audience, Set<Integer> row) {
    return Arrays.stream(audience.allOf()).allMatch(row::contains)
        && (audience.anyOf().length == 0 || Arrays.stream(audience.anyOf()).anyMatch(row::contains))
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

  private static byte[] bytes(Sketch sketch) {
    WireWriter out = new WireWriter();
    sketch.write(out);
    return out.toBytes();
  }
}
