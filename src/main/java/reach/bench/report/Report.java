package reach.bench.report;

import static java.util.stream.Collectors.joining;
import static reach.bench.report.Table.brief;
import static reach.bench.report.Table.percent;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import reach.api.PlanAnswer.Effort;
import reach.bench.check.Audit;
import reach.bench.check.Judge;
import reach.bench.check.Verdict;
import reach.bench.drive.BulkLoad;
import reach.bench.drive.NodeWatch.Peak;
import reach.bench.drive.Traffic;
import reach.bench.history.Batch;
import reach.bench.history.Exchange;
import reach.bench.history.Run;
import reach.generate.Recipe;

/// Prints each phase's tables as it ends, and a short summary of them all at the end.
public final class Report {
  private static final int REPLICAS = 3;
  private static final double MEBIBYTE = 1 << 20;
  private static final int BROKEN_SHOWN = 20;

  private final PrintWriter out;
  private final List<String> summary = new ArrayList<>();

  public Report(PrintWriter out, Recipe recipe) {
    this.out = out;
    summary.add("data: " + recipe);
  }

  private void print(Object text) {
    out.println(text);
    out.flush();
  }

  /// @param cpuSeconds what the nodes used meanwhile; NaN if unknown
  public void load(BulkLoad.Result load, double cpuSeconds) {
    summary.add(
        "load: %s pairs in %s s, %s pairs/s, %s node core-s"
            .formatted(
                brief((double) load.pairs()),
                brief(load.seconds()),
                brief(load.pairs() / load.seconds()),
                brief(cpuSeconds)));
    print(summary.getLast());
  }

  public void traffic(Traffic traffic, Traffic.Result result) {
    Run run = result.run();
    summary.add(
        "planners: %d for %d s after %d s of warm-up; refusals: %d to plans, %d to batches"
            .formatted(
                traffic.planners(),
                traffic.window().toSeconds(),
                traffic.warmUp().toSeconds(),
                result.planRefusals(),
                result.batchRefusals()));
    waits(List.of(run));
    double plansPerSecond = run.plansInWindow() * 1e6 / run.windowMicros();
    if (Double.isFinite(result.busyCores())) {
      summary.add(
          "cpu: %s core-ms/plan with ingest, %s without (%s cores busy, %s by ingest alone)"
              .formatted(
                  brief(1e3 * result.busyCores() / plansPerSecond),
                  brief(1e3 * (result.busyCores() - result.ingestCores()) / plansPerSecond),
                  brief(result.busyCores()),
                  brief(result.ingestCores())));
    }
  }

