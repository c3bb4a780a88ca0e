package reach.solver;

import java.util.concurrent.atomic.AtomicLong;
import reach.question.Request;

/// Says which of a node's requests should go to the same replica, for the sake of its caches.
final class Affinity {
  /// A plan that pins nothing seldom falls this far behind.
  static final int OLD_SNAPSHOTS = 64;

  private final AtomicLong newestAsked = new AtomicLong();

  /// [Request#affinityOf], or else an old snapshot's number. Each replica that reads such a
  /// snapshot must first decode part of its change log, so a plan's rounds keep to one.
  long of(byte[] request) {
    long snapshot = Request.snapshotOf(request);
    long age = newestAsked.accumulateAndGet(snapshot, Math::max) - snapshot;
    long own = Request.affinityOf(request);
    return own == 0 && age >= OLD_SNAPSHOTS ? snapshot : own;
  }
}
