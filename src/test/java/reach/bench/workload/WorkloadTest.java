package reach.bench.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.api.PlanRequest;
import reach.api.Target;
import reach.bench.exact.ExactGreedy;
import reach.bench.exact.PairIndex;
import reach.generate.Chunks;
import reach.generate.Generator;
import reach.generate.Shape;

class WorkloadTest {
  private static List<Question> first(int count, Generator data) {
    return LongStream.range(0, count).mapToObj(new Workload(data)::question).toList();
  }

  /// If this fails, figures are no longer comparable with earlier ones: raise `RunFile`'s version.
  @Test
  void questionsNeverChange() {
    List<Question> questions = first(100, new Generator(Shape.WIDE, 1, 10_000_000));
    assertThat(questions.stream().map(q -> q.request().toString()).toList().hashCode())
        .isEqualTo(463074413);
  }

  @ParameterizedTest
  @EnumSource(Shape.class)
  void questionsAreDistinctAndValidEvenOnLittleData(Shape shape) {
    Generator data = new Generator(shape, 7, 100_000);
    BitSet loaded = new BitSet();
    new Chunks(data, 1_000_000).write(0, (segment, _) -> loaded.set(segment));
    List<Question> questions = first(200, data);
    assertThat(questions.stream().map(Question::request)).doesNotHaveDuplicates();
    for (Question question : questions) {
      PlanRequest request = question.request();
      Target target = request.target();
      List<String> listed =
          request.candidates() == null ? List.of() : request.candidates().segments();
      Stream<String> named =
          Stream.of(listed, request.include(), target.allOf(), target.anyOf(), target.noneOf())
              .flatMap(List::stream);
      assertThat(named.filter(id -> !loaded.get(data.find(id)))).isEmpty();
      assertThat(request.include()).noneMatch(request.exclude().segments()::contains);
    }
    Map<QueryClass, Long> counts =
        questions.stream().collect(groupingBy(Question::kind, counting()));
    assertThat(QueryClass.values()).allMatch(kind -> counts.get(kind) == 2L * kind.percent());
  }

  @Test
  void takingTheLargestSegmentsMissesThePromiseOnMostQuestions() {
    Generator data = new Generator(Shape.WIDE, 3, 5_000_000);
    ExactGreedy exact = new ExactGreedy(new PairIndex(data));
    Stream<PlanRequest> missed =
        first(24, data).stream()
            .map(Question::request)
            .filter(asked -> exact.largest(asked).reach() < 0.95 * exact.plan(asked).reach());
    assertThat(missed.count()).isGreaterThanOrEqualTo(18);
  }
}
