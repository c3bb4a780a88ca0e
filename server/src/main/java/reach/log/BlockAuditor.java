package reach.log;

import static reach.base.Checks.broken;
import static reach.log.BlockFormat.check;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.manifest.Audit;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Timing;
import reach.runtime.Versioned;

/// Keeps a log node's files in step with the manifest: it deletes garbage, checks what remains, and
/// copies what is missing or damaged from the other holders. One thread calls [#step].
///
/// An erasure counts as purged once every log node's [#oldestMillis] is past it. An audit that is
/// out of date could then bring an older block back, by listing it as missing. So before any copy
/// the auditor resets that time to 0, reads the catalog again, and skips the blocks of which the
/// log keeps nothing. Every block from before a purged erasure is among those.
final class BlockAuditor {
  private static final Logger LOG = LoggerFactory.getLogger(BlockAuditor.class);
  private static final Duration REPAIR_TURN = Duration.ofSeconds(5);
  private static final long SCRUB_BYTES_PER_STEP = 4 << 20;
  private static final long REPAIR_BYTES_PER_MILLI = 64 << 10;

  /// An audit costs the catalog time for each block, so a long log is audited less often.
  private static final int BLOCKS_PER_MILLI_OF_REST = 2;

  /// The result of the last audit.
  ///
  /// @param epoch the manifest's at that audit; 0 before the first
  /// @param lacking the snapshots of the missing blocks, or of the first of them if they are many
  record Findings(long epoch, int missing, Set<Long> lacking) {}

  private final Host host;
  private final ManifestClient manifest;
  private final BlockFiles files;
  private final BlockFetcher fetcher;
  private final ArrayDeque<BlockId> toScrub = new ArrayDeque<>();
  private volatile long oldestMillis;
  private volatile long spareBytes;
  private volatile Findings findings = new Findings(0, 0, Set.of());

  BlockAuditor(Host host, ManifestClient manifest, BlockFiles files, BlockFetcher fetcher) {
    this.host = host;
    this.manifest = manifest;
    this.files = files;
    this.fetcher = fetcher;
  }

  Findings findings() {
    return findings;
  }

  /// No block that was born before this time is here, or on its way.
  long oldestMillis() {
    return oldestMillis;
  }

  long spareBytes() {
    return spareBytes;
  }

  Duration step() throws IOException {
    spareBytes = files.spareBytes();
    Audit.Request found = files.inventory(host.name());
    List<BlockId> present = found.sound();
    Stream.concat(present.stream(), found.damaged().stream())
        .filter(files::isUnchecked)
        .forEach(this::adopt);
    scrub(present);
    Audit.Request inventory = files.inventory(host.name());
    byte[] reply =
        manifest.askLeader(
            Audit.METHOD,
            Versioned.write(inventory),
            host.scheduler().afterStall(Timing.LONG_TIMEOUT));
    Audit audit = Versioned.read(reply, Audit.class);
    for (BlockId garbage : audit.garbage()) {
      files.delete(garbage);
    }
    if (publish(audit) == 0) {
      oldestMillis = files.oldestMillis(manifest.progress().barredBeforeMillis());
      return Timing.CHECK_PERIOD.plusMillis(present.size() / BLOCKS_PER_MILLI_OF_REST);
    }
    oldestMillis = 0;
    manifest.head(host.scheduler().after(Timing.LONG_TIMEOUT));
    Deadline turn = host.scheduler().after(REPAIR_TURN);
    int before = findings.missing();
    for (Audit.Missing missing : audit.missing()) {
      Block block = missing.block();
      boolean kept = missing.snapshot() > manifest.progress().keptAfter();
      if (kept && !files.isSound(block.id()) && !turn.passed()) {
        try {
          copy(block);
        } catch (IOException | Refusal failure) {
          // One block that cannot be had must not hold up the others.
          LOG.debug("a block stays missing for now", failure);
        }
      }
    }
    return publish(audit) < before ? Timing.RETRY_PERIOD : Timing.CHECK_PERIOD;
  }

  /// A block in a newer format stops the node, which must neither count it as a copy nor replace
  /// it.
  private void adopt(BlockId id) {
    try {
      files.adopt(id);
    } catch (Refusal unusable) {
      if (unusable.reason() == Reason.MISMATCH) {
        throw broken(unusable.detail() + ". Run the build that wrote it");
      }
      // Damage is remembered, and the next audit has it repaired.
    }
  }

  /// Blocks written since the inventory, or copied since the audit, are not missing.
  private int publish(Audit audit) {
    Set<Long> lacking =
        audit.missing().stream()
            .filter(missing -> !files.isSound(missing.block().id()))
            .map(Audit.Missing::snapshot)
            .collect(Collectors.toCollection(TreeSet::new));
    int arrived = audit.missing().size() - lacking.size();
    findings = new Findings(audit.epoch(), audit.missingCount() - arrived, lacking);
    return findings.missing();
  }

  private void scrub(List<BlockId> present) {
    if (toScrub.isEmpty()) {
      toScrub.addAll(present);
    }
    for (long bytes = 0; bytes < SCRUB_BYTES_PER_STEP && !toScrub.isEmpty(); ) {
      try {
        bytes += Math.max(16 << 10, files.verify(toScrub.remove()));
      } catch (Refusal deletedOrDamaged) {
        // Damage is remembered, and the next audit has it repaired.
      }
    }
  }

  private void copy(Block block) throws IOException {
    int groups = host.config().sharding().groups();
    byte[] bytes = fetcher.copy(block, host.scheduler().afterStall(Timing.LONG_TIMEOUT));
    check(BlockFormat.header(bytes, groups).checksum() == block.checksum(), "a copy differs");
    files.repair(bytes);
    host.scheduler().pause(Duration.ofMillis(bytes.length / REPAIR_BYTES_PER_MILLI));
  }
}
