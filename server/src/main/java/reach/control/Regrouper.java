package reach.control;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reach.api.RegroupingStatus;
import reach.base.Deadline;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.log.LogNode;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.manifest.Regrouping;
import reach.runtime.Host;
import reach.shard.ShardReport;

/// Takes a regrouping from step to step; see [GroupSets]. [GroupMoves] places the new groups. All
/// that this remembers can be found again, so any leader can go on.
final class Regrouper {
  /// A query that began just before its snapshot expired has ended by then.
  private static final Duration DROP_DELAY = Duration.ofMinutes(1);

  /// Gateways repeat their rounds at a whole new set for at least this long before it serves.
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  /// A build keeps the whole log. It is given up while the log nodes have this part of that left.
  private static final int LOG_HEADROOM_DIVISOR = 4;

  /// @param next the step that is due, if any
  record Verdict(@Nullable RegroupingStatus status, @Nullable Command next) {}

  private final Host host;
  private @Nullable SetComparison comparison;
  private int comparedSerial;

  /// By an unused set's serial.
  private final Map<Integer, Deadline> dropsDue = new TreeMap<>();

  Regrouper(Host host) {
    this.host = host;
  }

  /// @param settled whether this round moves no group
  Verdict update(Observation observation, Capacity capacity, boolean settled) {
    GroupSets sets = observation.layout().sets();
    Regrouping regrouping = sets.regrouping();
    Verdict verdict;
    if (regrouping == null) {
      verdict = new Verdict(sets.failure() == null ? null : failed(sets.failure()), null);
    } else if (regrouping.base() == null) {
      verdict = begin(regrouping.target(), observation, capacity);
    } else {
      verdict = build(regrouping, regrouping.base().snapshot(), observation, settled);
    }
    Optional<Command> other = giveUp(observation, capacity).or(() -> drop(observation));
    return new Verdict(verdict.status, other.orElse(verdict.next));
  }

  private static RegroupingStatus failed(String cause) {
    return new RegroupingStatus(
        0,
        RegroupingStatus.FAILED,
        0,
        0,
        "The last regrouping failed, because %s.".formatted(cause),
        null);
  }

  private static Verdict begin(GroupSet target, Observation observation, Capacity capacity) {
    long floor = observation.manifest().floor(target.first());
    List<Long> old =
        observation.manifest().openLoads().stream().filter(load -> load < floor).toList();
    String awaited = "its first step";
    Command next = null;
    if (!old.isEmpty()) {
      awaited = "the loads that were open at its start to be committed or abandoned: " + old.size();
    } else if (observation.servedGroups().anyMatch(group -> observation.copies(group).isEmpty())) {
      awaited = "a replica of every group";
    } else if (!hasRoom(target, observation, capacity)) {
      awaited =
          "shard nodes with room for a second set of replicas, on their disks and in their heaps";
    } else {
      next = new Command.BuildGroups(target.serial());
    }
    String detail = "The regrouping to %d groups waits for %s.".formatted(target.size(), awaited);
    return new Verdict(
        new RegroupingStatus(
            target.size(), "waiting", 0, 0, detail, old.isEmpty() ? null : old.getFirst()),
        next);
  }

  /// Both sets grow until the old one is dropped, and after the switch nothing can be given up.
  static boolean hasRoom(GroupSet target, Observation observation, Capacity capacity) {
    Layout layout = observation.layout();
    long bytes = Math.max(1, observation.roomFor(target.first()));
    long replicas = 0;
    for (Member node : layout.ring(Role.SHARD)) {
      if (observation.hasWorkingShardDisk(node.name())) {
        ShardReport report = observation.shard(node.name()).orElseThrow();
        List<Integer> kept = report.replicas().stream().map(ShardReport.Claim::group).toList();
        long inHeap = capacity.roomToGrowFor(node.name(), target.first(), kept);
        replicas += Math.clamp(Math.min(inHeap, report.spareBytes() / bytes), 0, target.size());
      }
    }
    return replicas >= (long) layout.copies(Role.SHARD) * target.size();
  }

