package reach.load;

import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.base.Refusal;
import reach.load.row.RowSink;

/// Saves a bounded number of batches at once, and stops at the first that cannot be saved.
final class Uploader {

  @FunctionalInterface
  interface Save {
    /// Saves a batch, and returns a snapshot that holds it.
    long save(int lane, byte[] csv, @Nullable LocalDate day);
  }

  private final Save save;
  private final Lanes lanes;
  private final List<Semaphore> turns;
  private final int parallel;
  private final Semaphore permits;
  private final AtomicLong snapshot = new AtomicLong();
  private final AtomicReference<@Nullable String> failure = new AtomicReference<>();
  private volatile boolean inDoubt;

  Uploader(Save save, Lanes lanes, int parallel) {
    this.save = save;
    this.lanes = lanes;
    turns =
        Stream.generate(() -> new Semaphore(lanes.serial() ? 1 : parallel))
            .limit(lanes.count())
            .toList();
    this.parallel = parallel;
    this.permits = new Semaphore(parallel, true);
  }

  Lanes lanes() {
    return lanes;
  }

  /// Waits for its lane's turn and a free permit, and saves the batch in the background.
  void send(int lane, byte[] csv, @Nullable LocalDate day, Runnable onSaved) {
    Semaphore turn = turns.get(lane);
    turn.acquireUninterruptibly();
    permits.acquireUninterruptibly();
    if (failure() != null) {
      permits.release();
      turn.release();
      throw new RowSink.Stopped();
    }
    Thread.startVirtualThread(
        () -> {
          try {
            snapshot.accumulateAndGet(save.save(lane, csv, day), Math::max);
            onSaved.run();
          } catch (RuntimeException | OutOfMemoryError e) {
            if (!(e instanceof Refusal refusal) || refusal.inDoubt()) {
              inDoubt = true;
            }
            failure.compareAndSet(null, e.getMessage() == null ? e.toString() : e.getMessage());
          } finally {
            permits.release();
            turn.release();
          }
        });
  }

  /// Waits until every batch has been saved or given up on.
  void drain() {
    permits.acquireUninterruptibly(parallel);
    permits.release(parallel);
  }

  /// Holds every batch that has been saved.
  long snapshot() {
    return snapshot.get();
  }

  /// Whether a batch that was given up on may have been saved all the same.
  boolean inDoubt() {
    return inDoubt;
  }

  @Nullable String failure() {
    return failure.get();
  }
}
