package reach.gateway;

import static reach.base.Checks.require;

import java.util.List;
import java.util.Map;
import reach.api.Erasure;
import reach.base.Deadline;
import reach.change.ErasureSlices;
import reach.gateway.JsonBody.Fields;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.Command;
import reach.manifest.Outcome;
import reach.sketch.Sharding;

/// Erases households, and tells when their pairs have left every disk.
record ErasureRoutes(Backend backend, Sharding sharding, ChangeIds ids) {
  static final Fields ERASURE = new Fields(Map.of("households", new JsonBody.Ids(1, 0)));

  /// IDs are taken as written, since any that was ever loaded must be erasable.
  Reply erase(Exchange exchange) {
    var idempotency = new Idempotency(exchange, backend);
    List<String> households = idempotency.parseLists(ERASURE).ids("households");
    require(!households.isEmpty(), "households must list at least one ID");
    Saved saved =
        idempotency.append(
            BlockParts.of(ErasureSlices.of(households, sharding)),
            idempotency.request(new ChangeRequest.Erase()),
            exchange.deadline());
    return Idempotency.reply(saved, new Erasure(ids.idOf(saved.snapshot()), saved.snapshot()));
  }

  Reply status(Exchange exchange) {
    String id = exchange.context().pathParam("id");
    Deadline deadline = exchange.deadline();
    long snapshot = ids.snapshotOf(id, deadline);
    Outcome purged = backend.manifest().submit(new Command.ReadPurged(), deadline);
    if (snapshot > purged.progress().snapshot()) {
      throw ids.notFound(id);
    }
    return Reply.ok(Map.of("purged", snapshot <= purged.number()));
  }
}
