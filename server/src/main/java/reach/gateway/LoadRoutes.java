package reach.gateway;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.io.IOException;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import reach.api.LoadSize;
import reach.api.OpenLoad;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Shrinkage;
import reach.change.Change;
import reach.expiry.DatedParts;
import reach.gateway.JsonBody.Fields;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeRequest.Kind;
import reach.manifest.LoadContents;
import reach.manifest.Outcome;
import reach.sketch.Sharding;

/// Opens, measures and ends loads, each of which replaces whole segments. [Ingest] takes their
/// batches.
record LoadRoutes(Backend backend, Sharding sharding, ChangeIds ids) {
  static final Fields OPENING = new Fields(Map.of("mode", new JsonBody.Text()));

  private static final String ALLOW_SHRINK = "allow_shrink";

  Reply open(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    require(
        idempotency.readJson(OPENING).text("mode").equals("replace"), "mode must be \"replace\"");
    ChangeRequest request = idempotency.request(new ChangeRequest.OpenLoad());
    Saved saved = idempotency.append(parts(), request, exchange.deadline());
    return Idempotency.reply(
        saved,
        new OpenLoad(ids.idOf(saved.snapshot()), saved.snapshot(), ChangeSize.maxPairs(sharding)));
  }

  Reply measure(Exchange exchange) {
    return Reply.ok(measure(load(exchange), exchange.deadline()));
  }

  private LoadSize measure(long load, Deadline deadline) {
    var commit = new ChangeRequest(null, new CloseLoad(load, Fate.COMMITTED));
    LoadContents contents = requireNonNull(backend.manifest().judge(commit, deadline).load());
    return sizeOf(contents, deadline);
  }

  Reply commit(Exchange exchange) throws IOException {
    long load = load(exchange);
    var idempotency = new Idempotency(exchange, backend, ALLOW_SHRINK);
    boolean allowShrink = BatchOptions.isOn(ALLOW_SHRINK, exchange);
    idempotency.skipBody();
    return Idempotency.reply(
        idempotency.settled(() -> commit(load, allowShrink, idempotency, exchange.deadline())));
  }

  /// It is made again if the rules of expiry, the date or the load change meanwhile.
  private Saved commit(long load, boolean allowShrink, Idempotency idempotency, Deadline deadline) {
    while (true) {
      try {
        return commitOnce(load, allowShrink, idempotency, deadline);
      } catch (Refusal refusal) {
        if (refusal.reason() != Reason.STALE) {
          throw refusal;
        }
        deadline.check("the load's last batch");
        backend.dating().expiry().read(deadline);
      }
    }
  }

  private Saved commitOnce(
      long load, boolean allowShrink, Idempotency idempotency, Deadline deadline) {
    ChangeRequest request =
        idempotency.request(new CloseLoad(load, Fate.COMMITTED), Kind.ADDS, Kind.REMOVES);
    Outcome judged =
        idempotency.judge(request, () -> check(measure(load, deadline), allowShrink), deadline);
    long first = judged.verdicts().getFirst().firstSnapshot();
    if (first > 0) {
      return new Saved(first, true);
    }
    LoadContents contents = requireNonNull(judged.load());
    check(sizeOf(contents, deadline), allowShrink);
    DatedParts dated = backend.dating().commit(load, contents, deadline);
    return idempotency.append(dated.parts(), request.on(dated.terms()), deadline);
  }

  private void check(LoadSize size, boolean allowShrink) {
    new ChangeSize(size.segments(), size.pairs(), sharding).check("the load, which stays open,");
    if (!allowShrink) {
      Shrinkage.check(
          size.distinctPairs(),
          size.pairsBefore(),
          "commit the load, which stays open, with allow_shrink=true");
    }
  }

  Reply abandon(Exchange exchange) throws IOException {
    long load = load(exchange);
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    ChangeRequest request = idempotency.request(new CloseLoad(load, Fate.ABANDONED));
    return Idempotency.reply(
        idempotency.append(parts(new Change.Abandon(load)), request, exchange.deadline()));
  }

  /// Every old pair may go, and every row may be new.
  private LoadSize sizeOf(LoadContents contents, Deadline deadline) {
    RoaringBitmap segments = contents.readSegments();
    long oldPairs = backend.queries().total(segments, deadline).pairs();
    var size = new ChangeSize(segments.getLongCardinality(), oldPairs + contents.rows(), sharding);
    return new LoadSize(
        contents.rows(),
        contents.distinctPairs(),
        size.segments(),
        size.pairs(),
        oldPairs,
        size.fits());
  }

  private long load(Exchange exchange) {
    return ids.snapshotOf(exchange.context().pathParam("id"), exchange.deadline());
  }

  private BlockParts parts(Change... shared) {
    return BlockParts.sharing(sharding.groups(), shared);
  }
}
