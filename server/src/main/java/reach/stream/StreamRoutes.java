package reach.stream;

import static reach.base.Checks.require;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reach.cluster.Address;
import reach.cluster.GroupSet;
import reach.cluster.Member;
import reach.manifest.GroupSets;
import reach.manifest.ManifestReader;
import reach.runtime.Hedger;
import reach.runtime.LongPoll;
import reach.runtime.Scheduler;
import reach.runtime.Timing;
import reach.runtime.Watermark;

/// Whom one node asks for steps. A solver asks a few groups itself, and many through a relay for
/// each section, which [Proxies] chooses.
public final class StreamRoutes {
  static final int MAX_DIRECT = 8;
  static final Duration REPLICA_DELAY = Duration.ofMillis(100);

  /// In snapshots, of which a full feed makes about 50 a second.
  private static final int FAR_BEHIND = 200;

  private final GroupSets founding;
  private final ManifestReader manifest;
  private final Hedger hedger;
  private final String self;
  private final Proxies proxies;

  /// @param self this node's name
  public StreamRoutes(GroupSets founding, ManifestReader manifest, Hedger hedger, String self) {
    this.founding = founding;
    this.manifest = manifest;
    this.hedger = hedger;
    this.self = self;
    proxies = new Proxies(manifest, hedger.scheduler(), self);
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
    GroupSet set = manifest.groupSets(founding).serving();
    return set.size() <= MAX_DIRECT
        ? Groups.of(set.section()).oneByOne()
        : proxies.of(set).relayedSections();
  }

  /// Which of the possible servers this node prefers, as a solver.
  int solverTurn() {
    return proxies.turnAtRelays();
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
      GroupSet set = manifest.groupSets(founding).find(group).orElse(founding.serving());
      proxies.of(set).spareRelay(section, turn).ifPresent(servers::addFirst);
    }
    Stream<Member> own = section.size() > 1 ? proxies.last() : Stream.empty();
    // A spare may have got a replica since the spares were listed.
    return Stream.concat(hedger.nearFirst(servers).stream(), own)
        .map(Member::rpc)
        .distinct()
        .toList();
  }
}
