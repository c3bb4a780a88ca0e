package reach.bench.report;

import static java.util.stream.Collectors.joining;
import static reach.bench.report.Table.brief;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import reach.bench.check.Audit;
import reach.bench.drive.BulkLoad;
import reach.bench.drive.NodeWatch.Peak;
import reach.bench.drive.Traffic;
import reach.bench.history.Run;
import reach.bench.workload.Mix;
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

  public void rateCard(double seconds) {
    summary.add("rate card: sent in %s s".formatted(brief(seconds)));
    print(summary.getLast());
  }

  /// @param first whether these are the first plans since the load
  public void traffic(Traffic traffic, Traffic.Result result, boolean first) {
    Run run = result.run();
    summary.add(
        "planners: %d on the %s mix for %d s after %d s of warm-up; refusals: %d to plans, %d to batches"
            .formatted(
                traffic.planners(),
                traffic.mix(),
                run.windowMicros() / 1_000_000,
                traffic.warmUp().toSeconds(),
                result.planRefusals(),
                result.batchRefusals()));
    warmUp(
        List.of(run),
        first ? "first %d s after the load".formatted(traffic.warmUp().toSeconds()) : "warm-up");
    waits(List.of(run));
    print(Glance.of(result));
    summary.add(
        "pinned repeats: %d compared, the longest in %s s"
            .formatted(
                result.repeats().compared(),
                brief(result.repeats().longestWait().toMillis() / 1e3)));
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

  /// Gives the warm-ups and windows of plan phases that ran at the same time.
  public void pooled(List<Run> runs) {
    List<Run> timed = runs.stream().filter(run -> run.windowMicros() > 0).toList();
    warmUp(timed, "warm-up");
    waits(timed);
  }

  /// Gives the waits of the runs' warm-ups, apart from those of their windows.
  private void warmUp(List<Run> runs, String label) {
    List<Run> early = runs.stream().filter(run -> run.warmUpMicros() > 0).map(Run::warmUp).toList();
    if (!early.isEmpty()) {
      Waits waits = new Waits(early);
      print(waits.table(label));
      summary.addAll(List.of(label + ", " + waits.waitLine(), label + ", " + waits.ingestLine()));
    }
  }

  /// Pools the waits of runs that were made at the same time, and sums their rates.
  private void waits(List<Run> runs) {
    Waits waits = new Waits(runs);
    print(waits.table("window"));
    summary.addFirst(waits.compactTable().toString().stripTrailing());
    summary.addAll(List.of(waits.waitLine(), waits.effortLine(), waits.ingestLine()));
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
    for (Mix mix : audit.mixes()) {
      Verdicts verdicts = new Verdicts(audit, mix);
      print(verdicts.table());
      summary.addAll(List.of(verdicts.accuracyLine(), verdicts.boundsLine()));
    }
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
