package reach.gateway.batch;

import static reach.base.Checks.require;
import static reach.change.Change.Pairs.LIVE;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.admission.AdmissionQueue;
import reach.api.AllowedSegment;
import reach.api.BatchOption;
import reach.api.DigestSettings;
import reach.api.Headers;
import reach.base.Deadline;
import reach.base.DigestCases;
import reach.base.IdRules;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.change.Change;
import reach.change.ErasureSlices;
import reach.change.PairBatch;
import reach.change.SliceFormat;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.expiry.DatedParts;
import reach.gateway.batch.DigestFolder.Destination;
import reach.gateway.batch.KeptBatches.Sliced;
import reach.gateway.change.BatchOptions;
import reach.gateway.change.ChangeIds;
import reach.gateway.change.ChangeSize;
import reach.gateway.change.Idempotency;
import reach.gateway.change.RemovalRoom;
import reach.gateway.http.Backend;
import reach.gateway.http.BulkInput;
import reach.gateway.http.Caller;
import reach.gateway.http.ClusterName;
import reach.gateway.http.Exchange;
import reach.gateway.http.Limits;
import reach.gateway.http.Problem;
import reach.gateway.http.Reply;
import reach.log.BlockParts;
import reach.log.BlockSlicing;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeSummary;
import reach.manifest.DigestUse;
import reach.manifest.LoadContents;
import reach.manifest.client.SendWindow;
import reach.sketch.Household;
import reach.sketch.Sharding;

/// Serves `POST /v1/batches`.
public final class Ingest {

  private static final Pattern CSV =
      Pattern.compile(
          "text/csv\\s*(;\\s*(charset=\"?(utf-8|us-ascii)\"?|header=present)\\s*){0,2};?",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern LOAD_PARAMETER = Pattern.compile("(?i)(^|&)load(=|&|$)");

  private static final String[] PARAMETERS =
      Stream.concat(
              Stream.of("load", BatchOptions.DAY, AllowedSegment.PARAMETER),
              Stream.of(BatchOption.values()).map(BatchOption::parameter))
          .toArray(String[]::new);

  private static final int UNREAD = -1;

  /// What curl and Python's urllib call a body that their user has not labelled.
  private static final String UNLABELLED = "application/x-www-form-urlencoded";

  /// A guess that only decides when a batch starts; it is charged for the rows that it really has.
  private static final int TYPICAL_ROW_BYTES = 24;

  /// A block is joined from slices and framed for sending, so several copies exist at once.
  private static final int COPIES_IN_FLIGHT = 4;

  /// A larger batch is bulk work, and so is every batch of a load.
  private static final int MOST_LIVE_ROWS = 50_000;

  private final Backend backend;
  private final SendWindow live;
  private final SendWindow bulk;
  private final AdmissionQueue heldBatches;
  private final BatchGate gate;
  private final RemovalRoom removals;
  private final Sharding sharding;
  private final BlockSlicing slicing;
  private final ChangeIds loads;
  private final LoadPrefixes loadPrefixes;
  private final ClusterName cluster;
  private final KeptBatches kept = new KeptBatches();
  private final PendingDigests pending = new PendingDigests();
  private final Path scratch;
  private final Counter acknowledged;

  /// Parsing takes at most three quarters of the cores, which leaves some for plans.
  private final ParserCores parsers =
      new ParserCores(Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4));

  /// As last read. The catalog refuses a batch that was folded by outdated ones.
  private volatile @Nullable DigestSettings digestSettings;

  record Receipt(long snapshot, int pairs, long expired) {}

  public Ingest(
      NodeConfig config,
      Backend backend,
      ClusterName cluster,
      AdmissionQueue heldBatches,
      RemovalRoom removals,
      MeterRegistry meters) {
    this.removals = removals;
    this.backend = backend;
    this.cluster = cluster;
    this.heldBatches = heldBatches;
    gate = new BatchGate(backend.largeBatches(), parsers);
    live = new SendWindow(backend.manifest(), SendWindow.Traffic.LIVE, Role.GATEWAY);
    bulk = new SendWindow(backend.manifest(), SendWindow.Traffic.BULK, Role.GATEWAY);
    sharding = config.sharding();
    slicing = new BlockSlicing(backend.manifest(), sharding);
    loads = ChangeIds.ofLoads(cluster);
    loadPrefixes = new LoadPrefixes(backend.manifest(), cluster);
    scratch = config.scratch();
    Gauge.builder("reach.ingest.held.batches", () -> live.waiting() + bulk.waiting())
        .description("Batches that wait for the replicas to apply earlier ones")
        .register(meters);
    acknowledged = meters.counter("reach.ingest.pairs");
  }