  /// Pools the waits of runs that were made at the same time, and sums their rates.
  public void waits(List<Run> runs) {
    List<Exchange> asked = runs.stream().flatMap(run -> run.measured().stream()).toList();
    print(
        new Table(
                "class",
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
            .byClass(asked, Exchange::kind, Report::waitCells));
    Spread waits = waitMillis(asked);
    Spread rounds = effort(asked, Effort::rounds);
    Spread bytes = effort(asked, Effort::bytes);
    summary.add(
        "wait: p50 %.0f ms, p99 %.0f ms, time-weighted %.0f ms, max %.0f ms; %.1f plans/s; %d unanswered"
            .formatted(
                waits.median(),
                waits.p99(),
                waits.selfWeightedQuantile(0.99),
                waits.max(),
                perSecond(runs, Run::plansInWindow),
                asked.stream().filter(exchange -> exchange.answer() == null).count()));
    summary.add(
        "effort: rounds p50 %s, p99 %s; bytes p50 %s, p99 %s; mean scanned %s"
            .formatted(
                brief(rounds.median()),
                brief(rounds.p99()),
                brief(bytes.median()),
                brief(bytes.p99()),
                brief(effort(asked, Effort::scannedPairs).mean())));
    ingest(runs);
    Table compact =
        new Table("class", "p50", "p99", "scanned")
            .byClass(
                asked,
                Exchange::kind,
                some ->
                    List.of(
                        brief(waitMillis(some).median()),
                        brief(waitMillis(some).p99()),
                        brief(effort(some, Effort::scannedPairs).mean())));
    summary.addFirst(compact.toString().stripTrailing());
  }

  private void ingest(List<Run> runs) {
    List<Batch> batches = new ArrayList<>();
    for (Run run : runs) {
      run.batches().stream()
          .filter(b -> b.dueMicros() + b.waitMicros() >= 0 && b.dueMicros() < run.windowMicros())
          .forEach(batches::add);
    }
    Spread acks = new Spread(batches, batch -> batch.waitMicros() / 1e3);
    summary.add(
        "ingest: %s pairs/s; ack p50 %s ms, p99 %s ms, max %s ms; %d unknown"
            .formatted(
                brief(perSecond(runs, Run::rowsInWindow)),
                brief(acks.median()),
                brief(acks.p99()),
                brief(acks.max()),
                batches.stream().filter(batch -> batch.acknowledged() == Batch.NEVER).count()));
  }

  private static double perSecond(List<Run> runs, ToDoubleFunction<Run> count) {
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

  private static Spread waitMillis(List<Exchange> asked) {
    return new Spread(asked, exchange -> exchange.waitMicros() / 1e3);
  }

  private static Spread effort(List<Exchange> asked, ToDoubleFunction<Effort> measure) {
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

  /// @param rows all that the cluster has acknowledged
  public void nodes(Map<String, Peak> peaks, Map<String, Long> diskBytes, long rows) {
    Table table = new Table("node", "peak MiB", "anonymous");
    peaks.forEach(
        (name, peak) ->
            table.add(
                name,
                List.of(
                    brief(peak.totalBytes() / MEBIBYTE), brief(peak.anonymousBytes() / MEBIBYTE))));
    print(table);
    summary.add(
        "memory: largest of %d nodes %s MiB, %s MiB anonymous"
            .formatted(
                peaks.size(),
                brief(new Spread(peaks.values(), Peak::totalBytes).max() / MEBIBYTE),
                brief(new Spread(peaks.values(), Peak::anonymousBytes).max() / MEBIBYTE)));
    double copies = (double) REPLICAS * rows;
    summary.add(
        "disk: %s bytes/pair/replica (%s)"
            .formatted(
                brief(diskBytes.values().stream().mapToLong(Long::longValue).sum() / copies),
                diskBytes.entrySet().stream()
                    .filter(folder -> folder.getValue() >= copies / 100)
                    .limit(6)
                    .map(folder -> folder.getKey() + " " + brief(folder.getValue() / copies))
                    .collect(joining(", "))));
  }

  public void audit(Audit audit) {
    List<Verdict> verdicts = audit.verdicts();
    Spread quality = new Spread(verdicts, Verdict::quality);
    Spread error = new Spread(verdicts, Verdict::error);
    print(
        new Table(
                "class", "checked", "worst quality", "median", "worst error", "median", "k largest")
            .byClass(verdicts, Verdict::kind, Report::verdictCells));
    summary.add(
        "checked %d of %d answers: quality worst %s, median %s; error worst %s, median %s"
            .formatted(
                verdicts.size(),
                audit.answers(),
                percent(quality.min()),
                percent(quality.median()),
                percent(error.max()),
                percent(error.median())));
    summary.add(
        "truth outside the stated bounds: %d; k largest: median %s, under 95%% on %d"
            .formatted(
                verdicts.stream().filter(verdict -> !verdict.inBounds()).count(),
                percent(new Spread(verdicts, Verdict::largest).median()),
                verdicts.stream().filter(v -> v.largest() < Judge.LEAST_QUALITY).count()));
  }

  private static List<String> verdictCells(List<Verdict> verdicts) {
    Spread quality = new Spread(verdicts, Verdict::quality);
    Spread error = new Spread(verdicts, Verdict::error);
    return List.of(
        Integer.toString(verdicts.size()),
        percent(quality.min()),
        percent(quality.median()),
        percent(error.max()),
        percent(error.median()),
        percent(new Spread(verdicts, Verdict::largest).median()));
  }

  /// Prints the summary, and returns the command's exit status.
  public int finish(List<String> broken) {
    broken.stream().limit(BROKEN_SHOWN).forEach(promise -> print("BROKEN " + promise));
    print("== summary ==");
    summary.forEach(this::print);
    print("broken promises: " + broken.size());
    return broken.isEmpty() ? 0 : 1;
  }
}
