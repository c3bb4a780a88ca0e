package reach.faults;

import static java.util.stream.Gatherers.windowFixed;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.faults.Question.Selection;
import reach.faults.Question.Target;

/// Draws plans and counts of every kind over a dataset's segments.
///
/// @param alone whether the cluster holds nothing else, so that plans may leave `candidates` out
record Questions(Dataset data, boolean alone) {
  private static final int TAIL_SEGMENTS_PER_COUNT = 50;

  Question draw(SplittableRandom random) {
    Question question =
        random.nextInt(3) == 0
            ? Question.count(some(random, 1 + random.nextInt(40)), target(random))
            : plan(random);
    return question.exactly(random.nextInt(question.k() == null ? 2 : 5) == 0);
  }

  /// A search under `batch/` counts the batches, so it shows a name that came without its pairs.
  Question search(SplittableRandom random) {
    List<String> folders = List.of("", "batch/", "small/", "small/1", topic(random));
    Selection prefix = under(folders.get(random.nextInt(folders.size())));
    return Question.plan(1 + random.nextInt(20), prefix, null, null, null);
  }

  /// A plan with `compare`, whose target has lists of alternatives. Some of its exclusions match
  /// nothing, and others only while a change has left them some pairs.
  Question comparison(SplittableRandom random) {
    List<String> places = random.ints(3, 0, Dataset.PLACES).mapToObj(data::segment).toList();
    List<String> broad = random.ints(2, 0, 8).mapToObj(i -> data.prefix() + "broad/" + i).toList();
    Target target =
        new Target(
            random.nextBoolean() ? List.of(places, broad) : List.of(broad.getFirst(), places),
            List.of(),
            random.nextBoolean() ? List.of() : some(random, 1));
    Selection exclude = new Selection(under(topic(random), "absent/").prefixes(), some(random, 5));
    Selection candidates = random.nextBoolean() ? under("small/") : under("topic/", "tail/");
    return Question.plan(1 + random.nextInt(60), candidates, exclude, null, target)
        .compared()
        .exactly(random.nextBoolean());
  }

  /// Exact counts that take in every segment of the dataset.
  List<Question> audit() {
    List<String> segments = data.segments();
    return Stream.concat(
            segments.stream().limit(Dataset.SEGMENTS).map(List::of),
            segments.stream().skip(Dataset.SEGMENTS).gather(windowFixed(TAIL_SEGMENTS_PER_COUNT)))
        .map(Question::exactCount)
        .toList();
  }

  /// A plan over the long tail, or a part of it that its largest segments serve badly.
  private Question tailPlan(SplittableRandom random) {
    int k = random.nextBoolean() ? 300 : 2 + random.nextInt(150);
    Selection exclude =
        switch (random.nextInt(4)) {
          case 0 -> under("tail/rising/");
          case 1 -> under("tail/rising/", "tail/plain/");
          default -> null;
        };
    return Question.plan(k, under("tail/"), exclude, null, target(random));
  }

  private Question plan(SplittableRandom random) {
    if (data.longTail() && random.nextInt(10) == 0) {
      return tailPlan(random);
    }
    int k = 2 + random.nextInt(random.nextInt(8) == 0 ? 150 : 24);
    Target target = target(random);
    Selection everything = alone ? null : under("");
    return switch (random.nextInt(7)) {
      case 0 -> Question.plan(k, everything, null, null, null);
      case 1 -> Question.plan(k, everything, under("batch/", "place/", "broad/"), null, target);
      case 2 -> Question.plan(k, under("topic/"), null, null, target);
      case 3 -> Question.plan(k, under("small/"), null, null, target);
      case 4 -> Question.plan(k, new Selection(List.of(), some(random, 60)), null, null, target);
      case 5 -> Question.plan(k, under(topic(random), topic(random)), null, null, target);
      default ->
          Question.plan(
              k,
              under("topic/", "broad/"),
              under(topic(random)),
              List.of(data.prefix() + "small/" + random.nextInt(100)),
              target);
    };
  }

  private @Nullable Target target(SplittableRandom random) {
    List<String> none = List.of();
    List<String> place = List.of(data.segment(random.nextInt(Dataset.PLACES)));
    List<String> broad = List.of(data.prefix() + "broad/" + random.nextInt(4));
    return switch (random.nextInt(7)) {
      case 0, 1 -> new Target(place, none, none);
      case 2 -> new Target(none, none, broad);
      case 3 -> new Target(none, List.of(data.segment(1), data.segment(4)), broad);
      default -> null;
    };
  }

  private static String topic(SplittableRandom random) {
    return "topic/" + random.nextInt(Dataset.TOPICS) + "/";
  }

  private Selection under(String... folders) {
    return new Selection(
        List.of(folders).stream().distinct().map(folder -> data.prefix() + folder).toList(),
        List.of());
  }

  private List<String> some(SplittableRandom random, int count) {
    return random.ints(count, 0, Dataset.SEGMENTS).distinct().mapToObj(data::segment).toList();
  }
}
