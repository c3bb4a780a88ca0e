package reach.log;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.invariant;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.cluster.Quorum;
import reach.cluster.Role;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Layout;
import reach.manifest.Outcome;
import reach.manifest.client.ManifestClient;
import reach.rpc.StallClock;
import reach.runtime.Hedger;
import reach.runtime.Host;
import reach.runtime.Retry;
import reach.runtime.Timing;

/// Takes one block through the three steps before an acknowledgement: it is synced on a
/// [quorum][Layout#quorum] of log nodes, committed in the catalog, and that commit is marked on
/// such a quorum.
///
/// Each gateway has its own place in the ring of log nodes and uses the three that follow, so the
/// load is even and there are few distinct triples. Later ones stand in for any that is slow.
final class BlockCommitter {

  /// After this long without news, the catalog's time is read again, lest a block be born too old.
  private static final Duration STALE_TIME = Duration.ofMillis(BlockId.COMMIT_WINDOW_MILLIS / 2);

  /// Beyond these, a write that nobody takes would only spread its load over the cluster.
  private static final int MAX_CANDIDATES = 8;

  /// How fast one block moves when it shares saturated log nodes with many others.
  private static final int CONGESTED_BYTES_PER_MILLI = 1_000;

  /// A block of this size goes to the quickest three of the next few log nodes.
  private static final int BULK_BYTES = 2 << 20;

  private static final int BULK_CHOICES = 6;

  private final Host host;
  private final ManifestClient manifest;
  private final Counter committedBytes;
  private final Timer syncTime;
  private final Timer commitTime;

  BlockCommitter(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
    committedBytes = host.meters().counter("reach.ingest.committed.bytes");
    syncTime = host.meters().timer("reach.ingest.sync");
    commitTime = host.meters().timer("reach.ingest.commit");
  }

  /// Returns the block's snapshot, or the verdicts that rejected it. A block that took too long to
  /// commit may have been deleted as garbage, so the catalog refuses it as `STALE`, and it is
  /// written again under a new id.
  ///
  /// @param wanted asked once the block is stored. If it says no, the result is empty.
  Optional<Outcome> commit(
      BlockParts parts, List<ChangeRequest> requests, BooleanSupplier wanted, Deadline deadline) {
    return Retry.until(
        host.scheduler(),
        deadline,
        Retry.SOON,
        Reason.STALE::equals,
        () -> commitOnce(parts, requests, wanted, deadline));
  }

  private Optional<Outcome> commitOnce(
      BlockParts parts, List<ChangeRequest> requests, BooleanSupplier wanted, Deadline deadline) {
    if (manifest.leaderSilence().compareTo(STALE_TIME) > 0) {
      manifest.head(deadline);
    }
    var id = new BlockId(manifest.progress().timeMillis(), host.scheduler().randomLong());
    byte[] bytes = BlockFormat.encode(id, parts);
    int checksum = BlockFormat.header(bytes, parts.slices().length).checksum();
    long viewVersion = manifest.layout().view().version();
    long epoch = manifest.progress().epoch();
    List<String> holders = requireNonNull(syncTime.record(() -> store(bytes, deadline)));
    if (!wanted.getAsBoolean()) {
      return Optional.empty();
    }
    var commit =
        new Command.Commit(
            new Block(id, checksum, bytes.length, holders), requests, viewVersion, epoch);
    Outcome outcome = requireNonNull(commitTime.record(() -> commitAndMark(commit, deadline)));
    if (outcome.verdicts().isEmpty()) {
      committedBytes.increment(bytes.length);
    }
    return Optional.of(outcome);
  }

  /// Without the mark, voters that are restored from backups could forget the commit unnoticed. A
  /// rejection needs it too: it may acknowledge a first attempt whose gateway died before marking.
  private Outcome commitAndMark(Command.Commit commit, Deadline deadline) {
    Outcome outcome = manifest.submit(commit, deadline);
    manifest.markCommits(deadline);
    return outcome;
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
    Quorum quorum = layout.quorum(Role.LOG);
    Duration delay = LogNode.hedgeDelay(block.length);
    // In a bulk load, large blocks queue for seconds. Copying or resending them then would
    // leave the log nodes with nothing but wasted work.
    long queueing = block.length / CONGESTED_BYTES_PER_MILLI;
    Duration maxDelay = Timing.MAX_HEDGE_DELAY.plusMillis(queueing);
    Deadline attempt = StallClock.within(deadline, Timing.ATTEMPT_TIMEOUT.plusMillis(3 * queueing));
    var call = new Hedger.Call(LogNode.PUT, block, delay, maxDelay, attempt);
    List<Member> holders = host.hedger().callQuorum(candidates(layout, block.length), quorum, call);
    invariant(quorum.isMetBy(holders), "a block has too few copies to commit");
    return holders.stream().map(Member::name).toList();
  }

  /// The log nodes in ring order from this gateway's place. One from each failure domain comes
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
