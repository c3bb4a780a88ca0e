package reach.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.manifest.ClusterStatus;
import reach.manifest.GroupSets;
import reach.runtime.Host;

/// Logs how the cluster's status changes from round to round. Not thread-safe.
final class StatusLog {
  private static final Logger LOG = LoggerFactory.getLogger(StatusLog.class);

  /// How long after this node's start the others may be starting too.
  private static final Duration STARTING_TIME = Duration.ofSeconds(60);

  private enum GroupState {
    STARTING,
    ANSWERING,
    UNAVAILABLE
  }

  private final Deadline othersStarted;
  private final Map<Integer, GroupState> groups = new HashMap<>();
  private List<String> silent = List.of();

  StatusLog(Host host) {
    othersStarted = host.scheduler().after(STARTING_TIME);
  }

  void update(ClusterStatus status, Observation observation) {
    List<String> nowSilent =
        status.nodes().stream()
            .filter(node -> !node.alive() && !node.drained())
            .map(ClusterStatus.Node::name)
            .toList();
    onlyIn(nowSilent, silent, nodes -> LOG.warn("No answer from {}", nodes));
    onlyIn(silent, nowSilent, nodes -> LOG.info("No longer missing: {}", nodes));
    silent = nowSilent;
    GroupSets sets = observation.layout().sets();
    groups.keySet().removeIf(sets::isRetired);
    observation.servedGroups().forEach(group -> update(group, stateOf(group, observation), sets));
  }

  private GroupState stateOf(int group, Observation observation) {
    if (!observation.copies(group).isEmpty()) {
      return GroupState.ANSWERING;
    }
    boolean neverSeen = groups.getOrDefault(group, GroupState.STARTING) == GroupState.STARTING;
    return observation.isStarting(group) || (neverSeen && !othersStarted.passed())
        ? GroupState.STARTING
        : GroupState.UNAVAILABLE;
  }

  private void update(int group, GroupState state, GroupSets sets) {
    GroupState before = groups.put(group, state);
    if (state == before || (before == null && state == GroupState.ANSWERING)) {
      return;
    }
    String shards = sets.describe(group);
    switch (state) {
      case STARTING -> LOG.info("Waiting for a replica of {} to start", shards);
      case ANSWERING -> LOG.info("A replica answers for {}", shards);
      case UNAVAILABLE -> LOG.warn("No replica can answer for {}", shards);
    }
  }

  private static void onlyIn(List<String> names, List<String> others, Consumer<String> log) {
    List<String> differing = names.stream().filter(name -> !others.contains(name)).toList();
    if (!differing.isEmpty()) {
      log.accept(String.join(", ", differing));
    }
  }
}
