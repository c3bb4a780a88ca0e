package reach.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import reach.api.BatchOption;
import reach.api.Erasure;
import reach.base.Deadline;
import reach.base.IdRules;
import reach.base.IdRules.Artifact;
import reach.base.Reason;
import reach.base.Refusal;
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

  /// IDs are held to a batch's rules, with the same waivers, so any that was loaded can be erased.
  Reply erase(Exchange exchange) {
    var idempotency =
        new Idempotency(
            exchange,
            backend,
            BatchOption.VERBATIM_IDS.parameter(),
            BatchOption.PADDED_IDS.parameter());
    IdRules rules = BatchOptions.idRules(exchange);
    List<String> households = idempotency.parseLists(ERASURE).ids("households");
    require(!households.isEmpty(), "households must list at least one ID");
    Saved saved =
        idempotency.append(
            BlockParts.of(
                ErasureSlices.of(
                    rules == null ? households : spellings(households, rules), sharding)),
            idempotency.request(new ChangeRequest.Erase()),
            exchange.deadline());
    return Idempotency.reply(saved, new Erasure(ids.idOf(saved.snapshot()), saved.snapshot()));
  }

  /// Refuses an ID that a tool seems to have changed, as it would erase nobody. A digest or UUID is
  /// erased in both cases, since the cluster may hold either.
  private static List<String> spellings(List<String> households, IdRules rules) {
    List<String> spellings = new ArrayList<>();
    for (int at = 0; at < households.size(); at++) {
      String id = households.get(at);
      byte[] bytes = id.getBytes(UTF_8);
      Artifact artifact = rules.inHousehold(bytes, 0, bytes.length);
      if (artifact != null && artifact != Artifact.MIXED_CASE) {
        throw new Refusal(
            Reason.MALFORMED,
            "households[%d]: %s; if it was loaded like that, add verbatim_ids=true to the request"
                .formatted(at, artifact.describe("household", id)));
      }
      Stream.of(id, IdRules.foldDigest(id), IdRules.raiseDigest(id))
          .distinct()
          .forEach(spellings::add);
    }
    return spellings;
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