  public Reply accept(Exchange exchange) throws IOException {
    String keptId = exchange.context().queryParam("kept");
    if (keptId != null) {
      return repeat(exchange, keptId);
    }
    requireCsv(exchange);
    try (var overlapping = pending.begin(exchange.caller().scope())) {
      return readAndSave(exchange, overlapping);
    }
  }

  private Reply readAndSave(Exchange exchange, PendingDigests.Rivals overlapping)
      throws IOException {
    long length = exchange.context().req().getContentLengthLong();
    int expectedRows = Math.clamp(length / TYPICAL_ROW_BYTES, 0, Limits.BATCH_ROWS);
    long expectedBytes = Batch.FIXED_BYTES + (long) expectedRows * Batch.BYTES_PER_ROW;
    var idempotency = new Idempotency(exchange, backend, PARAMETERS);
    LocalDate day = BatchOptions.day(exchange);
    var rows = new AtomicInteger(UNREAD);
    Sliced sliced;
    try {
      sliced =
          gate.read(
              exchange,
              () ->
                  exchange.parse(
                      expectedBytes,
                      () -> read(exchange, expectedRows, idempotency, rows, day, overlapping)));
    } catch (Refusal refusal) {
      // A body that was not read to its end has no digest to settle by.
      if (rows.get() == UNREAD) {
        throw refusal;
      }
      return replay(idempotency.settle(refusal), rows.get(), day, idempotency);
    }
    exchange.reservation().shrinkTo(COPIES_IN_FLIGHT * sliced.parts().bytes());
    return saveInTurn(sliced, idempotency, exchange);
  }

  static void requireCsv(Exchange exchange) {
    String type = exchange.context().header("Content-Type");
    if (type != null && !type.equals(UNLABELLED) && !CSV.matcher(type).matches()) {
      throw Problem.unsupported(
          "Content-Type must be text/csv in UTF-8, got " + Limits.quoted(type));
    }
  }

  /// Saves a batch that was overtaken here, behind this request's fence.
  private Reply repeat(Exchange exchange, String id) throws IOException {
    var idempotency = new Idempotency(exchange, backend, "kept");
    idempotency.skipBody();
    Sliced first =
        kept.find(id, cluster.get(), exchange.caller())
            .orElseThrow(
                () -> new Refusal(Reason.OVERTAKEN, "this batch is not kept here; send it whole"));
    var again =
        new Sliced(
            first.parts(),
            idempotency.repeating(first.request()),
            first.rows(),
            first.day(),
            first.prefixes());
    exchange.reservation().growTo(COPIES_IN_FLIGHT * again.parts().bytes());
    try {
      return saveInTurn(again, idempotency, exchange);
    } finally {
      // After a failure it must be read and checked anew.
      kept.drop(id);
    }
  }

  private Reply saveInTurn(Sliced batch, Idempotency idempotency, Exchange exchange) {
    Deadline deadline = exchange.deadline();
    try (SendWindow.Permit permit = awaitReplicas(batch, exchange, deadline)) {
      Reply reply = save(batch, permit, exchange.caller(), idempotency, deadline);
      long held = permit.held().toMillis();
      return held > 0 ? reply.with(Headers.HELD, Long.toString(held)) : reply;
    }
  }

  private SendWindow.Permit awaitReplicas(Sliced batch, Exchange exchange, Deadline deadline) {
    ChangeRequest request = batch.request();
    long bytes = batch.parts().bytes();
    boolean isBulk = batch.rows() > MOST_LIVE_ROWS || request.effect() != null;
    if (request.fence() != null && request.fence().overtaken() > 0) {
      // It has waited already, and other changes now wait for it.
      return (isBulk ? bulk : live).acquireNow(bytes);
    }
    if (!isBulk) {
      return live.acquire(bytes, exchange.tokenName(), exchange::senderHasGone, deadline);
    }
    return bulk.tryAcquire(bytes)
        .orElseGet(
            () -> {
              exchange.moveTo(heldBatches);
              return bulk.acquire(bytes, exchange.tokenName(), exchange::senderHasGone, deadline);
            });
  }

