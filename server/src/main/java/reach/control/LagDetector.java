package reach.control;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Layout;
import reach.shard.ShardReport.Claim;

/// Finds the shard nodes that answer the leader and still keep the log from being truncated: the
/// slow, the crash-looping, and those that are cut off from the log.
///
/// A replica is compared only with the foremost copy of its own group, so a cluster that is slow
/// everywhere has no stragglers. One that is being opened, copied or verified is left to finish,
/// unless its node says that it gets nowhere.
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
  /// @param lagging those, and the nodes that keep their groups only because too many have failed
  /// @param notCopying the nodes that lately could not copy a group
  /// @param onProbation all of those, and the nodes that lagged lately
  /// @param excused the groups that no node is blamed for not copying
  record Verdict(
      Set<String> failed,
      Set<String> lagging,
      Set<String> notCopying,
      Set<String> onProbation,
      Set<Integer> excused) {
    static final Verdict NONE = new Verdict(Set.of(), Set.of(), Set.of(), Set.of(), Set.of());

    List<String> warnings() {
      return onProbation.stream().sorted().map(this::warning).toList();
    }

    private String warning(String node) {
      if (lagging.contains(node)) {
        return "%s does not keep up with the log: it is slow, keeps restarting or cannot reach the log nodes. %s"
            .formatted(
                node,
                failed.contains(node)
                    ? "Its groups move to nodes that have room."
                    : "Its groups stay for now, since a third of the shard nodes are emptied already.");
      }
      return "%s lately %s. For now it gets only groups that no other node can take."
          .formatted(
              node,
              notCopying.contains(node)
                  ? "could not copy a group: check that it can reach the other shard nodes and the voters"
                  : "failed to keep up with the log");
    }
  }

  private final Duration dead;
  private final SnapshotAges ages;

  /// By group, until when no node is blamed for not copying it, since it lately had no source.
  private final Map<Integer, Long> excusedUntilMillis = new HashMap<>();

  private final Map<String, Long> processes = new HashMap<>();
  private final Set<String> lagging = new TreeSet<>();
  private final Set<String> notCopying = new TreeSet<>();

  /// The nodes that are losing their groups for lag, or have lost them.
  private final Set<String> emptied = new TreeSet<>();

  /// Those that lagged or could not copy in the last round.
  private Set<String> troubled = Set.of();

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

  /// A node lags until each of its replicas is level, or has moved.
  private Verdict judge(Observation observation) {
    long now = observation.progress().timeMillis();
    lagging.retainAll(nodesWith(_ -> true));
    lagging.addAll(nodesWith(each -> each.getValue().hasFailed(now)));
    excusedUntilMillis.values().removeIf(until -> until <= now);
    observation
        .groups()
        .filter(group -> observation.copies(group).isEmpty())
        .forEach(group -> excusedUntilMillis.put(group, now + dead.toMillis()));
    Set<String> stalled =
        nodesWith(
            each ->
                !excusedUntilMillis.containsKey(each.getKey().group())
                    && observation.cannotCopy(each.getKey().node(), each.getKey().group()));
    var nowTroubled = new TreeSet<>(lagging);
    nowTroubled.addAll(stalled);
    for (String node : nowTroubled) {
      int count = failures.merge(node, troubled.contains(node) ? 0 : 1, Integer::sum);
      int doublings = Math.min(count - 1, MAX_DOUBLINGS);
      probationEndsMillis.put(node, now + ((PROBATION_FACTOR * dead.toMillis()) << doublings));
    }
    troubled = nowTroubled;
    probationEndsMillis.values().removeIf(end -> end < now);
    notCopying.addAll(stalled);
    notCopying.retainAll(probationEndsMillis.keySet());
    return new Verdict(
        toEmpty(observation.layout()),
        Set.copyOf(lagging),
        Set.copyOf(notCopying),
        Set.copyOf(probationEndsMillis.keySet()),
        Set.copyOf(excusedUntilMillis.keySet()));
  }

  /// A node that has been emptied counts against the limit until it may have groups again.
  private Set<String> toEmpty(Layout layout) {
    List<String> ring = layout.ring(Role.SHARD).stream().map(Member::name).toList();
    emptied.removeIf(
        node ->
            !ring.contains(node)
                || !probationEndsMillis.containsKey(node)
                || (!lagging.contains(node) && holdsGroups(layout, node)));
    int most = Math.ceilDiv(ring.size(), FAILED_DIVISOR);
    for (String node : lagging) {
      if (emptied.size() < most && holdsGroups(layout, node)) {
        emptied.add(node);
      }
    }
    return lagging.stream().filter(emptied::contains).collect(Collectors.toUnmodifiableSet());
  }

  private static boolean holdsGroups(Layout layout, String node) {
    return layout.view().placements().stream().anyMatch(each -> each.holders().contains(node));
  }

  private Set<String> nodesWith(Predicate<Map.Entry<ReplicaId, Straggler>> trouble) {
    return stragglers.entrySet().stream()
        .filter(trouble)
        .map(each -> each.getKey().node())
        .collect(Collectors.toSet());
  }
}
