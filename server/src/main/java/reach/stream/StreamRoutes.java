package reach.stream;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import reach.base.Deadline;
import reach.cluster.Address;
import reach.cluster.Member;
import reach.cluster.Section;
import reach.manifest.ManifestReader;
import reach.runtime.Hedger;
import reach.runtime.LongPoll;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Watermark;

/// Whom one node asks for steps. A solver asks a few groups itself, and many through a relay for
/// each of about √groups sections.
///
/// A section's relays are the replicas of one of its groups, so one is left as long as every group
/// is. A server does its work once for all its readers, so solvers keep together, a dozen to a
/// server. Further dozens use other groups' replicas. Shard nodes that hold no replica come before
/// all of these, as far as they go. The last relay is the solver's own node, since shard nodes may
/// be cut off from each other.
public final class StreamRoutes {
  static final int MAX_DIRECT = 8;
  private static final int SOLVERS_PER_SERVER = 12;
  private static final int RELAYS_PER_SPARE = 3;
  private static final Duration REPLICA_DELAY = Duration.ofMillis(100);

  private final Section all;
  private final ManifestReader manifest;
  private final Hedger hedger;
  private final String self;
  private final List<Section> sections;
  private List<Member> spares = List.of();
  private Deadline sparesExpire;

  /// @param self this node's name
  public StreamRoutes(int groups, ManifestReader manifest, Hedger hedger, String self) {
    all = new Section(0, groups);
    this.manifest = manifest;
    this.hedger = hedger;
    this.self = self;
    sections = groups <= MAX_DIRECT ? all.groups() : all.split((int) Math.round(Math.sqrt(groups)));
    sparesExpire = hedger.scheduler().after(Duration.ZERO);
  }

  int groups() {
    return all.size();
  }

  Hedger hedger() {
    return hedger;
  }

  Scheduler scheduler() {
    return hedger.scheduler();
  }

  /// The parts that a solver merges.
  List<Section> sections() {
    return sections;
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
  CompletableFuture<byte[]> poll(Section section, int turn, long after, Watermark newest) {
    boolean relayed = section.size() > 1;
    return hedger.poll(
        () -> servers(section, turn),
        new LongPoll(
            relayed ? StepRequest.TO_RELAY : StepRequest.TO_REPLICA,
            after,
            newest,
            wanted -> new StepRequest(section, after, wanted).toBytes(),
            relayed ? Timing.RELAY_HEDGE_DELAY : REPLICA_DELAY));
  }

  private List<Address> servers(Section section, int turn) {
    int group = section.first() + turn % section.size();
    var servers = new ArrayList<>(manifest.replicas(group).stream().map(Member::rpc).toList());
    Collections.rotate(servers, group + turn / section.size());
    if (section.size() > 1) {
      List<Member> free = spares();
      int relay = turn * sections.size() + sections.indexOf(section);
      if (relay < RELAYS_PER_SPARE * free.size()) {
        servers.addFirst(free.get(relay % free.size()).rpc());
      }
      manifest.gateways().stream()
          .filter(gateway -> gateway.name().equals(self))
          .forEach(gateway -> servers.add(gateway.rpc()));
    }
    // A spare may have got a replica since the spares were listed.
    return servers.stream().distinct().toList();
  }

  private synchronized List<Member> spares() {
    if (sparesExpire.passed()) {
      Set<Member> holders = new HashSet<>();
      IntStream.range(0, all.size()).forEach(group -> holders.addAll(manifest.replicas(group)));
      spares = manifest.shardNodes().stream().filter(node -> !holders.contains(node)).toList();
      sparesExpire = scheduler().after(Timing.SPARES_TRUSTED);
    }
    return spares;
  }
}
