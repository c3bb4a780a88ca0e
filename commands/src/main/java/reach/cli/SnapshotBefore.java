package reach.cli;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import reach.base.Refusal;

/// The snapshot from before a command's first change, to which `reach revert` can go back. If the
/// command is interrupted before it closes this, a note tells it.
final class SnapshotBefore implements AutoCloseable {
  private final long snapshot;
  private final AtomicBoolean told = new AtomicBoolean();

  /// @param newest asks the cluster
  SnapshotBefore(LongSupplier newest) {
    try {
      snapshot = newest.getAsLong();
    } catch (Refusal refusal) {
      throw new Refusal(refusal.reason(), refusal.detail() + ". Nothing was saved.");
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::note));
  }

  long snapshot() {
    return snapshot;
  }

  /// A sentence for the command's summary.
  String tell() {
    told.set(true);

    return "The snapshot before was %d.".formatted(snapshot);
  }

  /// For a command that has failed, and may have changed some pairs.
  void note() {
    if (!told.getAndSet(true)) {
      Terminal.note("the snapshot before this command was %d.".formatted(snapshot));
    }
  }

  @Override
  public void close() {
    told.set(true);
  }
}
