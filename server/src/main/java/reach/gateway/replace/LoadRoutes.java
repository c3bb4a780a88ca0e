package reach.gateway.replace;

import static java.util.Objects.requireNonNull;
import static reach.base.Checks.require;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import reach.api.CommitReceipt;
import reach.api.LoadSize;
import reach.api.OpenLoad;
import reach.api.Selection;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.base.Shrinkage;
import reach.change.Change;
import reach.expiry.LoadRules;
import reach.gateway.batch.StoredTwins;
import reach.gateway.change.BatchOptions;
import reach.gateway.change.ChangeIds;
import reach.gateway.change.ChangeSize;
import reach.gateway.change.ChosenSegments;
import reach.gateway.change.Idempotency;
import reach.gateway.change.LargeChanges;
import reach.gateway.change.ListingChange;
import reach.gateway.change.LoadCommit;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.Reply;
import reach.log.BlockParts;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeSummary;
import reach.manifest.LoadContents;
import reach.manifest.Outcome;
import reach.manifest.PrefixCover;
import reach.sketch.Sharding;

/// Opens, measures and ends loads, each of which replaces whole segments. [Ingest] takes their
/// batches.
public record LoadRoutes(
    Backend backend, Sharding sharding, LargeChanges large, ChangeIds ids, LoadGauge gauge) {
  public static final Fields OPENING =
      new Fields(Map.of("mode", new JsonBody.Text(), "prefix", new JsonBody.Text()));

  private static final String ALLOW_SHRINK = "allow_shrink";

  /// A key keeps one figure, so a commit's two share it. The segments take the low bits, which are
  /// enough for any commit that fits.
  private static final int SEGMENT_BITS = 20;

  public LoadRoutes(Backend backend, Sharding sharding, LargeChanges large, ChangeIds ids) {
    this(backend, sharding, large, ids, new LoadGauge(backend, ids));
  }

  public Reply open(Exchange exchange) throws IOException {
    var idempotency = new Idempotency(exchange, backend);
    JsonBody body = idempotency.readJson(OPENING);
    require(body.text("mode").equals("replace"), "mode must be \"replace\"");
    String prefix = body.has("prefix") ? body.prefix("prefix") : null;
    ChangeRequest request = idempotency.request(new ChangeRequest.OpenLoad(prefix));
    Saved saved = idempotency.append(parts(), request, exchange.deadline());
    return Idempotency.reply(
        saved,
        new OpenLoad(
            idempotency.signed(ids.idOf(saved.snapshot())),
            saved.snapshot(),
            idempotency.agreed(ChangeSize.maxPairs(backend.largestGroups()))));
  }

  public Reply measure(Exchange exchange) {
    return Reply.ok(measure(load(exchange), exchange, exchange.deadline()));
  }

  private LoadSize measure(long load, Exchange exchange, Deadline deadline) {
    LoadContents contents = reserved(judge(load, deadline), exchange, deadline);
    LoadRules rules = backend.dating().rulesFor(contents, deadline);
    return gauge.counted(gauge.estimate(contents, deadline), load, contents, rules, deadline);
  }

  /// Refuses unless the load is open.
  private Outcome judge(long load, Deadline deadline) {
    var commit = new ChangeRequest(null, new CloseLoad(load, Fate.COMMITTED));
    return backend.manifest().judge(commit, deadline);
  }

  /// As [#contentsIn], with the memory that measuring or committing them takes.
  private LoadContents reserved(Outcome judged, Exchange exchange, Deadline deadline) {
    LoadContents contents = requireNonNull(judged.load());
    Scope scope = exchange.caller().scope();
    exchange.holdMore(LoadGauge.BYTES_A_SEGMENT * contents.readSegments().getLongCardinality());
    ChosenSegments.reserve(LoadCommit.emptiedBy(contents).prefixes(), backend, exchange);
    ChosenSegments.reserve(scope.isAll() ? List.of() : scope.prefixes(), backend, exchange);
    return contentsIn(judged, scope, deadline);
  }

  /// A token without prefixes may add any row to a team's load, and a subject may have lost a
  /// prefix since it opened one.
  private LoadContents contentsIn(Outcome judged, Scope scope, Deadline deadline) {
    LoadContents contents = requireNonNull(judged.load());
    String prefix = contents.prefix();
    if (prefix != null && !scope.covers(prefix)) {
      throw new Refusal(Reason.FORBIDDEN, "the load's prefix " + scope.objectionTo(prefix));
    }
    if (!scope.isAll()) {
      var own = ChosenSegments.find(new Selection(scope.prefixes(), List.of()), backend, deadline);
      if (!own.numbers().contains(contents.readSegments())) {
        throw new Refusal(
            Reason.FORBIDDEN,
            "the load has a segment outside this token's prefixes (%s), from another token or an earlier grant; abandon it, and send it again"
                .formatted(scope));
      }
    }
    return contents;
  }

  public Reply commit(Exchange exchange) throws IOException {
    long load = load(exchange);
    var idempotency = new Idempotency(exchange, backend, ALLOW_SHRINK);
    boolean allowShrink = BatchOptions.isOn(ALLOW_SHRINK, exchange);
    idempotency.skipBody();
    var committing = new Committing(load, allowShrink, exchange, idempotency);
    Saved saved = idempotency.settled(committing::run);
    long both = saved.replayed() ? idempotency.agreed(0) : committing.figure;
    return Idempotency.reply(
        saved,
        new CommitReceipt(saved.snapshot(), both >>> SEGMENT_BITS, both % (1 << SEGMENT_BITS)));
  }

  /// One request's attempts at a commit.
  private final class Committing {
    private final long load;
    private final boolean allowShrink;
    private final Exchange exchange;
    private final Scope scope;
    private final Idempotency idempotency;
    private final Deadline deadline;

    /// What the last attempt keeps beside its key.
    private long figure;

    Committing(long load, boolean allowShrink, Exchange exchange, Idempotency idempotency) {
      this.load = load;
      this.allowShrink = allowShrink;
      this.exchange = exchange;
      this.idempotency = idempotency;
      scope = exchange.caller().scope();
      deadline = exchange.deadline();
    }

    Saved run() {
      ChangeRequest request = LoadCommit.request(new CloseLoad(load, Fate.COMMITTED), idempotency);
      Outcome judged =
          idempotency.judge(
              request, () -> check(measure(load, exchange, deadline), allowShrink), deadline);
      long first = judged.verdicts().getFirst().firstSnapshot();
      if (first > 0) {
        return new Saved(first, true);
      }
      LoadSize size = gauge.estimate(reserved(judged, exchange, deadline), deadline);
      check(size, /* allowShrink= */ true);
      return large.inTurn(
          changeOf(size),
          idempotency,
          deadline,
          () -> LoadCommit.retrying(this::attempt, deadline));
    }

    /// The guard goes by the segments' sizes, so no add may come between it and the commit. A fence
    /// alone lets those of its own turn pass.
    private Saved attempt() {
      if (allowShrink) {
        return checked(judge(load, deadline)).append(backend, idempotency, deadline);
      }
      Supplier<ListingChange> guarded =
          () -> {
            Outcome judged = judge(load, deadline);
            ListingChange commit = checked(judged).listed(backend, idempotency, deadline);
            return commit.unlessAddedSince(judged.number());
          };
      return ListingChange.save(guarded, backend, idempotency, deadline);
    }

    private LoadCommit checked(Outcome judged) {
      LoadContents contents = contentsIn(judged, scope, deadline);
      LoadRules rules = backend.dating().rulesFor(contents, deadline);
      LoadSize size = gauge.estimate(contents, deadline);
      if (!allowShrink && Shrinkage.isTooMuch(0, size.pairsBefore())) {
        size = gauge.counted(size, load, contents, rules, deadline);
      }
      check(size, allowShrink);
      new StoredTwins(backend, scope, deadline).checkCommit(contents);
      figure = size.pairsBefore() << SEGMENT_BITS | size.segmentsEmptied();
      int segments = Math.toIntExact(size.segments());
      idempotency.sumUp(
          new ChangeSummary(
              ChangeSummary.REPLACE,
              prefixesOf(contents, deadline),
              size.segments(),
              contents.rows(),
              "pairs before: " + size.pairsBefore()));
      var closing = new CloseLoad(load, Fate.COMMITTED, figure, segments);
      return new LoadCommit(
          closing, contents, rules, LoadCommit.emptiedBy(contents), /* resetsDays= */ false);
    }
  }

  private List<String> prefixesOf(LoadContents contents, Deadline deadline) {
    String prefix = contents.prefix();
    if (prefix != null) {
      return List.of(prefix);
    }
    backend.dictionary().sync(deadline);
    var cover = new PrefixCover();
    for (int segment : contents.readSegments()) {
      byte[] id = backend.dictionary().names().bytes(segment);
      cover.add(id, 0, id.length);
    }
    return cover.toList();
  }

  private ChangeSize changeOf(LoadSize size) {
    return new ChangeSize(
        size.segments() + size.segmentsEmptied(), size.pairs(), backend.largestGroups());
  }

  private void check(LoadSize size, boolean allowShrink) {
    changeOf(size).check("the load, which stays open,");
    if (!allowShrink) {
      String waiver = Shrinkage.WAIVER_OF_COMMIT;
      Shrinkage.check(size.distinctPairs(), size.pairsBefore(), waiver);
      if (size.mostShrunk() instanceof LoadSize.Shrunk(String segment, long kept, long before)) {
        Shrinkage.checkSegment(segment, kept, before, waiver);
      }
    }
  }

  public Reply abandon(Exchange exchange) throws IOException {
    long load = load(exchange);
    var idempotency = new Idempotency(exchange, backend);
    idempotency.skipBody();
    ChangeRequest request = idempotency.request(new CloseLoad(load, Fate.ABANDONED));
    return Idempotency.reply(
        idempotency.append(parts(new Change.Abandon(load)), request, exchange.deadline()));
  }

  private long load(Exchange exchange) {
    return ids.ownSnapshotOf(exchange.context().pathParam("id"), exchange);
  }

  private BlockParts parts(Change... shared) {
    return BlockParts.sharing(sharding.groups(), shared);
  }
}
