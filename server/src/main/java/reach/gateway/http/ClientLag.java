package reach.gateway.http;

import java.util.concurrent.TimeUnit;

/// How far a client has fallen behind the slowest rate that is tolerated while others wait. One
/// thread at a time records transfers, and any may ask.
final class ClientLag {
  private static final long SLOWEST_BYTES_PER_SECOND = 256 << 10;
  private static final long TOLERATED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private volatile boolean transferring;
  private volatile long startNanos;
  private volatile long lagNanos;
  private long totalNanos;

  /// Marks the start of a read from the client, or a write to it.
  void startTransfer() {
    startNanos = System.nanoTime();
    transferring = true;
  }

  /// Bytes pay off the time spent waiting for them, but earn no credit for later.
  void endTransfer(int bytes) {
    transferring = false;
    long paid = TimeUnit.SECONDS.toNanos(bytes) / SLOWEST_BYTES_PER_SECOND;
    long spent = System.nanoTime() - startNanos;
    lagNanos = Math.max(0, lagNanos + spent - paid);
    totalNanos += spent;
  }

  /// The time that all transfers so far have taken.
  long totalNanos() {
    return totalNanos;
  }

  boolean isExcessive() {
    return transferring && lagNanos + System.nanoTime() - startNanos > TOLERATED_NANOS;
  }
}
