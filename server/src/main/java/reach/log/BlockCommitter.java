package reach.log;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import reach.base.Deadline;
import reach.base.Reason;
import reach.manifest.Block;
import reach.manifest.BlockId;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Outcome;
import reach.manifest.client.ManifestClient;
import reach.runtime.Host;
import reach.runtime.Retry;

/// Takes one block through the three steps before an acknowledgement: it is synced on a
/// [quorum][Layout#quorum] of log nodes, committed in the catalog, and that commit is marked on
/// such a quorum.
final class BlockCommitter {

  /// After this long without news, the catalog's time is read again, lest a block be born too old.
  private static final Duration STALE_TIME = Duration.ofMillis(BlockId.COMMIT_WINDOW_MILLIS / 2);

  private final Host host;
  private final ManifestClient manifest;
  private final BlockPlacer placer;
  private final Counter committedBytes;
  private final Timer syncTime;
  private final Timer commitTime;

  BlockCommitter(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
    placer = new BlockPlacer(host, manifest);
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
    long viewVersion = manifest.layout().view().version();
    long epoch = manifest.progress().epoch();
    Block block = requireNonNull(syncTime.record(() -> placer.store(id, parts, deadline)));
    if (!wanted.getAsBoolean()) {
      return Optional.empty();
    }
    var commit = new Command.Commit(block, requests, viewVersion, epoch);
    Outcome outcome = requireNonNull(commitTime.record(() -> commitAndMark(commit, deadline)));
    if (outcome.verdicts().isEmpty()) {
      committedBytes.increment(block.bytes());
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
}
