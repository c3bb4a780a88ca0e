package reach.shard;

import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.runtime.Host;
import reach.runtime.Loop;
import reach.runtime.Timing;
import reach.runtime.Versioned;
import reach.store.LookUps;

/// Repairs a group in which two replicas have looked up the same pair, and differ. Either may be
/// the wrong one, so a third is the *witness*. The one that it contradicts is retired, and is then
/// rebuilt as a damaged one is. The others may have taken its bits, so they begin a scrub.
///
/// While no witness answers, nothing is retired. A dispute is dropped once its snapshot has
/// expired.
final class Disputes {
  static final String WITNESS = "shard.witness";
  static final String OUTVOTED = "shard.outvoted";

  private static final Logger LOG = LoggerFactory.getLogger(Disputes.class);

  /// @param held whether this replica found the pair in the snapshot
  record Difference(String peer, long snapshot, LookUps.Pair pair, boolean held) {}

  /// What the caller found in a snapshot.
  record Finding(int group, long snapshot, LookUps.Pair pair, boolean held) {}

  private final Host host;
  private final int group;
  private final Supplier<List<Member>> keepers;
  private final GuardedStore store;
  private final ScrubSchedule scrubs;
  private final long openedAt;

  /// @param openedAt the snapshot that the store had when it was opened
  Disputes(
      Host host,
      int group,
      Supplier<List<Member>> keepers,
      GuardedStore store,
      ScrubSchedule scrubs,
      long openedAt) {
    this.host = host;
    this.group = group;
    this.keepers = keepers;
    this.store = store;
    this.scrubs = scrubs;
    this.openedAt = openedAt;
  }

  static void serve(Host host, IntFunction<Disputes> ofGroup) {
    host.serve(WITNESS, Finding.class, finding -> ofGroup.apply(finding.group).witness(finding));
    host.serve(OUTVOTED, Finding.class, finding -> ofGroup.apply(finding.group).concede(finding));
  }

  /// Settles a difference on a thread of its own.
  void open(Difference difference) {
    scrubs.suspect();
    var loop = new Loop(host.scheduler(), "dispute-" + group);
    store.onRetired(loop::stop);
    loop.start(
        () -> {
          if (settle(difference)) {
            loop.stop();
          }
          return Timing.CHECK_PERIOD;
        });
  }

  /// Says whether the dispute has ended.
  private boolean settle(Difference difference) {
    var finding = new Finding(group, difference.snapshot, difference.pair, difference.held);
    List<Member> members = keepers.get();
    var accused = members.stream().filter(each -> each.name().equals(difference.peer)).findAny();
    for (Member witness : members) {
      if (witness.name().equals(host.name()) || witness.name().equals(difference.peer)) {
        continue;
      }
      try {
        if (ask(witness, WITNESS, finding)) {
          accused.ifPresent(peer -> ask(peer, OUTVOTED, finding));
        } else {
          retire(finding);
        }
        return true;
      } catch (Refusal refusal) {
        if (refusal.reason() == Reason.SNAPSHOT_EXPIRED) {
          LOG.error(
              "Snapshot {} expired while {} still differed in it",
              finding.snapshot,
              difference.peer);
          return true;
        }
      }
    }
    return false;
  }

  private boolean ask(Member peer, String method, Finding finding) {
    Deadline deadline = host.scheduler().after(Timing.ATTEMPT_TIMEOUT);
    var reply = host.transport().call(peer.rpc(), method, Versioned.write(finding), deadline);
    return Versioned.read(host.scheduler().get(reply, deadline, peer.name()), Boolean.class);
  }

  /// Says whether this replica finds the same.
  private boolean witness(Finding finding) throws IOException {
    scrubs.suspect();
    return agreesWith(finding);
  }

  private boolean agreesWith(Finding finding) throws IOException {
    return store.use(open -> open.holds(finding.snapshot, finding.pair)) == finding.held;
  }

  /// Says whether it retired the replica. One that was opened after the look-up may be the
  /// replacement, so it is retired only if it is wrong too.
  private boolean concede(Finding finding) throws IOException {
    boolean wrong = openedAt <= finding.snapshot || !agreesWith(finding);
    if (wrong) {
      retire(finding);
    }
    return wrong;
  }

  private void retire(Finding finding) {
    store.markUnusable("two other replicas find other pairs in snapshot " + finding.snapshot);
  }
}
