package reach.log;

import static reach.base.Checks.invariant;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.Layout;
import reach.manifest.client.ManifestClient;
import reach.rpc.StallClock;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Retry;
import reach.runtime.Timing;

/// Syncs a block on a [quorum][Layout#quorum] of log nodes.
///
/// Each writer has its own place in the ring of log nodes and uses the three that follow, so the
/// load is even and there are few distinct triples. Later ones stand in for any that is slow.
///
/// @param method [LogNode#PUT] or [LogNode#PUT_IN_RESERVE]
record BlockPlacer(Host host, ManifestClient manifest, String method) {
  /// Beyond these, a write that nobody takes would only spread its load over the cluster.
  private static final int MAX_CANDIDATES = 8;

  /// How fast one block moves when it shares saturated log nodes with many others.
  private static final int CONGESTED_BYTES_PER_MILLI = 1_000;

  /// A block of this size goes to the quickest three of the next few log nodes.
  private static final int BULK_BYTES = 2 << 20;

  private static final int BULK_CHOICES = 6;

  Block store(BlockId id, BlockParts parts, Deadline deadline) {
    byte[] bytes = BlockFormat.encode(id, parts);
    int checksum = BlockFormat.header(bytes, host.config().sharding().groups()).checksum();
    return new Block(id, checksum, bytes.length, store(bytes, deadline));
  }

  private List<String> store(byte[] block, Deadline deadline) {
    try {
      return Retry.until(
          host.scheduler(),
          deadline,
          Retry.LATER,
          Reason.UNAVAILABLE::equals,
          () -> storeOnce(block, deadline));
    } catch (Refusal refusal) {
      throw new Refusal(
          refusal.reason() == Reason.OVERLOADED ? Reason.OVERLOADED : Reason.UNAVAILABLE,
          "fewer than %s can take a block: %s"
              .formatted(manifest.layout().quorum(Role.LOG).describe("log"), refusal.detail()));
    }
  }

  private List<String> storeOnce(byte[] block, Deadline deadline) {
    Layout layout = manifest.currentLayout(deadline);
    // A commit that cannot be marked would stop plans too.
    manifest.endNotice(Set.of(), deadline.atMost(Timing.ATTEMPT_TIMEOUT));
    Quorum quorum = layout.quorum(Role.LOG);
    Duration delay = LogNode.hedgeDelay(block.length);
    // In a bulk load, large blocks queue for seconds. Copying or resending them then would
    // leave the log nodes with nothing but wasted work.
    long queueing = block.length / CONGESTED_BYTES_PER_MILLI;
    Duration maxDelay = Timing.MAX_HEDGE_DELAY.plusMillis(queueing);
    Deadline attempt = StallClock.within(deadline, Timing.ATTEMPT_TIMEOUT.plusMillis(3 * queueing));
    var call = new Hedger.Call(method, block, delay, maxDelay, attempt);
    List<Member> holders = host.hedger().callQuorum(candidates(layout, block.length), quorum, call);
    invariant(quorum.isMetBy(holders), "a block has too few copies to commit");
    return holders.stream().map(Member::name).toList();
  }

  /// The log nodes in ring order from this writer's place. One from each failure domain comes
  /// first, and slow or silent nodes come last.
  private List<Member> candidates(Layout layout, int blockBytes) {
    List<Member> ring = layout.logsFor(host.config().self());
    if (blockBytes >= BULK_BYTES) {
      // Otherwise a bulk load would go at the pace of the slowest log node.
      var near = ring.subList(0, Math.min(ring.size(), BULK_CHOICES));
      Collections.copy(near, host.hedger().quickestFirst(LogNode.PUT, near));
    }
    List<Member> spread =
        domainsInTurn(host.hedger().healthyFirst(LogNode.PUT, manifest.silentLast(ring)));
    // The leader's silent nodes may be the only ones in another domain, and within this one's
    // reach.
    return Stream.concat(
            manifest.silentLast(spread).stream().limit(MAX_CANDIDATES),
            spread.stream().limit(Layout.COPIES))
        .distinct()
        .toList();
  }

  /// The first node of each domain, then the second of each, and so on. So a large domain cannot
  /// crowd the others out of the candidates.
  private static List<Member> domainsInTurn(List<Member> logs) {
    var counts = new HashMap<String, Integer>();
    var turns = new HashMap<Member, Integer>();
    logs.forEach(log -> turns.put(log, counts.merge(log.domain(), 1, Integer::sum)));
    return logs.stream().sorted(Comparator.comparing(log -> turns.getOrDefault(log, 0))).toList();
  }
}
