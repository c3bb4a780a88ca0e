package reach.gateway;

import static reach.base.Checks.require;

import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.change.Change;
import reach.gateway.JsonBody.Fields;
import reach.gateway.JsonBody.Ids;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.plan.Names;
import reach.plan.SizeQuery;
import reach.sketch.Sharding;

/// Serves `POST /v1/deletions`.
record DeletionRoute(Backend backend, Sharding sharding) {
  /// A prefix may not be empty, as it would delete everything.
  static final Fields DELETION =
      new Fields(Map.of("segments", new Ids(1, 0), "prefixes", new Ids(1, 0)));

  Reply delete(Exchange exchange) {
    var idempotency = new Idempotency(exchange.context());
    JsonBody body = idempotency.parseLists(exchange, DELETION);
    require(
        !body.ids("segments").isEmpty() || !body.ids("prefixes").isEmpty(),
        "name what to delete in segments or prefixes");
    var request = new ChangeRequest(idempotency.key(), null);
    Deadline deadline = exchange.deadline();
    long first = backend.manifest().judge(request, deadline).verdicts().getFirst().firstSnapshot();
    if (first > 0) {
      return Idempotency.reply(new Saved(first, true));
    }
    SizeQuery.Total total = backend.queries().total(matches(body, deadline), deadline);
    new ChangeSize(total.present().getLongCardinality(), total.pairs(), sharding)
        .check("the deletion");
    var parts = BlockParts.sharing(sharding.groups(), new Change.Delete(total.present().toArray()));
    return Idempotency.reply(backend.blocks().append(parts, request, deadline));
  }

  private RoaringBitmap matches(JsonBody body, Deadline deadline) {
    backend.dictionary().sync(deadline);
    Names names = backend.dictionary().names();
    RoaringBitmap matches =
        names
            .checkedBy(() -> deadline.check("the search by prefix"))
            .withPrefixes(body.ids("prefixes"))
            .clone();
    body.ids("segments").stream()
        .mapToInt(names::find)
        .filter(segment -> segment >= 0)
        .forEach(matches::add);
    return matches;
  }
}
