package reach.faults;

import java.time.Duration;

/// A link of limited speed, which its connections take in turn. Thread-safe.
final class Throttle {
  private final int bytesPerSecond;
  private long freeAtNanos = System.nanoTime();

  Throttle(int bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /// Returns when these bytes have crossed.
  void pass(int bytes) throws InterruptedException {
    Thread.sleep(reserve(bytes, System.nanoTime()));
  }

  synchronized Duration reserve(int bytes, long nowNanos) {
    long wait = Math.max(0, freeAtNanos - nowNanos) + 1_000_000_000L * bytes / bytesPerSecond;
    freeAtNanos = nowNanos + wait;
    return Duration.ofNanos(wait);
  }
}
