package reach.backup;

import java.time.Duration;
import java.util.function.Supplier;
import reach.base.Clock;
import reach.base.Deadline;
import reach.manifest.Expiry;

/// A restore's wait for the sweeps of expiry.
final class DueSweeps {
  /// A cluster that is being restored keeps no pins, so by then its disks have given back what they
  /// can. The cluster that was backed up may have served with the same sweep waiting.
  static final Duration WAIT_FOR_ROOM = Duration.ofMinutes(1);

  private DueSweeps() {}

  /// Returns once no sweep is left, or those that are have long waited only for room.
  static void await(Supplier<Expiry> read, Clock clock, Runnable pause) {
    Deadline patience = Deadline.after(clock, WAIT_FOR_ROOM);
    for (Expiry state = read.get(); !state.sweeps().isEmpty(); state = read.get()) {
      if (!state.sweeps().stream().allMatch(state::onlyWaits)) {
        patience = Deadline.after(clock, WAIT_FOR_ROOM);
      } else if (patience.passed()) {
        return;
      }
      pause.run();
    }
  }
}
