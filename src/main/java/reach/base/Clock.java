package reach.base;

import java.time.Duration;

/// Time as the protocols see it, so that a simulation can supply its own.
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        public long epochMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public void sleep(Duration duration) throws InterruptedException {
          Thread.sleep(duration);
        }
      };

  /// Monotonic time, for timeouts.
  long nanos();

  /// Wall time, which may jump. No promise depends on it.
  long epochMillis();

  void sleep(Duration duration) throws InterruptedException;
}
