package reach.gateway.change;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Selection;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.expiry.DatedParts;
import reach.expiry.LoadRules;
import reach.gateway.http.Backend;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.LoadContents;

/// One attempt to commit a load.
///
/// @param emptied those of these segments that the load does not name lose their pairs
/// @param resetsDays see [reach.expiry.Dating#commit]
public record LoadCommit(
    CloseLoad closing,
    LoadContents contents,
    LoadRules rules,
    Selection emptied,
    boolean resetsDays) {
  /// The segments under a load's prefix, if it has one.
  public static Selection emptiedBy(LoadContents contents) {
    String prefix = contents.prefix();
    return prefix == null ? Selection.NONE : new Selection(List.of(prefix), List.of());
  }

  /// A commit may undo an add or a removal, and either may undo it.
  public static ChangeRequest request(@Nullable CloseLoad closing, Idempotency idempotency) {
    return idempotency.request(closing, Kind.ADDS, Kind.REMOVES);
  }

  /// Makes an attempt again if the rules of expiry, the date or the load change meanwhile.
  public static Saved retrying(Supplier<Saved> attempt, Deadline deadline) {
    while (true) {
      try {
        return attempt.get();
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.STALE) {
          throw refusal;
        }
        deadline.check("the load's last batch");
      }
    }
  }

  public Saved append(Backend backend, Idempotency idempotency, Deadline deadline) {
    return ListingChange.save(
        ChosenSegments.find(emptied, backend, deadline),
        chosen -> emptying(chosen, backend, idempotency),
        backend,
        idempotency,
        deadline);
  }

  /// By the names that are committed now.
  public ListingChange listed(Backend backend, Idempotency idempotency, Deadline deadline) {
    return emptying(
        ChosenSegments.find(emptied, backend, deadline).numbers(), backend, idempotency);
  }

  private ListingChange emptying(RoaringBitmap chosen, Backend backend, Idempotency idempotency) {
    RoaringBitmap unnamed = RoaringBitmap.andNot(chosen, contents.readSegments());
    unnamed.runOptimize();
    DatedParts dated = backend.dating().commit(closing.load(), rules, unnamed, resetsDays);
    return new ListingChange(dated.parts(), request(closing, idempotency).on(dated.terms()));
  }
}
