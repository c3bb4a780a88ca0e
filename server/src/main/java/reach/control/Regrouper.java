package reach.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reach.api.RegroupingStatus;
import reach.base.Deadline;
import reach.cluster.GroupSet;
import reach.cluster.Role;
import reach.manifest.Command;
import reach.manifest.GroupSets;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.manifest.Regrouping;
import reach.runtime.Host;
import reach.wire.FormatLevel;

/// Takes a regrouping from step to step; see [GroupSets]. [GroupMoves] places the new groups. All
/// that this remembers can be found again, so any leader can go on.
final class Regrouper {
  /// A query that began just before its snapshot expired has ended by then.
  private static final Duration DROP_DELAY = Duration.ofMinutes(1);

  /// Gateways repeat their rounds at a whole new set for at least this long before it serves.
  private static final Duration WARM_UP = Duration.ofSeconds(5);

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

  /// @param gone as for [GroupMoves#plan]
  /// @param settled whether this round moves no group
  Verdict update(Observation observation, Set<String> gone, Capacity capacity, boolean settled) {
    GroupSets sets = observation.layout().sets();
    Regrouping regrouping = sets.regrouping();
    Verdict verdict;
    if (regrouping == null) {
      verdict = new Verdict(sets.failure() == null ? null : failed(sets.failure()), null);
    } else if (regrouping.base() == null) {
      verdict = begin(regrouping.target(), observation, capacity);
    } else if (observation.interrupted().isPresent()) {
      verdict = interrupted(regrouping.target(), observation);
    } else {
      verdict = build(regrouping, regrouping.base().snapshot(), observation, settled);
    }
    Optional<Command> other =
        LastCopies.takeOver(observation, gone)
            .filter(_ -> observation.layout().view().level() >= FormatLevel.FOURTH)
            .or(() -> giveUp(observation, capacity))
            .or(() -> drop(observation));
    return new Verdict(verdict.status, other.orElse(verdict.next));
  }

  private static RegroupingStatus failed(String cause) {
    return new RegroupingStatus(
        0,
        RegroupingStatus.FAILED,
        0,
        0,
        "The last regrouping failed, because %s. Once that is mended, run `reach regroup` again."
            .formatted(cause),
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
    } else if (!RegroupingRoom.suffices(target, observation, capacity)) {
      awaited =
          "shard nodes with room for a second set of replicas, on their disks and in their heaps, and in enough failure domains";
    } else {
      next = new Command.BuildGroups(target.serial());
    }
    String detail = "The regrouping to %d groups waits for %s.".formatted(target.size(), awaited);
    return new Verdict(
        new RegroupingStatus(
            target.size(), "waiting", 0, 0, detail, old.isEmpty() ? null : old.getFirst()),
        next);
  }

  private static Verdict interrupted(GroupSet target, Observation observation) {
    int built = built(target, observation);
    String detail =
        "The catalog lost commits during the regrouping to %d groups, which waits to see whether the old groups or the new are whole. Of the new, %d have a replica. Start every shard node."
            .formatted(target.size(), built);
    return new Verdict(
        new RegroupingStatus(target.size(), "waiting", built, 0, detail, null),
        LastCopies.areServing(observation)
            ? Command.CancelRegrouping.afterALoss(target.serial())
            : null);
  }

  private static int built(GroupSet target, Observation observation) {
    return (int) target.groups().filter(group -> !observation.copies(group).isEmpty()).count();
  }

  private Verdict build(
      Regrouping regrouping, long base, Observation observation, boolean settled) {
    GroupSet target = regrouping.target();
    int built = built(target, observation);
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
    if (settled && target.groups().anyMatch(group -> awaitsANode(group, observation))) {
      detail +=
          " It waits for shard nodes that are up and have room for more replicas, on their disks and in their heaps. Start or add some, or run `reach regroup --cancel`.";
    }
    return new Verdict(new RegroupingStatus(target.size(), step, built, ready, detail, null), next);
  }

  /// For a round in which no move could be made.
  private static boolean awaitsANode(int group, Observation observation) {
    Placement placement = observation.layout().placement(group);
    return placement.holders().isEmpty()
        || (placement.incoming() == null
            && !observation.copies(group).isEmpty()
            && placement.holders().size() < observation.layout().copies(Role.SHARD));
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
    if (regrouping == null || observation.interrupted().isPresent()) {
      return Optional.empty();
    }
    GroupSet target = regrouping.target();
    long neededAfter = Truncation.coveredThrough(observation, target.first());
    String cause;
    if (observation.lostThrough() > neededAfter && LastCopies.areServing(observation)) {
      cause = "the log lost a block";
    } else if (capacity.isFilledByRegrouping()) {
      cause = "a shard node's heap had no room for both sets";
    } else if (RegroupingRoom.fillsTheLog(neededAfter, observation)) {
      cause = "the log nodes' disks were filling";
    } else if (RegroupingRoom.fillsShardDisks(target, observation)) {
      cause = "the shard nodes' disks had no room for both sets";
    } else {
      return Optional.empty();
    }
    return Optional.of(new Command.CancelRegrouping(target.serial(), cause));
  }

  private Optional<Command> drop(Observation observation) {
    List<Integer> unused =
        observation
            .layout()
            .sets()
            .unused(observation.progress().horizon())
            .filter(set -> !LastCopies.mayBeIn(set, observation))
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
