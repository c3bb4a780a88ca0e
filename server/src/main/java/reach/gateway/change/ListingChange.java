package reach.gateway.change;

import java.util.function.Function;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Fence;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Backend;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;

/// A change that removes pairs from segments which it lists by number, though it means them by name
/// or prefix. A segment can be first named, and get pairs, between the listing and the commit.
///
/// So it goes behind a fence whose mark was read before the listing. A batch's names are committed
/// before the catalog hears of it, so any batch with names that the list lacks bars the change.
/// That then gets a turn, in which adds wait, and is listed again.
///
/// @param request of the kind `REMOVES`
public record ListingChange(BlockParts parts, ChangeRequest request) {
  public ListingChange unlessAddedSince(long mark) {
    return new ListingChange(parts, request.unlessAddedSince(mark));
  }

  /// @param listing catches up with the names, and makes the change from them
  public static Saved save(
      Supplier<ListingChange> listing,
      Backend backend,
      Idempotency idempotency,
      Deadline deadline) {
    Fence given = idempotency.request(null).fence();
    if (given != null) {
      // Its own sender's batches must bar it too.
      var fence = new Fence(given.seen(), given.began(), given.overtaken());
      ListingChange change = listing.get();
      return idempotency.append(change.parts, change.request.behind(fence), deadline);
    }
    for (int overtaken = 0; ; overtaken++) {
      long mark = backend.manifest().submit(new Command.Read(), deadline).number();
      ListingChange change = listing.get();
      ChangeRequest fenced =
          change.request.under(idempotency.anyKey()).behind(new Fence(mark, mark, overtaken));
      try {
        return idempotency.append(change.parts, fenced, deadline);
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.OVERTAKEN) {
          throw refusal;
        }
      }
    }
  }

  /// The same for one that chose these segments a while ago. If that left nothing open, it needs no
  /// fence.
  public static Saved save(
      ChosenSegments chosen,
      Function<RoaringBitmap, ListingChange> making,
      Backend backend,
      Idempotency idempotency,
      Deadline deadline) {
    if (chosen.selection().prefixes().isEmpty() && chosen.unknownIds().isEmpty()) {
      ListingChange change = making.apply(chosen.numbers());
      return idempotency.append(change.parts, change.request, deadline);
    }
    Supplier<ListingChange> listing =
        () -> making.apply(ChosenSegments.find(chosen.selection(), backend, deadline).numbers());
    return save(listing, backend, idempotency, deadline);
  }
}
