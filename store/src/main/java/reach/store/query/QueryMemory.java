package reach.store.query;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import reach.base.Reason;
import reach.base.Refusal;
import reach.store.engine.state.SharedHeap;

/// The heap that a node's requests work with. Each reserves what it is about to allocate, and waits
/// while there is no room.
///
/// The one that reserved first never waits, and is not counted. So one always ends, none is too
/// large, and together they hold at most the budget and one request. Thread-safe.
final class QueryMemory {
  /// Shared by all of a node's stores.
  static final QueryMemory NODE = new QueryMemory(() -> SharedHeap.restBytes() / 6);

  /// A request has this much without asking, and asks for at least this much more at a time.
  static final long STEP_BYTES = 1 << 20;

  private static final long CHECKPOINT_MILLIS = 20;

  private final LongSupplier budgetBytes;

  /// Those that hold memory or wait for it, oldest first.
  private final SequencedSet<Account> accounts = new LinkedHashSet<>();

  private long grantedBytes;

  QueryMemory(LongSupplier budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /// What one request holds, until it is closed. For one thread, which must hold no lock.
  final class Account implements AutoCloseable {
    private final Runnable checkpoint;
    private long keptBytes;
    private long workingBytes;
    private long granted;
    private boolean asked;

    /// @param checkpoint runs during a wait, and may throw to end it
    Account(Runnable checkpoint) {
      this.checkpoint = checkpoint;
    }

    /// Reserves more, until the question ends.
    void use(long bytes) {
      workingBytes += bytes;
      cover();
    }

    /// Reserves more for the reply.
    void keep(long bytes) {
      keptBytes += bytes;
      cover();
    }

    /// The next question can have what this one has used.
    void endQuestion() {
      workingBytes = 0;
    }

    private void cover() {
      if (keptBytes + workingBytes > granted + STEP_BYTES) {
        asked = true;
        while (!tryGrant(this, keptBytes + workingBytes)) {
          checkpoint.run();
        }
      }
    }

    @Override
    public void close() {
      if (asked) {
        release(this);
      }
    }
  }

  /// Waits a moment if it fails.
  private synchronized boolean tryGrant(Account account, long total) {
    accounts.add(account);
    Account oldest = accounts.getFirst();
    long after = grantedBytes - account.granted + total;
    if (account.equals(oldest) || after - oldest.granted <= budgetBytes.getAsLong()) {
      grantedBytes = after;
      account.granted = total;
      return true;
    }
    pause();
    return false;
  }

  @SuppressWarnings("WaitNotInLoop") // The loop is the account's, so that it checks with no lock.
  private synchronized void pause() {
    try {
      wait(CHECKPOINT_MILLIS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new Refusal(Reason.UNAVAILABLE, "the query was given up");
    }
  }

  private synchronized void release(Account account) {
    accounts.remove(account);
    grantedBytes -= account.granted;
    notifyAll();
  }
}
