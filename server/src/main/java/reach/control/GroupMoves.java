package reach.control;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.Role;
import reach.manifest.Command.Move;
import reach.manifest.Layout;
import reach.manifest.Placement;
import reach.shard.ShardReport;

/// Decides which groups change nodes. A move first adds an incoming node, and drops the outgoing
/// one only when the new copy has caught up.
///
/// The log keeps a group's slices while its incoming node has no copy. So a move starts only
/// towards a node with room, and is cancelled as soon as it cannot finish or is no longer needed.
///
/// No move leaves a group in fewer failure domains than its [quorum][Layout#quorum] needs. Its last
/// holder in a second domain stays even if it is dead, and the log is kept for that holder.
final class GroupMoves {
  /// A wave costs a second or more of heartbeats and checks, however little it copies. So it gives
  /// a target up to this many groups, as long as they are together a few seconds' copying.
  private static final int WAVE_GROUPS = 16;

  private static final long WAVE_BYTES = 256 << 20;

  private final Observation observation;
  private final Layout layout;
  private final Set<String> gone;
  private final LagDetector.Verdict lag;
  private final Capacity capacity;
  private final List<Member> targets;

  /// By node, the groups that it is to keep. Each set is spread evenly by itself.
  private final Map<String, List<Integer>> kept = new HashMap<>();

  /// By node, the groups that take its heap. One that is leaving does so until it has left.
  private final Map<String, Set<Integer>> inHeap = new HashMap<>();

  /// By node, the bytes of the copies that it has yet to make.
  private final Map<String, Long> promisedBytes = new HashMap<>();

  private final List<Move> moves = new ArrayList<>();

  private GroupMoves(
      Observation observation, Set<String> gone, LagDetector.Verdict lag, Capacity capacity) {
    this.observation = observation;
    this.capacity = capacity;
    this.gone = gone;
    this.lag = lag;
    layout = observation.layout();
    targets =
        layout.ring(Role.SHARD).stream()
            .filter(node -> observation.hasWorkingShardDisk(node.name()))
            .filter(node -> !lag.lagging().contains(node.name()))
            .toList();
    observation.groups().forEach(group -> count(group, layout.placement(group), 1));
  }

  /// @param gone the shard nodes that have been silent, or unable to write, for `dead_seconds`
  static List<Move> plan(
      Observation observation, Set<String> gone, LagDetector.Verdict lag, Capacity capacity) {
    var plan = new GroupMoves(observation, gone, lag, capacity);
    observation.groups().forEach(plan::repair);
    if (plan.moves.isEmpty() && observation.groups().allMatch(plan::isSettled)) {
      plan.targets.forEach(node -> plan.relieveHeap(node.name()));
      if (plan.moves.isEmpty()) {
        plan.rebalance(observation.layout().sets().all().getLast());
      }
    }
    return plan.moves;
  }

  private void repair(int group) {
    if (observation.isInterrupted(group)) {
      placeAtFolders(group);
      return;
    }
    if (observation.isBeingBuilt(group) && lacksABuilder(group)) {
      chooseBuilder(group);
      return;
    }
    if (observation.isOrphaned(group, gone) && adopt(group)) {
      return;
    }
    Placement placement = layout.placement(group);
    String incoming = placement.incoming();
    if (incoming != null) {
      if (mustLeave(incoming, group) || narrows(layout, placement)) {
        move(group, Placement.settled(placement.holders()));
      } else if (observation.hasCaughtUp(incoming, group) || hasOvertaken(incoming, group)) {
        move(group, Placement.settled(placement.future()));
      } else if (isNeedless(group, placement)) {
        move(group, Placement.settled(placement.holders()));
      }
      return;
    }
    if (observation.copies(group).isEmpty() && !observation.logRebuilds(group)) {
      return;
    }
    List<String> holders = placement.holders();
    List<String> lost =
        Stream.concat(
                holders.stream().filter(node -> cannotKeep(node, group)),
                holders.stream().filter(layout::isDraining))
            .toList();
    List<String> failed = holders.stream().filter(lag.failed()::contains).toList();
    Optional<Placement> next;
    if (!lost.isEmpty()) {
      next = firstOf(lost, node -> replacing(node, group));
    } else if (holders.size() < layout.copies(Role.SHARD)) {
      next = replacing(null, group);
    } else if (!failed.isEmpty()) {
      next =
          firstOf(
              failed,
              node ->
                  replacing(node, group).filter(to -> !lag.onProbation().contains(to.incoming())));
    } else {
      next = firstOf(FullDisks.stoppingAdds(group, observation), full -> relieving(full, group));
    }
    next.ifPresent(moving -> move(group, moving));
  }

