package reach.gateway.removal;

import java.util.Map;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Selection;
import reach.base.Deadline;
import reach.change.Change;
import reach.gateway.change.ChangeSize;
import reach.gateway.change.ChosenSegments;
import reach.gateway.change.Idempotency;
import reach.gateway.change.LargeChanges;
import reach.gateway.change.ListingChange;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.Reply;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.Outcome;
import reach.plan.SizeQuery;
import reach.sketch.Sharding;

/// Serves `POST /v1/deletions`.
public record DeletionRoute(Backend backend, Sharding sharding, LargeChanges large) {
  public static final Fields DELETION =
      new Fields(Map.of("segments", ChosenSegments.LIST, "prefixes", ChosenSegments.LIST));

  public Reply delete(Exchange exchange) {
    var idempotency = new Idempotency(exchange, backend, ChosenSegments.KNOWN_ONLY);
    boolean knownOnly = ChosenSegments.knownOnly(exchange);
    Selection selection = ChosenSegments.selectionIn(idempotency.parseLists(DELETION), "delete");
    ChosenSegments.reserve(selection.prefixes(), backend, exchange);
    return Idempotency.reply(
        idempotency.settled(() -> delete(selection, knownOnly, idempotency, exchange.deadline())));
  }

  /// A segment can get its first pairs until the deletion commits, so empty ones are listed too.
  private Saved delete(
      Selection selection, boolean knownOnly, Idempotency idempotency, Deadline deadline) {
    ChangeRequest request = idempotency.request(null, ChangeRequest.Kind.REMOVES);
    Runnable checks = () -> measure(find(selection, knownOnly, deadline), deadline);
    Outcome judged = idempotency.judge(request, checks, deadline);
    long first = judged.verdicts().getFirst().firstSnapshot();
    if (first > 0) {
      return new Saved(first, true);
    }
    ChosenSegments chosen = find(selection, knownOnly, deadline);
    Function<RoaringBitmap, ListingChange> deleting =
        matches -> {
          matches.runOptimize();
          return new ListingChange(
              BlockParts.sharing(sharding.groups(), new Change.Delete(matches)), request);
        };
    ChangeSize size = measure(chosen, deadline);
    idempotency.sumUp(
        new ChangeSummary(
            "delete", ChosenSegments.prefixesOf(selection), size.segments(), size.pairs(), null));
    return large.inTurn(
        size,
        idempotency,
        deadline,
        () -> ListingChange.save(chosen, deleting, backend, idempotency, deadline));
  }

  private ChosenSegments find(Selection selection, boolean knownOnly, Deadline deadline) {
    ChosenSegments chosen = ChosenSegments.find(selection, backend, deadline);
    if (knownOnly) {
      chosen.refuseUnknown("deleted");
    }
    return chosen;
  }

  /// How many pairs the segments have. It refuses too many.
  private ChangeSize measure(ChosenSegments chosen, Deadline deadline) {
    SizeQuery.Total total = backend.queries().total(chosen.numbers(), deadline);
    var size =
        new ChangeSize(
            total.present().getLongCardinality(), total.pairs(), backend.largestGroups());
    size.check("the deletion");
    return size;
  }
}
