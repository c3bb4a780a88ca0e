package reach.gateway.batch;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reach.base.Scope;

/// The digests that this gateway has taken and the shards cannot be asked about: those of open
/// loads, and of batches that are being saved. Safe to share between threads.
final class PendingDigests {
  private static final int MOST_LOADS = 8;

  /// A slow upload overlaps any number of others.
  private static final int MOST_RIVALS = 32;

  private final Set<LiveBatch> open = new LinkedHashSet<>();

  /// The load that has gone longest without a batch is first.
  private final SequencedMap<Long, DigestSample> loads = new LinkedHashMap<>();

  /// The batches with which one is compared.
  interface Rivals {
    /// Lets `judge` refuse each of theirs, and then shows the batch's own to those that follow.
    void join(DigestSample own, Consumer<DigestSample> judge);
  }

  /// Call it before the batch reads the settings, which then show all that it does not overlap.
  synchronized LiveBatch begin(Scope scope) {
    var batch = new LiveBatch(scope);
    open.forEach(batch::meet);
    open.add(batch);
    return batch;
  }

  Rivals inLoad(long load) {
    return (own, judge) -> joinLoad(load, own, judge);
  }

  /// For a load whose batch the catalog has refused, so that the batch gets no other refused.
  synchronized void forget(long load) {
    loads.remove(load);
  }

  private synchronized void joinLoad(long load, DigestSample own, Consumer<DigestSample> judge) {
    DigestSample earlier = loads.getOrDefault(load, new DigestSample());
    judge.accept(earlier);
    earlier.addAll(own);
    loads.putLast(load, earlier);
    if (loads.size() > MOST_LOADS) {
      loads.pollFirstEntry();
    }
  }

  /// A request, until it is answered.
  final class LiveBatch implements Rivals, AutoCloseable {
    private final Scope scope;
    private final List<DigestSample> rivals = new ArrayList<>();
    private @Nullable DigestSample sample;

    private LiveBatch(Scope scope) {
      this.scope = scope;
    }

    /// A refusal must not tell a team what another sends.
    private void meet(LiveBatch other) {
      if (other.sample != null
          && rivals.size() < MOST_RIVALS
          && (scope.isAll() || other.scope.prefixes().stream().allMatch(scope::covers))) {
        rivals.add(other.sample);
      }
    }

    @Override
    public void join(DigestSample own, Consumer<DigestSample> judge) {
      synchronized (PendingDigests.this) {
        rivals.forEach(judge);
        rivals.clear();
        sample = own;
        open.stream().filter(other -> other.sample == null).forEach(other -> other.meet(this));
      }
    }

    @Override
    public void close() {
      synchronized (PendingDigests.this) {
        open.remove(this);
      }
    }
  }
}
