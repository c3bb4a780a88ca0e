package reach.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import reach.api.PlanRequest;
import reach.api.Selection;
import reach.api.Target;
import reach.bench.exact.ExactGreedy;
import reach.bench.exact.PairIndex;
import reach.generate.Generator;
import reach.generate.Order;
import reach.generate.market.Market;
import reach.generate.market.Shape;

class WorkloadTest {
  private static List<Question> first(int count, Generator data) {
    return LongStream.range(0, count).mapToObj(new Workload(data)::question).toList();
  }

  /// Spelled out, so that a new field of requests changes nothing here.
  private static String text(PlanRequest asked) {
    Target target = asked.target();
    return Arrays.asList(
            asked.k(),
            text(asked.candidates()),
            text(asked.exclude()),
            asked.include(),
            target.allOf(),
            target.anyOf(),
            target.noneOf())
        .toString();
  }

  private static String text(Selection selection) {
    return selection == null
        ? null
        : "Selection[prefixes=%s, segments=%s]%s"
            .formatted(selection.prefixes(), selection.segments(), selection.words());
  }

  /// If this fails, figures are no longer comparable with earlier ones: raise `RunFile`'s version.
  @ParameterizedTest
  @CsvSource({
    "CLASSIC_WIDE, CLASSIC, 1736474341",
    "WIDE, STANDARD, 2128931839",
    "WIDE, NEW_TARGETS, -1709236436"
  })
  void questionsNeverChange(Shape shape, Mix mix, int hash) {
    Workload workload = new Workload(Generator.of(shape, 1, 10_000_000), mix);
    Stream<String> texts =
        LongStream.range(0, 100).mapToObj(n -> text(workload.question(n).request()));
    assertThat(texts.toList().hashCode()).isEqualTo(hash);
  }

  @ParameterizedTest
  @EnumSource(Shape.class)
  void questionsAreDistinctAndValidEvenOnLittleData(Shape shape) {
    Generator data = Generator.of(shape, 7, 100_000);
    BitSet loaded = new BitSet();
    data.chunks(Order.HOUSEHOLD, 1_000_000).write(0, (segment, _) -> loaded.set(segment));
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
  }

  @Test
  void newPoolsNeverBarWhatTheyInclude() {
    Workload workload = new Workload(Generator.of(Shape.WIDE, 1, 1_000_000));
    List<PlanRequest> asked =
        LongStream.range(0, 20_000)
            .filter(number -> Mix.STANDARD.kind(number) == QueryClass.INCLUDE)
            .mapToObj(number -> workload.question(number).request())
            .toList();
    for (PlanRequest request : asked) {
      assertThat(request.exclude().prefixes())
          .noneMatch(prefix -> request.include().stream().anyMatch(id -> id.startsWith(prefix)));
    }
  }

  @Test
  void aFifthOfTheStandardMixWasNeverAskedBefore() {
    Set<Object> pools = new HashSet<>();
    Set<Object> targets = new HashSet<>();
    Map<Novelty, Integer> counts = new EnumMap<>(Novelty.class);
    List<Question> questions = first(1_000, Generator.of(Shape.WIDE, 2, 10_000_000));
    for (Question question : questions) {
      PlanRequest request = question.request();
      Novelty novelty = Mix.STANDARD.novelty(question.number());
      counts.merge(novelty, 1, Integer::sum);
      boolean newPool =
          pools.add(Arrays.asList(request.candidates(), request.exclude().prefixes()));
      boolean newTarget = targets.add(request.target());
      assertThat(newPool || novelty != Novelty.NEW_POOL).isTrue();
      assertThat(newTarget || novelty != Novelty.NEW_TARGET).isTrue();
    }
    assertThat(counts.values()).containsExactly(800, 150, 50);
    assertThat(questions.stream().map(q -> q.request().k())).contains(1, 300, 1_000);
    assertThat(questions.stream().map(q -> q.request().target()))
        .anyMatch(target -> !target.anyOf().isEmpty() && !target.noneOf().isEmpty());
  }

  @Test
  void theWarmMixAsksTheStandardClassesWithTheirThemes() {
    Workload standard = new Workload(Generator.of(Shape.WIDE, 4, 1_000_000));
    Workload warm = new Workload(Generator.of(Shape.WIDE, 4, 1_000_000), Mix.WARM);
    for (long number = 0; number < 100; number++) {
      assertThat(Mix.WARM.novelty(number)).isEqualTo(Novelty.WARM);
      assertThat(warm.question(number))
          .isEqualTo(standard.question(Mix.STANDARD.kind(number), number));
    }
  }

  @Test
  void newTargetsAreListsOfPlacesWhoseBestPicksAreLocal() {
    Generator data = Generator.of(Shape.WIDE, 4, 20_000_000);
    Workload workload = new Workload(data, Mix.NEW_TARGETS);
    List<PlanRequest> asked =
        LongStream.range(0, 200).mapToObj(n -> workload.question(n).request()).toList();
    assertThat(asked.stream().map(PlanRequest::target)).doesNotHaveDuplicates();
    assertThat(asked.stream().mapToInt(r -> r.target().anyOf().size()).max().orElseThrow())
        .isBetween(4_000, 5_000);
    ExactGreedy exact = new ExactGreedy(new PairIndex(data));
    List<String> picks =
        asked.stream()
            .limit(12)
            .flatMap(
                request -> exact.plan(request).picks().intStream().limit(10).mapToObj(data::name))
            .toList();
    assertThat(picks.stream().filter(id -> id.startsWith(Market.LOCAL)).count())
        .isGreaterThan(picks.size() / 2);
  }

  @Test
  void takingTheLargestSegmentsMissesThePromiseOnMostQuestions() {
    Generator data = Generator.of(Shape.WIDE, 3, 5_000_000);
    ExactGreedy exact = new ExactGreedy(new PairIndex(data));
    Stream<PlanRequest> missed =
        LongStream.range(0, 24)
            .mapToObj(new Workload(data, Workload.DEFAULT_K)::question)
            .map(Question::request)
            .filter(asked -> exact.largest(asked).reach() < 0.95 * exact.plan(asked).reach());
    assertThat(missed.count()).isGreaterThanOrEqualTo(18);
  }
}
