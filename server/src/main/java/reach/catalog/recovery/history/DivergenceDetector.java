package reach.catalog.recovery.history;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.catalog.Lineage;
import reach.catalog.LogPosition;
import reach.catalog.voter.Voter;
import reach.cluster.VoterSet;
import reach.manifest.History;
import reach.manifest.Layout;
import reach.runtime.Scheduler;

/// On the catalog's leader, compares what each node has seen with what the catalog has committed.
///
/// A node that was away while the voters began a new era can prove afterwards that they lost
/// commits. The catalog then refuses all clients, for as long as that node keeps repeating its
/// claim.
final class DivergenceDetector {
  /// A [Request] in, [Reply] out. Answered by the leader, or by a voter that knows of a loss.
  static final String METHOD = "history.poll";

  /// What to tell a node that cannot follow the catalog, unless its replicas are known to be spare.
  static final String KEEP_DATA =
      "Keep its data folder, which may hold the last copy of some shards. Start the other nodes, or restore the voters' disks from a later copy.";

  private static final Duration DIVERGENCE_LASTS = Duration.ofSeconds(10);

  /// A node's poll. It names the node only in a claim, so that deputies can answer equal polls with
  /// one call.
  ///
  /// @param history empty if the node follows none
  /// @param promised the node's promise if it is for a later era than its own, or 0
  /// @param claim present if the last reply did not include all that the node has seen
  record Request(String history, long era, long promised, @Nullable Claim claim) {}

  record Claim(String node, LogPosition seen) {}

  /// @param survivor a node that remembers a history, while the catalog has none
  /// @param lineage as far as it concerns the asker; absent if the catalog is not open yet
  /// @param loss why the catalog has halted
  /// @param servable whether every group is known to have a replica on the nodes that follow the
  ///   catalog, so that a node which cannot follow it holds no last copy
  /// @param voters absent while they are the founders, or the catalog is not open
  record Reply(
      @Nullable History history,
      @Nullable String survivor,
      @Nullable Lineage lineage,
      @Nullable String loss,
      boolean servable,
      @Nullable VoterSet voters) {}

  private record Divergence(String cause, Deadline until) {}

  private final Scheduler scheduler;
  private final Voter voter;
  private final LossRecorder losses;
  private final BooleanSupplier commitRead;
  private final BooleanSupplier servable;
  private final Predicate<String> wasRetired;
  private volatile @Nullable Divergence divergence;

  /// @param commitRead says whether this voter could commit an entry
  DivergenceDetector(
      Scheduler scheduler,
      Voter voter,
      LossRecorder losses,
      BooleanSupplier commitRead,
      BooleanSupplier servable,
      Predicate<String> wasRetired) {
    this.wasRetired = wasRetired;
    this.servable = servable;
    this.scheduler = scheduler;
    this.voter = voter;
    this.losses = losses;
    this.commitRead = commitRead;
  }

  Optional<String> divergence() {
    return Optional.ofNullable(divergence).filter(d -> !d.until().passed()).map(Divergence::cause);
  }

  /// @param marked the set of voters on this node's disk, which may lag behind the layout's
  Reply answer(Request request, History history, Layout layout, @Nullable VoterSet marked) {
    Claim claim = request.claim();
    if (claim != null
        && !history.includes(request.history())
        && layout.member(claim.node()).isEmpty()
        && !wasRetired.test(claim.node())) {
      divergence =
          new Divergence(
              "the catalog has lost its data: it started afresh while %s, which holds some of the cluster's, was away. Restore the voters' disks. Only if that data is not wanted, stop the node and move its data folder away."
                  .formatted(claim.node()),
              scheduler.after(DIVERGENCE_LASTS));
    }
    if (history.id().equals(request.history())) {
      if (claim != null) {
        check(claim);
      } else {
        // The node may have promised an era to voters that then restarted and never began it. It
        // would refuse all marks until the catalog passes that era.
        voter.overtake(request.promised());
      }
    }
    Lineage lineage = voter.lineage().concerning(request.era());
    return new Reply(
        history,
        null,
        lineage,
        divergence().orElse(null),
        servable.getAsBoolean(),
        request.history().isEmpty() ? layout.view().voters() : marked);
  }

  private void check(Claim claim) {
    // The read proves that this voter still leads. Otherwise the node may merely have seen its
    // successor's entries.
    if (!commitRead.getAsBoolean()) {
      throw new Refusal(Reason.UNAVAILABLE, "the catalog has no leader yet");
    }
    if (!voter.lineage().includes(claim.seen())) {
      String cause =
          "the catalog has lost commits that %s has seen: it went on from old disks while that node was away. %s"
              .formatted(
                  claim.node(),
                  servable.getAsBoolean()
                      ? "To accept the loss, stop the node, move its data folder away and start it."
                      : KEEP_DATA);
      divergence = new Divergence(cause, scheduler.after(DIVERGENCE_LASTS));
      losses.keep(claim.seen());
    }
  }
}
