package reach.gateway;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.expiry.DatedParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.LoadContents;

/// One attempt to commit a load.
///
/// @param emptied the segments that the load does not name, and that are to lose their pairs
/// @param resetsDays see [reach.expiry.Dating#commit]
record LoadCommit(
    CloseLoad closing, LoadContents contents, RoaringBitmap emptied, boolean resetsDays) {
  /// A commit may undo an add or a removal, and either may undo it.
  static ChangeRequest request(@Nullable CloseLoad closing, Idempotency idempotency) {
    return idempotency.request(closing, Kind.ADDS, Kind.REMOVES);
  }

  /// Makes an attempt again if the rules of expiry, the date or the load change meanwhile.
  static Saved retrying(Supplier<Saved> attempt, Backend backend, Deadline deadline) {
    while (true) {
      try {
        return attempt.get();
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.STALE) {
          throw refusal;
        }
        deadline.check("the load's last batch");
        backend.dating().expiry().read(deadline);
      }
    }
  }

  Saved append(Backend backend, Idempotency idempotency, Deadline deadline) {
    emptied.runOptimize();
    DatedParts dated =
        backend.dating().commit(closing.load(), contents, emptied, resetsDays, deadline);
    return idempotency.append(
        dated.parts(), request(closing, idempotency).on(dated.terms()), deadline);
  }
}
