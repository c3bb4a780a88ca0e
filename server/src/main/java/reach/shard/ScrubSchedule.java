package reach.shard;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import reach.runtime.Scheduler;
import reach.store.Scrub;
import reach.store.Store;

/// How far one replica's scrub has come, and when the next is due. Only the [Scrubber] steps it.
final class ScrubSchedule {
  private static final Duration BETWEEN_SCRUBS = Duration.ofSeconds(20);
  private static final Duration RETRY = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final GuardedStore store;
  private final DiskHealth diskHealth;
  private final AtomicBoolean suspected = new AtomicBoolean(true);
  private volatile boolean verified;
  private @Nullable Scrub scrub;
  private boolean urgent;
  private Deadline nextStep;

  ScrubSchedule(Scheduler scheduler, GuardedStore store, DiskHealth diskHealth) {
    this.scheduler = scheduler;
    this.store = store;
    this.diskHealth = diskHealth;
    nextStep = scheduler.after(Duration.ZERO);
  }

  /// For a copy whose files this process has just checked. Call it before the first step.
  void noteChecked() {
    suspected.set(false);
    verified = true;
  }

  /// Whether this process has read all the files back.
  boolean isVerified() {
    return verified;
  }

  /// Has the files read back soon, as they are at first.
  void suspect() {
    suspected.set(true);
  }

  boolean isUrgent() {
    return urgent || suspected.get();
  }

  boolean isDue() {
    return nextStep.passed() || (!urgent && suspected.get());
  }

  void step() throws IOException {
    // Suspicion waits for an urgent check to end, or a stream of it would let none do so.
    if (!urgent && suspected.getAndSet(false)) {
      urgent = true;
      scrub = null;
    }
    nextStep = scheduler.after(RETRY);
    // A check can also fail for want of space, which says nothing against the replica.
    diskHealth.watch(() -> store.run(this::step));
  }

  private void step(Store open) throws IOException {
    Scrub current = scrub == null ? open.scrub() : scrub;
    scrub = current;
    Scrub.Stage stage = current.step();
    if (stage != Scrub.Stage.FILES) {
      verified = true;
      urgent = false;
    }
    boolean done = stage == Scrub.Stage.DONE;
    scrub = done ? null : current;
    nextStep = scheduler.after(done ? BETWEEN_SCRUBS : Duration.ZERO);
  }
}
