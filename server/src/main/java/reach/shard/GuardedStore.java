package reach.shard;

import static reach.base.Checks.invariant;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IOFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.Store;

/// A store that is used until it is retired, and closed when its last user has left. Any user that
/// meets damage retires it.
final class GuardedStore {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedStore.class);

  private final Store store;
  private final String name;
  private final CompletableFuture<Void> retired = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /// Counts the owner until it retires the store.
  private int users = 1;

  private volatile boolean retiring;

  GuardedStore(Store store, String name) {
    this.store = store;
    this.name = name;
  }

  <T> T use(IOFunction<Store, T> use) throws IOException {
    enter();
    try {
      return use.apply(store);
    } catch (Refusal refusal) {
      if (refusal.reason() == Reason.DAMAGED) {
        markUnusable(refusal.detail());
      }
      throw refusal;
    } finally {
      leave();
    }
  }

  void run(IOConsumer<Store> action) throws IOException {
    use(
        open -> {
          action.accept(open);
          return open;
        });
  }

  /// It advances during a long call to apply, too.
  long applied() {
    return store.applied();
  }

  long snapshotOf(byte[] request) {
    return store.snapshotOf(request);
  }

  long households() {
    return store.households();
  }

  long unwrittenBytes() {
    return store.unwrittenBytes();
  }

  /// As [HeldHouseholds#others].
  long others() {
    return HeldHouseholds.othersOf(store);
  }

  long householdNumbers() {
    return store.householdNumbers();
  }

  /// Retires a store that must be replaced.
  void markUnusable(String why) {
    if (!isRetired()) {
      LOG.warn("The replica of {} must be rebuilt: {}", name, why);
    }
    retire();
  }

  void retire() {
    synchronized (this) {
      if (retiring) {
        return;
      }
      retiring = true;
    }
    retired.complete(null);
    leave();
  }

  boolean isRetired() {
    return retiring;
  }

  /// @param action must not block
  void onRetired(Runnable action) {
    var _ = retired.thenRun(action);
  }

  CompletableFuture<Void> closed() {
    return closed;
  }

  private synchronized void enter() {
    if (retiring) {
      throw new Refusal(Reason.UNAVAILABLE, "this replica of " + name + " is being replaced");
    }
    users++;
  }

  private void leave() {
    synchronized (this) {
      invariant(users > 0, "a store was used after it was closed");
      if (--users > 0) {
        return;
      }
    }
    try {
      store.close();
    } finally {
      closed.complete(null);
    }
  }
}
