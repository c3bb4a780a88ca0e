package reach.ops;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import reach.cli.Columns;
import reach.cluster.Role;
import reach.manifest.ClusterStatus;

/// A cluster's status, for people.
final class StatusText {
  private StatusText() {}

  /// A row for each node, and then the verdict, where it is still on the screen.
  static List<String> lines(ClusterStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "ROLES", "DOMAIN", "STATE", "GROUPS", "LAG", "DISK", "VERSION"));
    for (ClusterStatus.Node node : status.nodes()) {
      rows.add(
          List.of(
              node.name(),
              node.roles().stream().map(Role::label).collect(Collectors.joining(",")),
              node.domain(),
              state(node),
              String.valueOf(node.groups()),
              String.valueOf(node.lag()),
              megabytes(node.diskBytes()),
              Objects.requireNonNullElse(node.version(), "-")));
    }
    List<String> lines = new ArrayList<>(Columns.ofText(rows));
    lines.add("");
    lines.add(
        "Snapshot %d. The log keeps %s after snapshot %d. %s leads the catalog."
            .formatted(
                status.snapshot(),
                megabytes(status.logBytes()),
                status.truncated(),
                status.leader()));
    if (status.regrouping() != null) {
      lines.add(status.regrouping().detail());
    }
    lines.addAll(status.warnings());
    if (status.unservable() != null) {
      lines.add("New batches are refused, because " + status.unservable());
    }
    lines.add(verdict(status));
    return lines;
  }

  private static String verdict(ClusterStatus status) {
    if (!status.healthy()) {
      return "Not healthy: " + troubles(status) + ".";
    }
    return status.awaitsRestore()
        ? "Not serving: the restore is unfinished. If `reach restore` has stopped, run it again."
        : "Healthy.";
  }

  /// Why a cluster is not healthy.
  static String troubles(ClusterStatus status) {
    List<String> troubles = new ArrayList<>();
    if (!status.unavailableShards().isEmpty()) {
      troubles.add("no replica can answer for " + String.join(", ", status.unavailableShards()));
    }
    if (status.unservable() != null) {
      troubles.add("batches are refused");
    }
    List<String> unwell =
        status.nodes().stream()
            .filter(ClusterStatus.Node::mustRun)
            .filter(node -> !(node.alive() && node.ready()))
            .map(
                node ->
                    node.name()
                        + (node.drained()
                            ? " is drained, but is a voter and must keep running"
                            : " is " + Objects.requireNonNullElse(node.converting(), state(node))))
            .toList();
    troubles.addAll(unwell.subList(0, Math.min(unwell.size(), 10)));
    count(troubles, "other nodes that are down or behind", unwell.size() - 10);
    count(troubles, "missing copies of groups", status.missingGroupCopies());
    count(troubles, "missing copies of blocks", status.missingBlockCopies());
    count(troubles, "groups on the move", status.movingGroups());
    return troubles.isEmpty() ? "it is still settling" : String.join("; ", troubles);
  }

  private static void count(List<String> troubles, String what, int count) {
    if (count > 0) {
      troubles.add(what + ": " + count);
    }
  }

  private static String state(ClusterStatus.Node node) {
    if (node.drained()) {
      return "drained";
    }
    if (!node.alive()) {
      return "down";
    }
    if (node.draining()) {
      return "draining";
    }
    String work = node.converting();
    if (work != null) {
      return work.split(" ", 2)[0];
    }
    return node.ready() ? "ready" : "catching up";
  }

  private static String megabytes(long bytes) {
    return String.format(Locale.ROOT, "%,.1f MB", bytes / 1e6);
  }
}
