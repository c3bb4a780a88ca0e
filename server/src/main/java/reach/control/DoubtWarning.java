package reach.control;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import reach.base.Deadline;
import reach.manifest.ClusterStatus;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.shard.DoubtReport;

/// Makes one warning of the shard nodes' recent [DoubtReport]s. Every voter collects them, so a new
/// leader has it at once.
final class DoubtWarning {
  private record Heard(DoubtReport report, Deadline stale) {}

  private final Map<String, Heard> byNode = new ConcurrentSkipListMap<>();

  DoubtWarning(Host host) {
    host.serve(
        DoubtReport.METHOD,
        DoubtReport.class,
        report -> {
          byNode.put(report.node(), new Heard(report, host.scheduler().after(Timing.STEP_TIMEOUT)));
          return true;
        });
  }

  List<String> warnings() {
    List<DoubtReport> reports =
        byNode.values().stream()
            .filter(heard -> !heard.stale.passed() && heard.report.keptCopies() > 0)
            .map(Heard::report)
            .toList();
    if (reports.isEmpty()) {
      return List.of();
    }
    List<String> ids = DoubtReport.firstOf(reports.stream().flatMap(r -> r.segments().stream()));
    return List.of(
        "%s, and none could be shown sound: %s%s. Load them again with `--replace`, or delete them. Until then no erasure counts as purged, since the other copies are kept on %s, where data/shards/kept-*.json lists the segments."
            .formatted(
                ClusterStatus.DOUBTED,
                String.join(", ", ids.stream().limit(DoubtReport.SHOWN).toList()),
                ids.size() > DoubtReport.SHOWN ? ", and more" : "",
                String.join(", ", reports.stream().map(DoubtReport::node).toList())));
  }
}