  private Reply save(
      Sliced batch,
      SendWindow.Permit permit,
      Caller sender,
      Idempotency idempotency,
      Deadline deadline) {
    try {
      Supplier<Reply> attempt = () -> saveDated(batch, permit, idempotency, deadline);
      return removals.admitBatch(
          batch.request(),
          batch.rows(),
          deadline,
          () -> backend.dating().expiry().onCurrentTerms(attempt, deadline));
    } catch (Refusal refusal) {
      if (refusal.reason() == Reason.STALE) {
        digestSettings = null;
      }
      if (refusal.reason() == Reason.MALFORMED
          && batch.request().effect() instanceof ChangeRequest.Stage stage) {
        pending.forget(stage.load());
      }
      return refusal.reason() == Reason.OVERTAKEN
          ? Problem.of(refusal)
              .toReply()
              .with(Headers.KEPT, kept.keep(batch, cluster.get(), sender))
          : replay(idempotency.settle(refusal), batch.rows(), batch.day(), idempotency);
    }
  }

  private Reply saveDated(
      Sliced batch, SendWindow.Permit permit, Idempotency idempotency, Deadline deadline) {
    ChangeRequest request = batch.request();
    boolean staged = request.effect() instanceof ChangeRequest.Stage;
    DatedParts dated = backend.dating().batch(batch.parts(), staged, batch.day(), deadline);
    if (batch.rows() == 0 && request.key() == null && !staged) {
      return Reply.ok(new Receipt(backend.manifest().markedSnapshot(deadline), 0, 0));
    }
    if (!staged) {
      long rows = batch.rows();
      idempotency.sumUp(
          new ChangeSummary(ChangeSummary.BATCHES, batch.prefixes(), null, rows, null));
    }
    Saved saved = idempotency.append(dated.parts(), request.on(dated.terms()), deadline);
    if (saved.replayed()) {
      return replay(saved, batch.rows(), batch.day(), idempotency);
    }
    permit.savedIn(saved.snapshot());
    acknowledged.increment(batch.rows());
    return Idempotency.reply(saved, new Receipt(saved.snapshot(), batch.rows(), dated.expired()));
  }

  /// The first answer to a batch that was saved before. Its commit noted any rows that it dropped.
  private static Reply replay(
      Saved saved, int rows, @Nullable LocalDate day, Idempotency idempotency) {
    long expired = day == null ? 0 : idempotency.agreed(0);
    return Idempotency.reply(saved, new Receipt(saved.snapshot(), rows, expired));
  }

  /// @param rows gets their number, once the whole body has been read
  private Sliced read(
      Exchange exchange,
      int expectedRows,
      Idempotency idempotency,
      AtomicInteger rows,
      @Nullable LocalDate day,
      PendingDigests.Rivals overlapping)
      throws IOException {
    IdRules rules = BatchOptions.idRules(exchange);
    boolean manySegments = BatchOptions.isOn(BatchOption.MANY_SEGMENTS, exchange);
    var turn = new Turn(exchange.reservation(), exchange.context().req().getContentLengthLong());
    long load = loadOf(exchange);
    String prefix = load == LIVE ? "" : loadPrefixes.of(load, exchange.deadline());
    Runnable checkOpColumn =
        () -> {
          require(load == LIVE, "a load lists what its segments hold, so it takes no op column");
          require(
              idempotency.hasKey(),
              "a batch with an op column needs an Idempotency-Key header, such as a random UUID, so that a retry cannot undo a later change");
        };
    var digests =
        new DigestFolder(
            rules == null, digestSettings, () -> turn.aside(() -> readDigestSettings(exchange)));
    try (var batch =
        new Batch(
            backend.dictionary(), scratch, expectedRows, turn::charge, checkOpColumn, digests)) {
      Scope scope = exchange.caller().scope();
      var guard = new SwapGuard(backend.dictionary().names(), scope, batch);
      try {
        rows.set(
            exchange.read(
                Limits.BATCH_BYTES,
                turn::over,
                csv -> BatchCsv.read(idempotency.digesting(csv), rules, scope, prefix, guard)));
      } finally {
        turn.give();
      }
      Deadline deadline = exchange.deadline();
      if (!manySegments) {
        guard.check(() -> backend.dictionary().sync(deadline));
      }
      var twins = new StoredTwins(backend, scope, deadline);
      DigestUse use =
          digests.finish(
              asked -> twins.ofBatch(asked, batch, load, loadPrefixes, exchange),
              load == LIVE ? overlapping : pending.inLoad(load),
              Destination.of(load, prefix));
      followErasures(digests.spellings(), use, exchange);
      PairBatch pairs = batch.finish(deadline);
      if (load != LIVE) {
        return staged(pairs, load, idempotency, use, rows.get(), day);
      }
      ChangeRequest request = idempotency.request(null, batch.kinds()).with(use);
      return new Sliced(
          slicing.of(SliceFormat.write(), pairs, LIVE), request, rows.get(), day, batch.prefixes());
    }
  }

