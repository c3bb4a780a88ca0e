package reach.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import reach.cluster.Role;
import reach.shard.ShardReport.Claim;

/// Finds the shard nodes that answer the leader and still keep the log from being truncated: the
/// slow, the crash-looping, and those that are cut off from the log.
///
/// A replica is compared only with the foremost copy of its own group, so a cluster that is slow
/// everywhere has no stragglers. One that is being opened, copied or verified is left to finish.
final class LagDetector {
  private static final long APPLY_SLACK_MILLIS = 2_000;

  /// Twice the longest that a replica puts off a flush.
  private static final long FLUSH_SLACK_MILLIS = 10_000;

  /// Each node that is emptied adds to the others' work, so at most one in this many is.
  private static final int FAILED_DIVISOR = 3;

  /// A node without groups cannot show that it is still slow. So it is tried again after this many
  /// times `dead_seconds`, and twice as long after each further failure.
  private static final int PROBATION_FACTOR = 10;

  private static final int MAX_DOUBLINGS = 7;

  /// @param failed the nodes whose groups should move
  /// @param onProbation those, and the nodes that failed lately
  record Verdict(Set<String> failed, Set<String> onProbation) {
    static final Verdict NONE = new Verdict(Set.of(), Set.of());

    List<String> warnings() {
      return onProbation.stream().sorted().map(this::warning).toList();
    }

    private String warning(String node) {
      return failed.contains(node)
          ? "%s does not keep up with the log: it is slow, keeps restarting or cannot reach the log nodes. Its groups move to nodes that have room."
              .formatted(node)
          : "%s lately failed to keep up with the log. For now it gets only groups that no other node can take."
              .formatted(node);
    }
  }

  private final Duration dead;
  private final SnapshotAges ages;
  private final Map<String, Long> processes = new HashMap<>();
  private final Set<String> failed = new TreeSet<>();
  private final Map<String, Integer> failures = new HashMap<>();
  private final Map<String, Long> probationEndsMillis = new TreeMap<>();
  private Map<ReplicaId, Straggler> stragglers = new HashMap<>();

  LagDetector(SnapshotAges ages, Duration dead) {
    this.ages = ages;
    this.dead = dead;
  }

  /// Forgets the trends, after a gap in the rounds.
  void reset() {
    stragglers.clear();
  }

  Verdict update(Observation observation) {
    Set<String> restarted = restarted(observation);
    Map<ReplicaId, Straggler> found = new HashMap<>();
    for (int group : observation.groups().toArray()) {
      List<Claim> peers = observation.copies(group);
      if (!peers.isEmpty()) {
        for (String node : observation.layout().placement(group).keepers()) {
          var copy = new ReplicaId(node, group);
          follow(copy, peers, restarted.contains(node), observation)
              .ifPresent(straggler -> found.put(copy, straggler));
        }
      }
    }
    stragglers = found;
    return judge(observation);
  }

  private Set<String> restarted(Observation observation) {
    Set<String> restarted = new TreeSet<>();
    observation
        .answers()
        .forEach(
            (node, report) -> {
              Long before = processes.put(node, report.process());
              if (before != null && before != report.process()) {
                restarted.add(node);
              }
            });
    return restarted;
  }

  private Optional<Straggler> follow(
      ReplicaId copy, List<Claim> peers, boolean restarted, Observation observation) {
    long now = observation.progress().timeMillis();
    if (!restarted
        && observation.copy(copy.node(), copy.group()).filter(c -> isLevel(c, peers)).isPresent()) {
      return Optional.ofNullable(stragglers.get(copy)).filter(known -> !known.hasRecovered(now));
    }
    Straggler straggler = stragglers.computeIfAbsent(copy, _ -> new Straggler(now, dead));
    straggler.noteTrouble(now, restarted);
    Optional<Claim> open = observation.claim(copy.node(), copy.group());
    if (open.isPresent()) {
      long applied = open.get().applied();
      boolean behind = trails(open.get(), peers, Claim::applied, APPLY_SLACK_MILLIS);
      straggler.notePosition(observation, applied, behind);
    }
    return Optional.of(straggler);
  }

  private boolean isLevel(Claim own, List<Claim> peers) {
    return !trails(own, peers, Claim::applied, APPLY_SLACK_MILLIS)
        && !trails(own, peers, Claim::flushed, FLUSH_SLACK_MILLIS);
  }

  /// Whether it lags by more than twice what the foremost peer does, and some slack.
  private boolean trails(
      Claim own, List<Claim> peers, ToLongFunction<Claim> position, long slackMillis) {
    return ages.lagMillis(position.applyAsLong(own))
        > 2 * ages.lagMillis(foremost(peers, position)) + slackMillis;
  }

  private static long foremost(List<Claim> peers, ToLongFunction<Claim> position) {
    return peers.stream().mapToLong(position).max().orElseThrow();
  }

  /// A node that has failed stays so until each of its replicas is level, or has moved.
  private Verdict judge(Observation observation) {
    long now = observation.progress().timeMillis();
    failed.retainAll(stragglers.keySet().stream().map(ReplicaId::node).toList());
    int most = Math.ceilDiv(observation.layout().ring(Role.SHARD).size(), FAILED_DIVISOR);
    for (String node : newlyFailed(now).limit(Math.max(0, most - failed.size())).toList()) {
      failed.add(node);
      failures.merge(node, 1, Integer::sum);
    }
    for (String node : failed) {
      int doublings = Math.min(failures.getOrDefault(node, 1) - 1, MAX_DOUBLINGS);
      probationEndsMillis.put(node, now + ((PROBATION_FACTOR * dead.toMillis()) << doublings));
    }
    probationEndsMillis.values().removeIf(end -> end < now);
    return new Verdict(Set.copyOf(failed), Set.copyOf(probationEndsMillis.keySet()));
  }

  private Stream<String> newlyFailed(long nowMillis) {
    return stragglers.entrySet().stream()
        .filter(each -> each.getValue().hasFailed(nowMillis))
        .map(each -> each.getKey().node())
        .filter(node -> !failed.contains(node))
        .distinct()
        .sorted();
  }
}