  /// A group's only holder builds it. While the serving set lacks a group, no builder gets far.
  private boolean lacksABuilder(int group) {
    Placement placement = layout.placement(group);
    if (placement.keepers().stream().anyMatch(node -> observation.claim(node, group).isPresent())) {
      return false;
    }
    return placement.holders().size() == 1
        ? mustLeave(placement.holders().getFirst(), group)
            && layout.sets().serving().groups().noneMatch(old -> observation.copies(old).isEmpty())
        : observation.isOrphaned(group, gone);
  }

  private void chooseBuilder(int group) {
    if (layout.placement(group).holders().size() > 1) {
      move(group, Placement.NOWHERE);
    } else if (requireNonNull(layout.sets().regrouping()).base() != null) {
      bestTarget(group, null, node -> capacity.roomFor(node, group, inHeapOf(node)) > 0)
          .ifPresent(builder -> move(group, Placement.settled(List.of(builder.name()))));
    }
  }

  /// A holder that only another domain may replace must not keep the others waiting.
  private static Optional<Placement> firstOf(
      List<String> outgoing, Function<String, Optional<Placement>> moveFrom) {
    return outgoing.stream().map(moveFrom).flatMap(Optional::stream).findFirst();
  }

  private Optional<Placement> replacing(@Nullable String outgoing, int group) {
    List<String> holders = layout.placement(group).holders();
    List<String> coping = holders.stream().filter(node -> !observation.isOutOfHeap(node)).toList();
    return bestTarget(
            group, outgoing, node -> capacity.hasRoom(node, group, inHeapOf(node), coping))
        .map(target -> new Placement(holders, target.name(), outgoing));
  }

  /// Whether a move takes a group out of the failure domains that its quorum needs.
  private static boolean narrows(Layout layout, Placement moving) {
    return layout.spansQuorum(Role.SHARD, moving.holders())
        && !layout.spansQuorum(Role.SHARD, moving.future());
  }

  /// The holders that should leave a group, but are its last in a second failure domain.
  static List<String> lastInASecondDomain(Observation observation, Set<String> gone) {
    Layout layout = observation.layout();
    return layout.view().placements().stream()
        .filter(placement -> placement.incoming() == null)
        .map(Placement::holders)
        .flatMap(
            holders ->
                holders.stream()
                    .filter(
                        node ->
                            gone.contains(node)
                                || layout.isDraining(node)
                                || observation.isOutOfHeap(node))
                    .filter(node -> narrows(layout, new Placement(holders, null, node))))
        .distinct()
        .toList();
  }

  /// With adds stopped, a nearly full disk never comes to fail.
  private Optional<Placement> relieving(String full, int group) {
    List<String> holders = layout.placement(group).holders();
    Predicate<String> fits =
        node ->
            hasRoomForTables(node, group, full)
                && capacity.hasRoom(node, group, inHeapOf(node), holders);
    return bestTarget(group, full, fits).map(target -> new Placement(holders, target.name(), full));
  }

  /// A target that had room only for the copy would count as nearly full once it had that.
  private boolean hasRoomForTables(String target, int group, String from) {
    long tables = observation.shard(from).orElseThrow().households().tableBytes(group);
    return roomOn(target, group) >= observation.roomFor(group) + tables;
  }

  /// Whether a copy is as far as the group's middle one, which in an overload lags too.
  private boolean hasOvertaken(String node, int group) {
    long middle = observation.middleApplied(group).orElse(Long.MAX_VALUE);
    return observation.copy(node, group).filter(copy -> copy.applied() >= middle).isPresent();
  }

  /// The nodes of an interrupted set may have gone on without this catalog, so its groups are
  /// placed where their folders are, and nothing is built or copied.
  private void placeAtFolders(int group) {
    Placement placement = layout.placement(group);
    List<String> finders =
        observation.finders(group, gone).stream()
            .sorted(Comparator.comparing(node -> !placement.holders().contains(node)))
            .limit(layout.copies(Role.SHARD))
            .toList();
    if (!finders.isEmpty()
        && (placement.incoming() != null
            || !Set.copyOf(finders).equals(Set.copyOf(placement.holders())))) {
      move(group, Placement.settled(finders));
    }
  }

