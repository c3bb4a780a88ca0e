package reach.shard;

import java.io.IOException;
import java.time.Duration;
import org.apache.commons.io.function.IORunnable;
import reach.base.Deadline;
import reach.runtime.Scheduler;

/// Remembers a failed write for a while, so that the controller can move groups off a disk that
/// stays full or broken.
final class DiskHealth {
  private static final Duration MEMORY = Duration.ofSeconds(5);

  private final Scheduler scheduler;
  private volatile Deadline failingUntil;

  DiskHealth(Scheduler scheduler) {
    this.scheduler = scheduler;
    failingUntil = scheduler.after(Duration.ZERO);
  }

  void watch(IORunnable write) throws IOException {
    try {
      write.run();
    } catch (IOException failure) {
      failingUntil = scheduler.after(MEMORY);
      throw failure;
    }
  }

  boolean isFailing() {
    return !failingUntil.passed();
  }
}
