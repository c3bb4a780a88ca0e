package reach.log;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.invariant;
import static reach.base.Checks.require;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.DistinctPairs;
import reach.cluster.Role;
import reach.manifest.ChangeRequest;
import reach.manifest.IdempotencyKey;
import reach.manifest.Outcome;
import reach.manifest.Verdict;
import reach.manifest.client.BlockPace;
import reach.manifest.client.ManifestClient;
import reach.runtime.Coalescer;
import reach.runtime.CommitDelay;
import reach.runtime.Host;
import reach.runtime.Retry;
import reach.sketch.Slicing;

/// Gathers a gateway's concurrent changes into blocks, and acknowledges each when its block is
/// durable and committed.
public final class BlockWriter {
  /// The largest batch, nearly twice what a million pairs can take.
  public static final int MAX_BATCH_BYTES = 32 << 20;

  /// A block this large is worth a commit of its own, and takes no further batch.
  private static final int FULL_BLOCK_BYTES = 4 << 20;

  /// The catalog may hold the block for up to 70 ms more.
  private static final Duration LONGEST_DELAY = Duration.ofMillis(50);

  private static final int MAX_BLOCKS_IN_FLIGHT = 8;
  private static final long MAX_HELD_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 10, MAX_BATCH_BYTES, 256 << 20);

  /// A block's requests, and its loads' segments, also travel in its commit. They count towards the
  /// block's size with these weights, which keeps the commit under the catalog's limit on a
  /// command.
  private static final int REQUEST_WEIGHT = 1024;

  private static final int SEGMENT_BYTE_WEIGHT = 8;

  /// One request, and the answer that its block's step leaves for it.
  private record Waiting(
      BlockParts parts,
      ChangeRequest request,
      BooleanSupplier senderHasGone,
      Deadline deadline,
      CompletableFuture<Saved> answer) {
    /// The catalog refuses a whole block for one request of a restore that has ended. A store would
    /// apply a deletion, which is in the shared part, before batches that were judged to come
    /// first.
    boolean goesAlone() {
      return request.needsOwnBlock()
          || request.effect() instanceof ChangeRequest.Restored
          || (request.effect() == null && parts.shared().length > 0);
    }
  }

  private final Host host;
  private final ManifestClient manifest;
  private final BlockSlicing slicing;
  private final BlockCommitter committer;
  private final Coalescer<Waiting, CompletableFuture<Saved>> blocks;
  private final CommitDelay sharing = new CommitDelay(LONGEST_DELAY);
  private final Timer appendTime;

  public BlockWriter(Host host, ManifestClient manifest) {
    this.host = host;
    this.manifest = manifest;
    slicing = new BlockSlicing(manifest, host.config().sharding());
    committer = new BlockCommitter(host, manifest);
    var limits = new Coalescer.Limits(MAX_BLOCKS_IN_FLIGHT, FULL_BLOCK_BYTES, MAX_HELD_BYTES);
    blocks = new Coalescer<>(host.scheduler(), "the log", limits, this::delay, this::write);
    appendTime = host.meters().timer("reach.ingest.append");
    Gauge.builder("reach.ingest.held.bytes", blocks, Coalescer::heldBytes).register(host.meters());
  }

  /// Saves a change whole, unless its key has been saved already. After a retryable refusal the
  /// change may still appear, whole.
  public Saved append(BlockParts parts, ChangeRequest request, Deadline deadline) {
    return append(parts, request, () -> false, deadline);
  }

  /// @param senderHasGone asked just before each commit, which is then made without this change. It
  ///   must not block.
  public Saved append(
      BlockParts parts, ChangeRequest request, BooleanSupplier senderHasGone, Deadline deadline) {
    require(
        parts.slices().length
            == Objects.<Slicing>requireNonNullElse(parts.pieces(), slicing.founding()).slices(),
        "a batch has a slice per group");
    if (parts.bytes() > MAX_BATCH_BYTES) {
      throw new Refusal(Reason.TOO_LARGE, "a batch takes at most " + MAX_BATCH_BYTES + " bytes");
    }
    var waiting =
        new Waiting(
            slicing.fit(parts), request, senderHasGone, deadline, new CompletableFuture<>());
    return manifest.whileServable(
        deadline,
        () -> {
          long first = manifest.requireRoom(request, deadline);
          if (first > 0) {
            return new Saved(first, true);
          }
          var answer = appendTime.record(() -> awaitBlock(waiting));
          return host.scheduler().get(requireNonNull(answer), deadline, "the log");
        });
  }

  private CompletableFuture<Saved> awaitBlock(Waiting waiting) {
    long bytes = waiting.parts().bytes();
    sharing.opened(bytes);
    try {
      return blocks.get(waiting, weight(waiting), waiting.deadline());
    } finally {
      sharing.closed(bytes);
    }
  }

  private static long weight(Waiting waiting) {
    long segmentBytes =
        waiting.request().effect() instanceof ChangeRequest.Stage stage
            ? stage.batch().segments().length + DistinctPairs.BYTES
            : 0;
    return waiting.parts().bytes() + REQUEST_WEIGHT + SEGMENT_BYTE_WEIGHT * segmentBytes;
  }

  private Duration delay(Duration sinceLastBlock, boolean full, Stream<Waiting> waiting) {
    if (manifest.backedUp()) {
      return Retry.SOON;
    }
    int gateways = manifest.layout().ring(Role.GATEWAY).size();
    Duration pace = full ? Duration.ZERO : BlockPace.of(gateways, manifest.logBlocks());
    return sinceLastBlock.compareTo(pace) < 0
        ? pace.minus(sinceLastBlock)
        : sharing.remaining(
            sinceLastBlock, waiting.mapToLong(each -> each.parts().bytes()).summaryStatistics());
  }

  /// Usually one block takes them all. Those that cannot share it, or whose block was rejected on
  /// account of another or of a holder that is draining or has restarted, go into the next.
  private List<CompletableFuture<Saved>> write(List<Waiting> all) {
    for (List<Waiting> next = nextBlock(all); !next.isEmpty(); next = nextBlock(all)) {
      try {
        commit(next);
      } catch (Refusal refusal) {
        // A trouble that may pass is the cluster's, and the later blocks would meet it too.
        List<Waiting> refused = refusal.reason().retryable() ? all : next;
        refused.forEach(waiting -> waiting.answer().completeExceptionally(refusal));
      }
    }
    return all.stream().map(Waiting::answer).toList();
  }

  /// The first unanswered request, and all that can share its block.
  private static List<Waiting> nextBlock(List<Waiting> all) {
    List<Waiting> open = all.stream().filter(waiting -> !waiting.answer().isDone()).toList();
    if (!open.isEmpty() && open.getFirst().goesAlone()) {
      return open.subList(0, 1);
    }
    var keys = new HashSet<UUID>();
    var block = new ArrayList<Waiting>();
    for (Waiting waiting : open) {
      IdempotencyKey key = waiting.request().key();
      if (!waiting.goesAlone()
          && Objects.equals(waiting.parts().pieces(), open.getFirst().parts().pieces())
          && (key == null || keys.add(key.name()))) {
        block.add(waiting);
      }
    }
    return block;
  }

  /// Refuses the requests whose senders have gone, and returns whether there were any.
  private static boolean refuseForsaken(List<Waiting> block) {
    List<Waiting> forsaken =
        block.stream().filter(each -> each.senderHasGone().getAsBoolean()).toList();
    var refusal = new Refusal(Reason.UNAVAILABLE, "the client closed its connection");
    forsaken.forEach(waiting -> waiting.answer().completeExceptionally(refusal));
    return !forsaken.isEmpty();
  }

  private void commit(List<Waiting> block) {
    Deadline latest =
        block.stream()
            .map(Waiting::deadline)
            .max(Comparator.comparing(Deadline::remaining))
            .orElseThrow();
    if (refuseForsaken(block)) {
      return;
    }
    Outcome outcome =
        committer
            .commit(
                block.stream().map(Waiting::parts).toList(),
                block.stream().map(Waiting::request).toList(),
                () -> !refuseForsaken(block),
                latest)
            .orElse(null);
    if (outcome == null) {
      return;
    }
    if (outcome.verdicts().isEmpty()) {
      invariant(outcome.number() > 0, "a batch would be acknowledged without a snapshot");
      block.forEach(waiting -> waiting.answer().complete(new Saved(outcome.number(), false)));
      return;
    }
    for (int i = 0; i < block.size(); i++) {
      Verdict verdict = outcome.verdicts().get(i);
      if (verdict.refused() != null) {
        block
            .get(i)
            .answer()
            .completeExceptionally(new Refusal(verdict.refused(), verdict.detail()));
      } else if (verdict.firstSnapshot() > 0) {
        block.get(i).answer().complete(new Saved(verdict.firstSnapshot(), true));
      }
    }
  }
}