  private Verdict build(
      Regrouping regrouping, long base, Observation observation, boolean settled) {
    GroupSet target = regrouping.target();
    int built = (int) target.groups().filter(g -> !observation.copies(g).isEmpty()).count();
    // No query may find the new set much further behind than the old.
    long served =
        observation
            .layout()
            .sets()
            .serving()
            .groups()
            .mapToLong(old -> observation.middleApplied(old).orElse(Long.MAX_VALUE))
            .reduce(observation.recentSnapshot(), Math::min);
    int ready = (int) target.groups().filter(group -> isReady(group, served, observation)).count();
    String step = built < target.size() ? "building" : "copying";
    Command next = null;
    if (ready == target.size() && settled) {
      step = "comparing";
      if (comparison == null || comparedSerial != target.serial()) {
        comparison = new SetComparison(host, Math.max(base, observation.recentSnapshot()));
        comparedSerial = target.serial();
      }
      next =
          switch (comparison.update(observation, observation.layout().sets().serving(), target)) {
            case PENDING -> null;
            case EQUAL ->
                comparison.age().compareTo(WARM_UP) < 0
                    ? null
                    : new Command.SwitchGroups(observation.progress().epoch(), target.serial());
            case DIFFERENT ->
                new Command.CancelRegrouping(
                    target.serial(), "the new groups differed from the old");
          };
    }
    String detail =
        "The regrouping to %d groups is %s: %d are built, and %d have all their replicas up to date."
            .formatted(target.size(), step, built, ready);
    return new Verdict(new RegroupingStatus(target.size(), step, built, ready, detail, null), next);
  }

  private static boolean isReady(int group, long served, Observation observation) {
    Layout layout = observation.layout();
    Placement placement = layout.placement(group);

    return placement.incoming() == null
        && placement.holders().size() >= layout.copies(Role.SHARD)
        && layout.spansQuorum(Role.SHARD, placement.holders())
        && placement.holders().stream()
            .allMatch(
                node ->
                    observation.copy(node, group).filter(c -> c.applied() >= served).isPresent());
  }

  static Optional<Command> giveUp(Observation observation, Capacity capacity) {
    Regrouping regrouping = observation.layout().sets().regrouping();
    if (regrouping == null) {
      return Optional.empty();
    }
    int serial = regrouping.target().serial();
    long neededAfter = Truncation.coveredThrough(observation, regrouping.target().first());
    if (observation.lostThrough() > neededAfter) {
      return Optional.of(new Command.CancelRegrouping(serial, "the log lost a block"));
    }
    if (capacity.isFilledByRegrouping()) {
      return Optional.of(
          new Command.CancelRegrouping(serial, "a shard node's heap had no room for both sets"));
    }
    List<LogNode.Report> logs =
        observation.layout().ring(Role.LOG).stream()
            .flatMap(node -> observation.log(node.name()).stream())
            .toList();
    double spare =
        logs.stream()
            .mapToDouble(log -> requireNonNullElse(log.spareBytes(), Long.MAX_VALUE))
            .sum();
    double kept = (double) Layout.COPIES * observation.bytesBetween(neededAfter, Long.MAX_VALUE);
    return logs.size() >= observation.layout().copies(Role.LOG)
            && spare < kept / LOG_HEADROOM_DIVISOR
        ? Optional.of(new Command.CancelRegrouping(serial, "the log nodes' disks were filling"))
        : Optional.empty();
  }

  private Optional<Command> drop(Observation observation) {
    List<Integer> unused =
        observation
            .layout()
            .sets()
            .unused(observation.progress().horizon())
            .map(GroupSet::serial)
            .toList();
    dropsDue.keySet().retainAll(unused);
    unused.forEach(serial -> dropsDue.putIfAbsent(serial, host.scheduler().after(DROP_DELAY)));
    return dropsDue.entrySet().stream()
        .filter(due -> due.getValue().passed())
        .findFirst()
        .map(due -> new Command.DropGroups(due.getKey()));
  }
}
