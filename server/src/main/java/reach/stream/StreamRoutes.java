package reach.stream;

import static reach.base.Checks.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.cluster.Section;
import reach.manifest.GroupSets;
import reach.manifest.ManifestReader;
import reach.runtime.Hedger;
import reach.runtime.LongPoll;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Watermark;

/// Whom one node asks for steps. A solver asks a few groups itself, and many through a relay for
/// each section. A section is the groups that have the same holders, if that makes few sections,
/// since a relay then has them all at hand. Otherwise it is one of about √groups ranges.
///
/// A section's relays are the replicas of one of its groups, so one is left as long as every group
/// is. A server does its work once for all its readers, so solvers keep together, a dozen to a
/// server. Further dozens use other groups' replicas. Shard nodes that hold no replica come before
/// all of these, as far as they go. The last relay is the solver's own node, since shard nodes may
/// be cut off from each other.
public final class StreamRoutes {
  static final int MAX_DIRECT = 8;
  static final Duration REPLICA_DELAY = Duration.ofMillis(100);

  /// In snapshots, of which a full feed makes about 50 a second.
  private static final int FAR_BEHIND = 200;

  private static final int SOLVERS_PER_SERVER = 12;
  private static final int RELAYS_PER_SPARE = 3;

  /// What follows from every group's placement. An old one only spreads the work less well.
  ///
  /// @param spares the relays that come before a section's replicas
  private record Survey(List<Groups> sections, List<Member> spares, Deadline expires) {}

  private final GroupSets founding;
  private final ManifestReader manifest;
  private final Hedger hedger;
  private final String self;

  /// By a set's serial.
  private final Map<Integer, Survey> surveys = new HashMap<>();

  /// @param self this node's name
  public StreamRoutes(GroupSets founding, ManifestReader manifest, Hedger hedger, String self) {
    this.founding = founding;
    this.manifest = manifest;
    this.hedger = hedger;
    this.self = self;
  }

  /// It refuses unless this node knows the groups, and they are of one set.
  GroupSet setOf(Groups section) {
    GroupSet set = manifest.groupSets(founding).of(section.first());
    require(set.has(section.numbers().getLast()), "no such groups");
    return set;
  }

  Hedger hedger() {
    return hedger;
  }

  Scheduler scheduler() {
    return hedger.scheduler();
  }

  /// The parts that a solver merges.
  List<Groups> sections() {
    return survey(manifest.groupSets(founding).serving()).sections;
  }

  /// Which of the possible servers this node prefers, as a solver.
  int solverTurn() {
    int place = manifest.gateways().stream().map(Member::name).toList().indexOf(self);
    return Math.max(0, place) / SOLVERS_PER_SERVER;
  }

  /// The same, as a relay.
  int relayTurn() {
    return self.hashCode() >>> 16;
  }

  /// Completes with a [StepReply].
  CompletableFuture<byte[]> poll(Groups section, int turn, long after, Watermark newest) {
    boolean relayed = section.size() > 1;
    return hedger.poll(
        () -> servers(section, turn),
        new LongPoll(
            relayed ? StepRequest.TO_RELAY : StepRequest.TO_REPLICA,
            after,
            newest,
            wanted -> new StepRequest(section, after, wanted).toBytes(),
            hedgeDelay(relayed, newest.get() - after)));
  }

  /// Old steps are in no server's cache, and every server that is asked must make them. The last is
  /// the reader's own node, which has the least time for that.
  private static Duration hedgeDelay(boolean relayed, long snapshotsBehind) {
    if (!relayed) {
      return REPLICA_DELAY;
    }
    return snapshotsBehind > FAR_BEHIND ? Timing.MAX_HEDGE_DELAY : Timing.RELAY_HEDGE_DELAY;
  }

  private List<Address> servers(Groups section, int turn) {
    int group = section.numbers().get(turn % section.size());
    var servers = new ArrayList<>(manifest.replicas(group));
    Collections.rotate(servers, group + turn / section.size());
    if (section.size() > 1) {
      // A poll may outlast its set.
      Survey known = survey(manifest.groupSets(founding).find(group).orElse(founding.serving()));
      List<Member> free = known.spares;
      int relay = turn * known.sections.size() + Math.max(0, known.sections.indexOf(section));
      if (relay < RELAYS_PER_SPARE * free.size()) {
        servers.addFirst(free.get(relay % free.size()));
      }
    }
    Stream<Member> own =
        section.size() > 1
            ? manifest.gateways().stream().filter(gateway -> gateway.name().equals(self))
            : Stream.empty();
    // A spare may have got a replica since the spares were listed.
    return Stream.concat(hedger.nearFirst(servers).stream(), own)
        .map(Member::rpc)
        .distinct()
        .toList();
  }

  private synchronized Survey survey(GroupSet set) {
    surveys.values().removeIf(survey -> survey.expires.passed());
    return surveys.computeIfAbsent(
        set.serial(), _ -> newSurvey(set.section(), scheduler().after(Timing.SPARES_TRUSTED)));
  }

  private Survey newSurvey(Section all, Deadline expires) {
    if (all.size() <= MAX_DIRECT) {
      return new Survey(Groups.of(all).oneByOne(), List.of(), expires);
    }
    Map<Set<Member>, List<Integer>> byHolders = new LinkedHashMap<>();
    for (int group = all.first(); group < all.end(); group++) {
      byHolders
          .computeIfAbsent(Set.copyOf(manifest.replicas(group)), _ -> new ArrayList<>())
          .add(group);
    }
    int root = (int) Math.round(Math.sqrt(all.size()));
    if (byHolders.size() <= 2 * root) {
      return new Survey(byHolders.values().stream().map(Groups::new).toList(), List.of(), expires);
    }
    Set<Member> holders = new HashSet<>();
    byHolders.keySet().forEach(holders::addAll);
    return new Survey(
        all.split(root).stream().map(Groups::of).toList(),
        manifest.shardNodes().stream().filter(node -> !holders.contains(node)).toList(),
        expires);
  }
}