  /// Moves a group to a node that has a folder of it already, as after the catalog has lost a move,
  /// and says whether there is one. That node checks the folder against the log as it does any
  /// other, and the next is tried if it fails. Even a draining node will do: it hands the group on.
  private boolean adopt(int group) {
    Placement placement = layout.placement(group);
    List<String> holders = placement.holders();
    List<String> finders =
        observation.finders(group, gone).stream()
            .filter(node -> !holders.contains(node))
            .sorted(Comparator.comparingInt(node -> loadOf(node, group)))
            .toList();
    String incoming = placement.incoming();
    if (incoming != null && finders.contains(incoming)) {
      if (observation.hasCaughtUp(incoming, group)) {
        move(group, Placement.settled(placement.future()));
      }
      return true;
    }
    boolean awaited =
        incoming != null && !gone.contains(incoming) && observation.shard(incoming).isEmpty();
    if (awaited || finders.isEmpty()) {
      return false;
    }
    String finder = finders.getFirst();
    Comparator<String> leavingFirst =
        Comparator.comparing((String node) -> narrows(layout, new Placement(holders, finder, node)))
            .thenComparing(node -> !gone.contains(node));
    String outgoing =
        holders.size() < layout.copies(Role.SHARD) ? null : Collections.min(holders, leavingFirst);
    move(group, new Placement(holders, finder, outgoing));
    return true;
  }

  /// A node that lacks room gets the chance to make some, by deleting its own damaged copy.
  private boolean cannotKeep(String node, int group) {
    return gone.contains(node)
        || observation.isOutOfHeap(node)
        || (observation.cannotCopy(node, group)
            ? !lag.excused().contains(group)
            : observation.lacksRoom(node, group)
                && !observation.deletableGroups(node).contains(group));
  }

  private boolean mustLeave(String node, int group) {
    return cannotKeep(node, group)
        || layout.isDraining(node)
        || lag.lagging().contains(node)
        || FullDisks.stoppingAdds(group, observation).contains(node);
  }

  private boolean isOnProbation(Member node) {
    return lag.onProbation().contains(node.name());
  }

  /// Whether the outgoing node has a good copy, and the move would not improve the balance either.
  private boolean isNeedless(int group, Placement moving) {
    String outgoing = moving.outgoing();
    if (outgoing == null || mustLeave(outgoing, group)) {
      return false;
    }
    String incoming = requireNonNull(moving.incoming());
    if (capacity.isFilling(outgoing, inHeapOf(outgoing))
        && capacity.shareOf(incoming, inHeapOf(incoming))
            < capacity.shareOf(outgoing, inHeapOf(outgoing))) {
      return false;
    }
    // The loads already count this move as done, which narrows the gap by two.
    int gap = loadOf(outgoing, group) - loadOf(incoming, group) + 2;
    return observation.keepsPace(outgoing, group) && !improves(moving, gap);
  }

  /// Among the nodes with room, prefers one that is not on probation, then another failure domain,
  /// then for a new group one that it leaves room to grow, then a light load, then a triple that is
  /// already in use.
  private Optional<Member> bestTarget(
      int group, @Nullable String outgoing, Predicate<String> fits) {
    List<String> holders = layout.placement(group).holders();
    long needed = observation.roomFor(group);
    List<String> staying = without(holders, outgoing);
    var partners = new HashSet<String>();
    for (Placement other : layout.view().placements()) {
      if (other.future().containsAll(staying)) {
        partners.addAll(other.future());
      }
    }
    return targets.stream()
        .filter(node -> !holders.contains(node.name()) && roomOn(node.name(), group) >= needed)
        .filter(node -> !narrows(layout, new Placement(holders, node.name(), outgoing)))
        .filter(node -> fits.test(node.name()) && !observation.cannotCopy(node.name(), group))
        .min(
            Comparator.comparing(this::isOnProbation)
                .thenComparing(node -> layout.sharesDomain(node, staying))
                .thenComparing(
                    node ->
                        observation.isBeingBuilt(group)
                            && capacity.wouldBeFilling(node.name(), group, inHeapOf(node.name())))
                .thenComparingInt(node -> loadOf(node.name(), group))
                .thenComparingInt(node -> keptBy(node.name()).size())
                .thenComparing(node -> !partners.contains(node.name())));
  }

  /// Even numbers of groups need not fill the heaps evenly, since sets share nodes and heaps
  /// differ. So a node that is filling gives up a group, if it can one of the newest set, which
  /// will stay.
  private void relieveHeap(String from) {
    List<Integer> givers = keptBy(from);
    if (capacity.isFilling(from, givers)) {
      givers.stream()
          .sorted(Comparator.reverseOrder())
          .filter(group -> moves.stream().noneMatch(move -> move.group() == group))
          .flatMap(group -> relievingHeap(from, group).map(to -> new Move(group, to)).stream())
          .findFirst()
          .ifPresent(relief -> move(relief.group(), relief.placement()));
    }
  }

  private Optional<Placement> relievingHeap(String from, int group) {
    List<String> holders = layout.placement(group).holders();
    Predicate<String> fits =
        node ->
            hasRoomForTables(node, group, from)
                && capacity.relieves(node, group, inHeapOf(node), from, keptBy(from));
    return bestTarget(group, from, fits)
        .filter(to -> !isOnProbation(to))
        .map(to -> new Placement(holders, to.name(), from))
        .filter(next -> layout.domainsOf(next.future()) >= layout.domainsOf(holders));
  }

