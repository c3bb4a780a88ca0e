package reach.bench.report;

import static reach.bench.report.Table.brief;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import reach.api.PlanAnswer.Effort;
import reach.bench.history.Batch;
import reach.bench.history.Exchange;
import reach.bench.history.Run;

/// How long plans and batches waited in some runs, and what the plans cost.
final class Waits {
  private final List<Run> runs;
  private final List<Exchange> asked;

  Waits(List<Run> runs) {
    this.runs = runs;
    asked = runs.stream().flatMap(run -> run.measured().stream()).toList();
  }

  /// @param period heads the first column
  Table table(String period) {
    return new Table(
            period,
            "asked",
            "p50 ms",
            "p99 ms",
            "tw-p99",
            "max ms",
            "rounds",
            "p99",
            "households",
            "pairs",
            "scanned",
            "bytes",
            "p99")
        .byQuestion(asked, Waits::waitCells);
  }

  Table compactTable() {
    return new Table("questions", "p50", "p99", "scanned")
        .byNovelty(
            asked,
            some ->
                List.of(
                    brief(waitMillis(some).median()),
                    brief(waitMillis(some).p99()),
                    brief(effort(some, Effort::scannedPairs).mean())));
  }

  String waitLine() {
    Spread waits = waitMillis(asked);
    return "wait: p50 %.0f ms, p99 %.0f ms, time-weighted %.0f ms, max %.0f ms; %.1f plans/s; %d unanswered"
        .formatted(
            waits.median(),
            waits.p99(),
            waits.selfWeightedQuantile(0.99),
            waits.max(),
            perSecond(Run::plansInWindow),
            asked.stream().filter(exchange -> exchange.answer() == null).count());
  }

  String effortLine() {
    Spread rounds = effort(asked, Effort::rounds);
    Spread bytes = effort(asked, Effort::bytes);
    return "effort: rounds p50 %s, p99 %s; bytes p50 %s, p99 %s; mean scanned %s"
        .formatted(
            brief(rounds.median()),
            brief(rounds.p99()),
            brief(bytes.median()),
            brief(bytes.p99()),
            brief(effort(asked, Effort::scannedPairs).mean()));
  }

  String ingestLine() {
    List<Batch> batches = new ArrayList<>();
    for (Run run : runs) {
      run.batches().stream()
          .filter(b -> b.dueMicros() + b.waitMicros() >= 0 && b.dueMicros() < run.windowMicros())
          .forEach(batches::add);
    }
    Spread acks = new Spread(batches, batch -> batch.waitMicros() / 1e3);
    return "ingest: %s pairs/s; ack p50 %s ms, p99 %s ms, max %s ms; %d unknown"
        .formatted(
            brief(perSecond(Run::rowsInWindow)),
            brief(acks.median()),
            brief(acks.p99()),
            brief(acks.max()),
            batches.stream().filter(batch -> batch.acknowledged() == Batch.NEVER).count());
  }

  private double perSecond(ToDoubleFunction<Run> count) {
    return runs.stream().mapToDouble(r -> count.applyAsDouble(r) * 1e6 / r.windowMicros()).sum();
  }

  private static List<String> waitCells(List<Exchange> asked) {
    Spread waits = waitMillis(asked);
    return List.of(
        Integer.toString(asked.size()),
        brief(waits.median()),
        brief(waits.p99()),
        brief(waits.selfWeightedQuantile(0.99)),
        brief(waits.max()),
        brief(effort(asked, Effort::rounds).median()),
        brief(effort(asked, Effort::rounds).p99()),
        brief(effort(asked, Effort::sampledHouseholds).mean()),
        brief(effort(asked, Effort::pairs).mean()),
        brief(effort(asked, Effort::scannedPairs).mean()),
        brief(effort(asked, Effort::bytes).mean()),
        brief(effort(asked, Effort::bytes).p99()));
  }

  static Spread waitMillis(List<Exchange> asked) {
    return new Spread(asked, exchange -> exchange.waitMicros() / 1e3);
  }

  static Spread effort(List<Exchange> asked, ToDoubleFunction<Effort> measure) {
    return new Spread(
        asked.stream()
            .<Effort>mapMulti(
                (exchange, efforts) -> {
                  if (exchange.answer() != null) {
                    efforts.accept(exchange.answer().effort());
                  }
                })
            .toList(),
        measure);
  }
}
