package reach.gateway.replace;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;
import reach.admission.AdmissionQueue;
import reach.api.ChangeLimits;
import reach.api.RevertReceipt;
import reach.api.Selection;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Role;
import reach.expiry.LoadRules;
import reach.gateway.change.ChangeSize;
import reach.gateway.change.ChosenSegments;
import reach.gateway.change.Idempotency;
import reach.gateway.change.LargeChanges;
import reach.gateway.change.LoadCommit;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.JsonBody.Fields;
import reach.gateway.http.Reply;
import reach.log.Saved;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeSummary;
import reach.manifest.LoadContents;
import reach.manifest.Outcome;
import reach.manifest.client.SendWindow;
import reach.plan.SizeQuery;
import reach.question.Tally;
import reach.sketch.Sharding;
import reach.solver.PastReader;

/// Serves `POST /v1/reverts`. A revert is the commit of a [RevertLoad], which also empties the
/// chosen segments that had no pairs at the snapshot.
public final class RevertRoute {
  public static final Fields REVERT =
      new Fields(
          Map.of(
              "snapshot",
              new JsonBody.Whole(0, Long.MAX_VALUE),
              "segments",
              ChosenSegments.LIST,
              "prefixes",
              ChosenSegments.LIST));

  /// A key keeps one figure, so the pairs added and removed take half of its bits each.
  private static final long MOST_COUNTED = 0xFFFF_FFFFL;

  private static final long UNCOUNTED = -1;

  /// The old sizes of this many segments are asked for at a time.
  public static final int SIZES_AT_ONCE = 2 * ChangeLimits.SEGMENTS;

  /// Such a size is in a group's reply, and in the sums before and after it.
  private static final int BYTES_A_SIZE = 12;

  private record Order(long snapshot, Selection selection, boolean knownOnly) {}

  /// @param contents what the load holds once it has every page
  private record Work(List<RevertPage> pages, LoadContents contents, ChangeSize size) {}

  private final Backend backend;
  private final Sharding sharding;
  private final LargeChanges large;
  private final AdmissionQueue bulkWork;
  private final SendWindow window;

  /// @param bulkWork where a revert holds its memory, so that live batches never queue behind it
  public RevertRoute(
      Backend backend, Sharding sharding, LargeChanges large, AdmissionQueue bulkWork) {
    this.backend = backend;
    this.sharding = sharding;
    this.large = large;
    this.bulkWork = bulkWork;
    window = new SendWindow(backend.manifest(), SendWindow.Traffic.BULK, Role.GATEWAY);
  }

  public Reply revert(Exchange exchange) {
    var idempotency = new Idempotency(exchange, backend, ChosenSegments.KNOWN_ONLY);
    boolean knownOnly = ChosenSegments.knownOnly(exchange);
    JsonBody body = idempotency.parseLists(REVERT);
    body.require("snapshot");
    var order =
        new Order(body.whole("snapshot", 0), ChosenSegments.selectionIn(body, "revert"), knownOnly);
    ChosenSegments.reserve(order.selection.prefixes(), backend, exchange);
    var steps = new RevertSteps(backend.manifest(), order.snapshot, order.selection);
    var load = new RevertLoad(backend, sharding, window, exchange, steps);
    Saved saved;
    try {
      saved = idempotency.settled(() -> revert(order, load, exchange, idempotency));
    } catch (Refusal refusal) {
      boolean mayBeRepeated =
          refusal.reason().retryable()
              || refusal.reason() == Reason.OVERTAKEN
              || refusal.reason() == Reason.UNAUTHENTICATED;
      if (!mayBeRepeated || !idempotency.hasKey()) {
        load.abandon();
      }
      throw refusal;
    }
    long both = idempotency.agreed(count(saved.snapshot(), exchange.deadline()));
    return Idempotency.reply(
        saved,
        both == UNCOUNTED
            ? new RevertReceipt(saved.snapshot(), null, null)
            : new RevertReceipt(saved.snapshot(), both >>> Integer.SIZE, both & MOST_COUNTED));
  }

  /// Starts again if another request for the same revert ends their load.
  private Saved revert(Order order, RevertLoad load, Exchange exchange, Idempotency idempotency) {
    long requestBytes = exchange.reservation().bytes();
    while (true) {
      Deadline deadline = exchange.deadline();
      // This comes first, so that no new load is opened once a copy of this request has committed.
      ChangeRequest opening = load.steps().opening(deadline);
      Outcome judged =
          idempotency.judge(
              LoadCommit.request(null, idempotency),
              () -> measure(order, exchange, requestBytes, deadline),
              deadline);
      long first = judged.verdicts().getFirst().firstSnapshot();
      if (first > 0) {
        return new Saved(first, true);
      }
      Work work = measure(order, exchange, requestBytes, deadline);
      requireRoom(work, load, load.steps().madeAt(opening, deadline) > 0);
      exchange.reservation().growTo(requestBytes + RevertLoad.bytesFor(work.pages));
      if (work.pages.size() > 1) {
        exchange.moveTo(bulkWork);
      }
      long number = load.open(opening);
      try {
        idempotency.turns().once(() -> load.fill(number, order.snapshot, work.pages));
        return commit(number, order, work, exchange, idempotency);
      } catch (Refusal refusal) {
        abandonIfTooLarge(work, load);
        if (refusal.reason() != Reason.CONFLICT
            || load.steps().isOpen(number, exchange.deadline())) {
          throw refusal;
        }
      }
    }
  }

