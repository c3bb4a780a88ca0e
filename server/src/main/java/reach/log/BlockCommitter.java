package reach.log;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
import reach.wire.FormatLevel;

/// Takes one block through the three steps before an acknowledgement: it is synced on a
/// [quorum][Layout#quorum] of log nodes, committed in the catalog, and that commit is marked on
/// such a quorum.
final class BlockCommitter {

  /// After this long without news, the catalog's time is read again, lest a block be born too old.
  private static final Duration STALE_TIME = Duration.ofMillis(BlockId.COMMIT_WINDOW_MILLIS / 2);

  /// A synced block, with what the catalog needs to tell whether its holders still count.
  private record Stored(Block block, long viewVersion, long epoch) {}

  /// The blocks of changes that were overtaken, for as long as a repeat holds the same parts. Where
  /// several feeds add and remove, most are. See journal/overtaken-blocks.md.
  private final Cache<BlockParts, Stored> overtaken =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private final Host host;
  private final ManifestClient manifest;
  private final BlockPlacer placer;
  private final Counter committedBytes;
  private final Timer syncTime;
  private final Timer commitTime;

  BlockCommitter(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
    placer = new BlockPlacer(host, manifest, LogNode.PUT);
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
      List<BlockParts> parts,
      List<ChangeRequest> requests,
      BooleanSupplier wanted,
      Deadline deadline) {
    return Retry.until(
        host.scheduler(),
        deadline,
        Retry.SOON,
        Reason.STALE::equals,
        () -> commitOnce(parts, requests, wanted, deadline));
  }

  private Optional<Outcome> commitOnce(
      List<BlockParts> parts,
      List<ChangeRequest> requests,
      BooleanSupplier wanted,
      Deadline deadline) {
    if (manifest.leaderSilence().compareTo(STALE_TIME) > 0) {
      manifest.head(deadline);
    }
    boolean mayRepeat =
        parts.size() == 1
            && requests.getFirst().fence() != null
            && manifest.layout().view().level() >= FormatLevel.THIRD;
    // It is taken out, since a block whose fate is unknown must not be offered for another request.
    Stored earlier = mayRepeat ? overtaken.asMap().remove(parts.getFirst()) : null;
    Stored stored = earlier != null && isYoung(earlier.block) ? earlier : store(parts, deadline);
    if (!wanted.getAsBoolean()) {
      return Optional.empty();
    }
    Long attempt = mayRepeat ? host.scheduler().randomLong() : null;
    var commit =
        new Command.Commit(
            stored.block, atPresentLevel(requests), stored.viewVersion, stored.epoch, attempt);
    Outcome outcome = requireNonNull(commitTime.record(() -> commitAndMark(commit, deadline)));
    if (outcome.verdicts().isEmpty()) {
      committedBytes.increment(stored.block.bytes());
    } else if (mayRepeat && outcome.verdicts().getFirst().refused() == Reason.OVERTAKEN) {
      overtaken.put(parts.getFirst(), stored);
    }
    return Optional.of(outcome);
  }

  /// Call it once the block is stored. If the level then rises before the commit, the catalog
  /// rejects the block, and the next one has the summaries.
  private List<ChangeRequest> atPresentLevel(List<ChangeRequest> requests) {
    return manifest.layout().view().level() >= FormatLevel.THIRD
        ? requests
        : requests.stream().map(request -> request.summedUpAs(null)).toList();
  }

  private boolean isYoung(Block block) {
    return manifest.progress().timeMillis() - block.id().bornMillis() < STALE_TIME.toMillis();
  }

  private Stored store(List<BlockParts> parts, Deadline deadline) {
    var id = new BlockId(manifest.progress().timeMillis(), host.scheduler().randomLong());
    long viewVersion = manifest.layout().view().version();
    long epoch = manifest.progress().epoch();
    BlockParts joined = BlockParts.join(parts);
    Block block = requireNonNull(syncTime.record(() -> placer.store(id, joined, deadline)));
    return new Stored(block, viewVersion, epoch);
  }

  /// Without the mark, voters that are restored from backups could forget the commit unnoticed. A
  /// rejection needs it too: it may acknowledge a first attempt whose gateway died before marking.
  private Outcome commitAndMark(Command.Commit commit, Deadline deadline) {
    Outcome outcome = manifest.submit(commit, deadline);
    manifest.markCommits(deadline);
    return outcome;
  }
}
