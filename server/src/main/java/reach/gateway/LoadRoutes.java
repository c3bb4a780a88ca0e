package reach.gateway;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.LoadSize;
import reach.api.OpenLoad;
import reach.base.Deadline;
import reach.change.Change;
import reach.gateway.JsonBody.Fields;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.IdempotencyKey;
import reach.manifest.LoadContents;
import reach.manifest.Outcome;
import reach.sketch.Sharding;

/// Opens, measures and ends loads, each of which replaces whole segments. [Ingest] takes their
/// batches.
record LoadRoutes(Backend backend, Sharding sharding, ChangeIds ids) {
  static final Fields OPENING = new Fields(Map.of("mode", new JsonBody.Text()));

  Reply open(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange.context());
    JsonBody body =
        exchange.read(
            Limits.CONTROL_BYTES,
            json -> JsonBody.read(idempotency.digesting(json), OPENING, _ -> {}));
    require(body.text("mode").equals("replace"), "mode must be \"replace\"");
    var request = new ChangeRequest(idempotency.key(), new ChangeRequest.OpenLoad());
    Saved saved = append(request, exchange.deadline());
    return Idempotency.reply(
        saved,
        new OpenLoad(ids.idOf(saved.snapshot()), saved.snapshot(), ChangeSize.maxPairs(sharding)));
  }

  Reply measure(Exchange exchange) {
    Deadline deadline = exchange.deadline();
    var commit = new ChangeRequest(null, new CloseLoad(load(exchange), Fate.COMMITTED));
    LoadContents contents = requireNonNull(backend.manifest().judge(commit, deadline).load());
    ChangeSize size = sizeOf(contents, deadline);
    return Reply.ok(new LoadSize(contents.rows(), size.segments(), size.pairs(), size.fits()));
  }

  Reply commit(Exchange exchange) throws IOException {
    long load = load(exchange);
    var request = new ChangeRequest(keyOf(exchange), new CloseLoad(load, Fate.COMMITTED));
    Deadline deadline = exchange.deadline();
    Outcome judged = backend.manifest().judge(request, deadline);
    if (judged.verdicts().getFirst().firstSnapshot() > 0) {
      return Idempotency.reply(new Saved(judged.verdicts().getFirst().firstSnapshot(), true));
    }
    sizeOf(requireNonNull(judged.load()), deadline).check("the load, which stays open,");
    return Idempotency.reply(append(request, deadline, new Change.Commit(load)));
  }

  Reply abandon(Exchange exchange) throws IOException {
    long load = load(exchange);
    var request = new ChangeRequest(keyOf(exchange), new CloseLoad(load, Fate.ABANDONED));
    return Idempotency.reply(append(request, exchange.deadline(), new Change.Abandon(load)));
  }

  /// Every old pair may go, and every row may be new.
  private ChangeSize sizeOf(LoadContents contents, Deadline deadline) {
    RoaringBitmap segments = contents.readSegments();
    long oldPairs = backend.queries().total(segments, deadline).pairs();
    return new ChangeSize(segments.getLongCardinality(), oldPairs + contents.rows(), sharding);
  }

  private long load(Exchange exchange) {
    return ids.snapshotOf(exchange.context().pathParam("id"), exchange.deadline());
  }

  /// For a request whose body, if it has one, says nothing.
  private static @Nullable IdempotencyKey keyOf(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange.context());
    exchange.read(
        Limits.CONTROL_BYTES,
        body -> idempotency.digesting(body).transferTo(OutputStream.nullOutputStream()));
    return idempotency.key();
  }

  private Saved append(ChangeRequest request, Deadline deadline, Change... shared) {
    return backend
        .blocks()
        .append(BlockParts.sharing(sharding.groups(), shared), request, deadline);
  }
}