  /// A staged pair is in the log and in one order of runs, so it takes two thirds of a change's
  /// room.
  private void requireRoom(Work work, RevertLoad load, boolean isOpen) {
    abandonIfTooLarge(work, load);
    long staging = isOpen ? 0 : work.contents.rows() * 2 / 3;
    large.room().require(work.size.segments(), work.size.pairs() + staging);
  }

  /// A load that was kept for a repeat would hold room that is lacking already.
  private void abandonIfTooLarge(Work work, RevertLoad load) {
    if (work.size.pairs() > large.room().mostPairs(work.size.segments(), work.size.pairs())) {
      load.abandon();
    }
  }

  private Saved commit(
      long load, Order order, Work work, Exchange exchange, Idempotency idempotency) {
    var closing = new CloseLoad(load, Fate.COMMITTED);
    Deadline committing = exchange.deadline();
    // Filling the load may have taken minutes.
    exchange.checkToken(committing);
    idempotency.sumUp(
        new ChangeSummary(
            "revert",
            ChosenSegments.prefixesOf(order.selection),
            work.size.segments(),
            work.contents.rows(),
            "to snapshot " + order.snapshot));
    Supplier<Saved> attempt =
        () -> {
          LoadRules rules = backend.dating().rulesFor(work.contents, committing);
          return new LoadCommit(
                  closing, work.contents, rules, order.selection, /* resetsDays= */ true)
              .append(backend, idempotency, committing);
        };
    return large.inTurn(
        work.size, idempotency, committing, () -> LoadCommit.retrying(attempt, committing));
  }

  /// A prefix may match every segment, so it stops as soon as the revert is too large.
  private Work measure(Order order, Exchange exchange, long requestBytes, Deadline deadline) {
    // This comes first, so that the names then include all of that snapshot's.
    backend.past().requirePinnable(order.snapshot, deadline);
    ChosenSegments chosen = ChosenSegments.find(order.selection, backend, deadline);
    if (order.knownOnly) {
      chosen.refuseUnknown("reverted");
    }
    RoaringBitmap unasked = chosen.numbers();
    long atOnce = Math.min(SIZES_AT_ONCE, unasked.getLongCardinality());
    exchange.reservation().growTo(requestBytes + BYTES_A_SIZE * atOnce);
    SizeQuery.Total now = backend.queries().total(unasked.clone(), deadline);
    List<Tally> sizes = new ArrayList<>();
    var restored = new RoaringBitmap();
    long rows = 0;
    do {
      if (unasked.cardinalityExceeds(SIZES_AT_ONCE) || !sizes.isEmpty()) {
        sizeOf(restored, rows, now).check("even a part of the revert");
      }
      RoaringBitmap some = unasked.limit(SIZES_AT_ONCE);
      unasked.andNot(some);
      sizes.add(backend.past().sizes(order.snapshot, some, deadline));
      sizes.getLast().forEachBlock((segments, _) -> restored.add(segments));
      rows += sizes.getLast().total();
    } while (!unasked.isEmpty());
    sizeOf(restored, rows, now).check("the revert");
    List<RevertPage> pages = RevertPage.cut(sizes);
    long staged = pages.stream().mapToLong(RevertPage::pairs).sum();
    return new Work(pages, LoadContents.of(staged, restored), sizeOf(restored, staged, now));
  }

  private ChangeSize sizeOf(RoaringBitmap restored, long rows, SizeQuery.Total now) {
    return new ChangeSize(
        RoaringBitmap.orCardinality(restored, now.present()),
        rows + now.pairs(),
        backend.largestGroups());
  }

  /// A commit has a snapshot to itself, so all that the snapshot changed is the revert's doing.
  private long count(long snapshot, Deadline deadline) {
    try {
      PastReader.Turnover pairs = backend.past().turnover(snapshot, deadline);
      return Math.max(pairs.added(), pairs.removed()) > MOST_COUNTED
          ? UNCOUNTED
          : pairs.added() << Integer.SIZE | pairs.removed();
    } catch (Refusal _) {
      return UNCOUNTED;
    }
  }
}