  /// Erases, in the cluster's present case and form, those of a batch's households that were erased
  /// in another. The shards then drop their rows.
  private void followErasures(OtherSpellings spellings, DigestUse use, Exchange exchange) {
    Deadline deadline = exchange.deadline();
    List<Household> missed =
        spellings.missedByErasures(
            asked ->
                backend
                    .queries()
                    .erased(asked, backend.manifest().head(deadline).snapshot(), deadline));
    if (missed.isEmpty()) {
      return;
    }
    // If spellings are kept apart by now, an erasure of one must not reach the other.
    DigestSettings now = readDigestSettings(exchange);
    for (int length : Objects.requireNonNullElse(use.checked(), DigestCases.NONE).lengths()) {
      if (DigestUse.foldedBy(now.caseOf(length)) == 0) {
        throw new Refusal(Reason.STALE, DigestUse.JUST_SET);
      }
    }
    var erasure = new ChangeRequest(null, new ChangeRequest.Erase());
    var parts = BlockParts.of(ErasureSlices.of(missed, sharding));
    var _ = backend.blocks().append(parts, erasure, exchange::senderIsKnownToHaveGone, deadline);
  }

  private DigestSettings readDigestSettings(Exchange exchange) {
    DigestSettings read = backend.manifest().digests(exchange.deadline());
    digestSettings = read;
    return read;
  }

  /// Reads the raw query, because Javalin drops a parameter that it cannot decode, and the batch
  /// would then take effect at once.
  private long loadOf(Exchange exchange) {
    String query = Objects.requireNonNullElse(exchange.context().queryString(), "");
    if (!LOAD_PARAMETER.matcher(query).find()) {
      return LIVE;
    }
    List<String> ids = exchange.context().queryParams("load");
    require(ids.size() == 1, "load must be given once, with the ID from POST /v1/loads");
    return loads.ownSnapshotOf(ids.getFirst(), exchange);
  }

  private Sliced staged(
      PairBatch pairs,
      long load,
      Idempotency idempotency,
      DigestUse use,
      int rows,
      @Nullable LocalDate day) {
    RoaringBitmap segments = pairs.segments();
    new ChangeSize(segments.getLongCardinality(), pairs.size(), backend.largestGroups())
        .check("the load");
    byte[] shared = SliceFormat.write(new Change.Declare(load, segments.toArray()));
    return new Sliced(
        slicing.of(shared, pairs, load),
        idempotency
            .request(
                new ChangeRequest.Stage(
                    load, LoadContents.of(pairs.size(), segments, pairs.distinctPairs())))
            .with(use),
        rows,
        day,
        List.of());
  }

  /// One upload's use of the parsers' cores. It holds one only while it has something to parse, and
  /// never while it waits for its client, for memory or for the catalog.
  private final class Turn {
    private final AdmissionQueue.Reservation reservation;
    private final long declaredBytes;
    private final long arrivalNanos = System.nanoTime();
    private long readBytes;
    private boolean held;

    Turn(AdmissionQueue.Reservation reservation, long declaredBytes) {
      this.declaredBytes = declaredBytes;
      this.reservation = reservation;
    }

    void charge(long bytes) {
      if (!reservation.holds(bytes)) {
        aside(
            () -> {
              reservation.growTo(bytes + bytes / 8);
              return bytes;
            });
      }
    }

    <T> T aside(Supplier<T> wait) {
      boolean parsing = held;
      give();
      T result = wait.get();
      if (parsing) {
        take();
      }
      return result;
    }

    InputStream over(InputStream wire) {
      return new BulkInput() {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          give();
          int count = wire.readNBytes(into, offset, length);
          readBytes += count;
          take();
          return count == 0 && length > 0 ? -1 : count;
        }
      };
    }

    void take() {
      parsers.acquire(arrivalNanos, Math.max(declaredBytes, readBytes)).join();
      held = true;
    }

    void give() {
      if (held) {
        held = false;
        parsers.release();
      }
    }
  }
}
