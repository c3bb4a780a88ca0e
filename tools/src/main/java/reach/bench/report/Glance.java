package reach.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static reach.bench.report.Table.brief;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import reach.api.PlanAnswer.Effort;
import reach.bench.drive.MetricGrowth;
import reach.bench.drive.ThreadWatch.Cores;
import reach.bench.drive.Traffic;
import reach.bench.history.Exchange;
import reach.bench.history.Run;

/// Where the window's waits and cores went, in under 1,500 characters.
final class Glance {
  private static final List<String> STAGES =
      List.of("queue", "snapshot", "sizes", "shards", "solving");
  private static final double SLOWEST = 0.01;
  private static final int CLASSES_SHOWN = 4;

  /// Less would be printed as 0.0.
  private static final double LEAST_CORES = 0.05;

  private Glance() {}

  static String of(Traffic.Result result) {
    Run run = result.run();
    Waits waits = new Waits(List.of(run));
    MetricGrowth metrics = result.metrics();
    List<Exchange> asked = run.measured();
    List<Exchange> slowest =
        asked.stream()
            .sorted(Comparator.comparingLong(Exchange::waitMicros).reversed())
            .limit((long) Math.ceil(SLOWEST * asked.size()))
            .toList();
    double seconds = run.windowMicros() / 1e6;
    List<String> lines = new ArrayList<>();
    lines.add("== at a glance ==");
    lines.add(waits.waitLine() + "; " + result.planRefusals() + " refusals");
    lines.add(waits.effortLine());
    lines.add("all plans: " + split(asked, metrics::meanSeconds));
    lines.add("slowest 1%: " + split(slowest, stage -> metrics.slowestSeconds(stage, SLOWEST)));
    lines.add("their classes: " + classes(slowest));
    lines.add(waits.ingestLine());
    lines.add(
        "all producers: %s pairs/s, %s snapshots/s"
            .formatted(
                brief(metrics.ingestedPairs() / seconds),
                brief(run.snapshotsInWindow() / seconds)));
    lines.addAll(cores("cores", result.busy().threads()));
    if (result.ingestAlone() != null) {
      lines.addAll(cores("ingest alone", result.ingestAlone().threads()));
    }
    lines.add("== end ==");
    return String.join("\n", lines);
  }

  /// The `rest` of the wait is outside the solver: HTTP, the gateway's admission, and retries.
  private static String split(List<Exchange> asked, ToDoubleFunction<String> stageSeconds) {
    double waitMillis = Waits.waitMillis(asked).mean();
    return "mean %s ms = %s, rest %s; %s rounds, %s scanned"
        .formatted(
            brief(waitMillis),
            STAGES.stream()
                .map(
                    stage ->
                        stage + " " + brief(Math.rint(1e3 * stageSeconds.applyAsDouble(stage))))
                .collect(joining(", ")),
            brief(Math.rint(waitMillis - 1e3 * STAGES.stream().mapToDouble(stageSeconds).sum())),
            brief(Waits.effort(asked, Effort::rounds).mean()),
            brief(Waits.effort(asked, Effort::scannedPairs).mean()));
  }

  private static String classes(List<Exchange> asked) {
    return asked.stream()
        .collect(groupingBy(exchange -> exchange.kind().label(), TreeMap::new, counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(CLASSES_SHOWN)
        .map(kind -> kind.getKey() + " " + kind.getValue())
        .collect(joining(", ", "", " of " + asked.size()));
  }

  private static List<String> cores(String period, Cores cores) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s: nodes %s, generator %s, idle %s"
            .formatted(
                period,
                tenths(cores.nodes().values().stream().mapToDouble(Glance::total).sum()),
                tenths(cores.generator()),
                tenths(cores.idle())));
    cores
        .nodes()
        .forEach(
            (role, kinds) ->
                lines.add(" %s %s: %s".formatted(role, tenths(total(kinds)), largestFirst(kinds))));
    return cores.nodes().isEmpty() ? List.of() : lines;
  }

  private static String largestFirst(Map<String, Double> kinds) {
    return kinds.entrySet().stream()
        .filter(kind -> kind.getValue() >= LEAST_CORES)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .map(kind -> kind.getKey() + " " + tenths(kind.getValue()))
        .collect(joining(", "));
  }

  private static double total(Map<String, Double> kinds) {
    return kinds.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static String tenths(double cores) {
    return String.format(Locale.ROOT, "%.1f", cores);
  }
}