  /// Starts one wave of moves that spread domains or even out the load. The log is pinned while a
  /// wave copies, and is truncated before the next. The fullest nodes give first, so that none
  /// gives a group that it would have to get back.
  private void rebalance(GroupSet set) {
    long domains = targets.stream().map(Member::domain).distinct().count();
    var loads =
        targets.stream().mapToInt(node -> loadOf(node.name(), set.first())).summaryStatistics();
    var unmoved = new ArrayList<>(set.groups().boxed().toList());
    for (int level = loads.getMax(); level > 0; level--) {
      for (var groups = unmoved.iterator(); groups.hasNext(); ) {
        int group = groups.next();
        List<String> holders = layout.placement(group).holders();
        boolean spread = layout.domainsOf(holders) >= Math.min(domains, holders.size());
        if (spread && level < loads.getMin() + 2) {
          groups.remove();
          continue;
        }
        for (String from : holders) {
          if (loadOf(from, group) >= level && tryMove(group, from)) {
            groups.remove();
            break;
          }
        }
      }
    }
  }

  private boolean tryMove(int group, String from) {
    List<String> holders = layout.placement(group).holders();
    Predicate<String> fits =
        node ->
            hasRoomForTables(node, group, from)
                && capacity.hasRoomToSpare(node, group, inHeapOf(node), from, keptBy(from));
    Optional<Placement> better =
        bestTarget(group, from, fits)
            .filter(to -> !isOnProbation(to) && fitsWave(group, to.name()))
            .map(to -> new Placement(holders, to.name(), from))
            .filter(next -> improves(next, loadOf(from, group) - loadOf(next.incoming(), group)));
    better.ifPresent(next -> move(group, next));
    return better.isPresent();
  }

  /// One group fits whatever its size.
  private boolean fitsWave(int group, String target) {
    var given = moves.stream().filter(move -> target.equals(move.placement().incoming())).toList();
    long bytes = given.stream().mapToLong(move -> observation.bytesOf(move.group())).sum();
    return given.isEmpty()
        || (given.size() < WAVE_GROUPS && bytes + observation.bytesOf(group) <= WAVE_BYTES);
  }

  /// Whether a move spreads a group over more domains, or over as many with a more even load.
  ///
  /// @param gap how many more groups the outgoing node has than the incoming, without this move
  private boolean improves(Placement moving, int gap) {
    long before = layout.domainsOf(moving.holders());
    long after = layout.domainsOf(moving.future());
    return after > before || (after == before && gap >= 2);
  }

  private boolean isSettled(int group) {
    Placement placement = layout.placement(group);
    return placement.incoming() == null
        && !observation.isInterrupted(group)
        && (!observation.isBeingBuilt(group)
            || placement.holders().size() >= layout.copies(Role.SHARD))
        && placement.holders().stream().allMatch(node -> observation.keepsPace(node, group));
  }

  private void move(int group, Placement next) {
    count(group, layout.placement(group), -1);
    count(group, next, 1);
    moves.add(new Move(group, next));
  }

  private void count(int group, Placement placement, int sign) {
    for (String node : placement.future()) {
      List<Integer> groups = kept.computeIfAbsent(node, _ -> new ArrayList<>());
      if (sign > 0) {
        groups.add(group);
      } else {
        groups.remove(Integer.valueOf(group));
      }
    }
    for (String node : placement.keepers()) {
      inHeapOf(node).add(group);
      if (observation.claim(node, group).isEmpty()) {
        promisedBytes.merge(node, sign * observation.bytesOf(group), Long::sum);
      }
    }
  }

  private Set<Integer> inHeapOf(String node) {
    return inHeap.computeIfAbsent(node, _ -> new HashSet<>());
  }

  private long roomOn(String node, int group) {
    Optional<ShardReport> report = observation.shard(node);
    long headroom =
        observation.isBeingBuilt(group) ? report.map(RegroupingRoom::headroom).orElse(0L) : 0;
    return report.map(ShardReport::spareBytes).orElse(0L)
        - promisedBytes.getOrDefault(node, 0L)
        - headroom;
  }

  /// How many groups of the same set as one a node is to keep.
  private int loadOf(@Nullable String node, int group) {
    int load = 0;
    for (int each : keptBy(node)) {
      load += GroupSet.serialOf(each) == GroupSet.serialOf(group) ? 1 : 0;
    }
    return load;
  }

  private List<Integer> keptBy(@Nullable String node) {
    return kept.getOrDefault(node, List.of());
  }

  private static List<String> without(List<String> nodes, @Nullable String left) {
    return nodes.stream().filter(node -> !node.equals(left)).toList();
  }
}
