package reach.gateway;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.change.Change;
import reach.gateway.JsonBody.Fields;
import reach.gateway.JsonBody.Ids;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.Outcome;
import reach.names.NameList;
import reach.plan.Names;
import reach.plan.SizeQuery;
import reach.sketch.Sharding;

/// Serves `POST /v1/deletions`.
record DeletionRoute(Backend backend, Sharding sharding) {
  /// A prefix may not be empty, as it would delete everything.
  static final Fields DELETION =
      new Fields(Map.of("segments", new Ids(1, 0), "prefixes", new Ids(1, 0)));

  private static final String KNOWN_ONLY = "known_only";

  Reply delete(Exchange exchange) {
    var idempotency = new Idempotency(exchange, backend, KNOWN_ONLY);
    boolean knownOnly =
        exchange.context().queryParam(KNOWN_ONLY) == null
            || BatchOptions.isOn(KNOWN_ONLY, exchange);
    JsonBody body = idempotency.parseLists(DELETION);
    require(
        !body.ids("segments").isEmpty() || !body.ids("prefixes").isEmpty(),
        "name what to delete in segments or prefixes");
    return Idempotency.reply(
        idempotency.settled(() -> delete(body, knownOnly, idempotency, exchange.deadline())));
  }

  /// A segment can get its first pairs until the deletion commits, so empty ones are listed too. A
  /// name that has no number cannot be. The deletion then holds only if no pairs come meanwhile,
  /// and otherwise it numbers the name and tries again.
  private Saved delete(
      JsonBody body, boolean knownOnly, Idempotency idempotency, Deadline deadline) {
    ChangeRequest request = idempotency.request(null, ChangeRequest.Kind.REMOVES);
    Runnable checks =
        () -> {
          var _ = unknownSegments(body, knownOnly, deadline);
          var _ = parts(body, deadline);
        };
    Outcome judged = idempotency.judge(request, checks, deadline);
    long first = judged.verdicts().getFirst().firstSnapshot();
    if (first > 0) {
      return new Saved(first, true);
    }
    List<String> unknown = unknownSegments(body, knownOnly, deadline);
    if (!unknown.isEmpty()) {
      try {
        return idempotency.append(
            parts(body, deadline), request.unlessAddedSince(judged.number()), deadline);
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.STALE) {
          throw refusal;
        }
        number(unknown, deadline);
      }
    }
    return idempotency.append(parts(body, deadline), request, deadline);
  }

  private List<String> unknownSegments(JsonBody body, boolean knownOnly, Deadline deadline) {
    backend.dictionary().sync(deadline);
    Names names = backend.dictionary().names();
    List<String> unknown = body.ids("segments").stream().filter(id -> names.find(id) < 0).toList();
    if (knownOnly) {
      refuseUnknown(unknown, body.ids("prefixes"), deadline);
    }
    return unknown;
  }

  /// A deleted segment keeps its name, so the repeat of a deletion passes.
  private void refuseUnknown(List<String> ids, List<String> prefixes, Deadline deadline) {
    List<String> unknown = new ArrayList<>(ids);
    unknown.addAll(namesUntil(deadline).unmatchedPrefixes(prefixes, _ -> true));
    if (!unknown.isEmpty()) {
      throw new Refusal(
          Reason.CONFLICT,
          "the cluster never had a segment that matches %s, so nothing was deleted; check the spelling, or add known_only=false"
              .formatted(Limits.quoted(unknown.getFirst())),
          unknown);
    }
  }

  private Names namesUntil(Deadline deadline) {
    return backend.dictionary().names().checkedBy(() -> deadline.check("the search by prefix"));
  }

  private void number(List<String> ids, Deadline deadline) {
    var list = new NameList();
    for (Iterator<String> each = ids.iterator(); each.hasNext(); ) {
      list.add(each.next());
      if (list.full() || !each.hasNext()) {
        backend.dictionary().intern(list, deadline);
        list = new NameList();
      }
    }
    backend.dictionary().sync(deadline);
  }

  private BlockParts parts(JsonBody body, Deadline deadline) {
    Names names = backend.dictionary().names();
    RoaringBitmap named =
        RoaringBitmap.bitmapOfUnordered(
            body.ids("segments").stream().mapToInt(names::find).filter(at -> at >= 0).toArray());
    RoaringBitmap matches =
        RoaringBitmap.or(named, namesUntil(deadline).withPrefixes(body.ids("prefixes")));
    SizeQuery.Total total = backend.queries().total(matches, deadline);
    new ChangeSize(total.present().getLongCardinality(), total.pairs(), sharding)
        .check("the deletion");
    matches.runOptimize();
    return BlockParts.sharing(sharding.groups(), new Change.Delete(matches));
  }
}
