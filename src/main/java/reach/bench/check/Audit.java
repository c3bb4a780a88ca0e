package reach.bench.check;

import static reach.base.Checks.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.bench.history.Exchange;
import reach.bench.history.History;
import reach.bench.history.Run;
import reach.bench.workload.QueryClass;

/// The verdicts on a history's answers: on all of them, or on a random sample that takes from each
/// class in turn.
///
/// @param answers how many answers the history holds
/// @param broken every broken promise, whether found here or while the answers came in
public record Audit(long answers, List<Verdict> verdicts, List<String> broken) {
  /// Judges at least `least` answers, and goes on with more until `budget` is spent.
  public static Audit of(History history, int least, Duration budget) {
    require(
        history.runs().stream().allMatch(Run::finished),
        "the history has a run that never finished, so the cluster's pairs are not known");
    List<Exchange> sample = inSampleOrder(history.exchanges());
    require(!sample.isEmpty(), "the history has no answers to check");
    Judge judge = new Judge(history);
    Deadline deadline = Deadline.after(budget);
    AtomicInteger next = new AtomicInteger();
    List<Verdict> verdicts = Collections.synchronizedList(new ArrayList<>());
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ -> {
              for (int i = next.getAndIncrement();
                  i < sample.size() && (i < least || !deadline.passed());
                  i = next.getAndIncrement()) {
                verdicts.add(judge.judge(sample.get(i)));
              }
            });
    Stream<String> found = verdicts.stream().flatMap(verdict -> verdict.broken().stream()).sorted();
    return new Audit(
        history.exchanges().stream().filter(exchange -> exchange.answer() != null).count(),
        List.copyOf(verdicts),
        Stream.concat(history.broken().stream(), found).toList());
  }

  private static List<Exchange> inSampleOrder(List<Exchange> exchanges) {
    record Turn(int round, Exchange exchange) {}
    List<Exchange> shuffled = new ArrayList<>(exchanges);
    Collections.shuffle(shuffled, new Random(exchanges.size()));
    Map<QueryClass, Integer> taken = new EnumMap<>(QueryClass.class);
    List<Turn> turns = new ArrayList<>();
    for (Exchange exchange : shuffled) {
      if (exchange.answer() != null && exchange.answer().picks() != null) {
        turns.add(new Turn(taken.merge(exchange.kind(), 1, Integer::sum), exchange));
      }
    }
    return turns.stream().sorted(Comparator.comparingInt(Turn::round)).map(Turn::exchange).toList();
  }
}
