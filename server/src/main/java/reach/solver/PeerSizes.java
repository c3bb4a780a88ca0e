package reach.solver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.admission.HeapShares;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.cluster.Member;
import reach.rpc.Refusals;
import reach.rpc.StallClock;
import reach.rpc.Transfer;
import reach.rpc.Transport;
import reach.runtime.Timing;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// Copies a size table from another gateway, which spares the groups a count.
///
/// A request is a format version and the oldest snapshot that will do. The reply is a snapshot and
/// a [SizeTable], or empty if the gateway has none so new. A gateway that is counting, or packing a
/// copy for another, refuses as `OVERLOADED` and is asked again. So when all start at once, few of
/// them count.
final class PeerSizes {
  private static final Logger LOG = LoggerFactory.getLogger(PeerSizes.class);
  private static final String METHOD = "solver.sizes";
  private static final int VERSION = 4;

  /// A gateway asks a few others at random, and the first few by name, who are the ones to count.
  private static final int RANDOM_PEERS = 3;

  private static final int FIRST_PEERS = 2;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(300);

  /// A count that has brought nothing for this long is no longer worth waiting for.
  private static final Duration COUNT_TRUSTED = Duration.ofSeconds(30);

  private static final Duration PING_PERIOD = Duration.ofMillis(250);

  private final Routes routes;
  private final Semaphore packing = new Semaphore(1);
  private volatile Deadline countingUntil = Deadline.after(Duration.ZERO);

  PeerSizes(Routes routes) {
    this.routes = routes;
  }

  void serve(StandingSizes own) {
    routes.transport.serve(
        METHOD,
        (request, _) -> {
          WireReader in = new WireReader(request);
          in.expectVersion("a request for sizes", VERSION);
          boolean counting = !countingUntil.passed();
          boolean has = own.hasForPeer(in.readLong());
          if (has ? !packing.tryAcquire() : counting) {
            throw new Refusal(Reason.OVERLOADED, "its sizes will be ready soon");
          }
          return has ? packAndRelease(own) : new byte[0];
        });
  }

  private byte[] packAndRelease(StandingSizes own) {
    try {
      return pack(own);
    } finally {
      packing.release();
    }
  }

  /// Packing a copy keeps the table itself free to advance. With no room for one, it stands still.
  private static byte[] pack(StandingSizes own) {
    long bytes = 2L * own.readForPeer(sizes -> sizes.table().bytes());
    if (bytes < HeapShares.REQUESTS.limitBytes() / 2) {
      try (var _ = PeerRoom.reserve(METHOD, bytes)) {
        return own.readForPeer(sizes -> new Sizes(sizes.snapshot(), sizes.table().copy())).pack();
      } catch (Refusal noRoom) {
        LOG.debug("the sizes are packed in place: {}", noRoom.detail());
      }
    }
    return own.readForPeer(Sizes::pack);
  }

  /// Has other gateways wait for this one's count, or stop waiting. Repeat it as the count goes on.
  void announceCount(boolean counting) {
    countingUntil = Deadline.after(counting ? COUNT_TRUSTED : Duration.ZERO);
  }

  /// Sizes at a snapshot or a later one, if one of a few other gateways has them or soon will. One
  /// behind a slow link is kept for last, and is then waited for, since a count sends more bytes.
  Optional<Sizes> copy(long snapshot, Deadline deadline) {
    var slow = new TreeMap<Double, Member>();
    for (boolean soon = true; soon; deadline.check("another gateway's sizes")) {
      soon = false;
      for (Member peer : somePeers()) {
        Deadline attempt = Transfer.watched(deadline.atMost(Timing.STEP_TIMEOUT));
        try {
          byte[] reply = callWhileAlive(peer, snapshot, attempt);
          if (reply.length > 0) {
            return Optional.of(Sizes.unpack(reply));
          }
        } catch (Refusal refusal) {
          LOG.debug("{} gives no segment sizes: {}", peer.name(), refusal.detail());
          soon |= refusal.reason() == Reason.OVERLOADED;
          if (cannotEndInTime(attempt)) {
            slow.put(Transfer.of(attempt).nanosLeft(), peer);
          }
        }
      }
      if (soon) {
        routes.scheduler().pause(RETRY_PAUSE);
      }
    }
    return slow.isEmpty()
        ? Optional.empty()
        : copySlowly(slow.firstEntry().getValue(), snapshot, deadline);
  }

  private Optional<Sizes> copySlowly(Member peer, long snapshot, Deadline deadline) {
    try {
      byte[] reply =
          callWhileAlive(peer, snapshot, StallClock.within(deadline, Timing.STEP_TIMEOUT));
      return reply.length == 0 ? Optional.empty() : Optional.of(Sizes.unpack(reply));
    } catch (Refusal refusal) {
      LOG.debug("{} gives no segment sizes: {}", peer.name(), refusal.detail());
      return Optional.empty();
    }
  }

  private static boolean cannotEndInTime(Deadline attempt) {
    Transfer transfer = Transfer.of(attempt);
    return transfer.movingNanos() > Timing.BRIEF_TIMEOUT.toNanos()
        && transfer.nanosLeft() > attempt.remaining().toNanos();
  }

  /// As [#copy], once the first gateways have had the time to begin counting.
  Optional<Sizes> copyAfterTheFirst(long snapshot, Deadline deadline) {
    long earlier =
        routes.manifest.gateways().stream()
            .filter(g -> g.name().compareTo(routes.self) < 0)
            .count();
    if (earlier == 0) {
      return Optional.empty();
    }
    routes.scheduler().pause(RETRY_PAUSE.multipliedBy(Math.min(earlier, FIRST_PEERS)));
    return copy(snapshot, deadline);
  }

  private List<Member> somePeers() {
    List<Member> others = new ArrayList<>(routes.manifest.gateways());
    others.removeIf(gateway -> gateway.name().equals(routes.self));
    Collections.shuffle(others);
    Stream<Member> first = others.stream().sorted(Comparator.comparing(Member::name));
    return Stream.concat(others.stream().limit(RANDOM_PEERS), first.limit(FIRST_PEERS))
        .distinct()
        .toList();
  }

  private byte[] callWhileAlive(Member peer, long snapshot, Deadline deadline) {
    WireWriter request = new WireWriter();
    request.writeVarint(VERSION);
    request.writeLong(snapshot);
    Transport transport = routes.transport;
    var reply = transport.call(peer.rpc(), METHOD, request.toBytes(), deadline);
    try {
      while (!Refusals.endsWithin(reply, PING_PERIOD)) {
        if (cannotEndInTime(deadline)) {
          throw new Refusal(Reason.UNAVAILABLE, "its link is too slow");
        }
        Deadline silent = Deadline.after(Timing.QUICK_TIMEOUT);
        Refusals.await(transport.ping(peer.rpc(), silent));
      }
      return Refusals.await(reply);
    } finally {
      reply.cancel(false);
    }
  }
}
