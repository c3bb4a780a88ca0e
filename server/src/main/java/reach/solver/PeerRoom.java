package reach.solver;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import reach.admission.AdmissionQueue;
import reach.admission.HeapShares;
import reach.runtime.Timing;

/// The memory for other gateways' calls, which pass through no queue of requests.
final class PeerRoom {
  /// The transport bounds how many calls there are.
  private static final int ANY_NUMBER = Integer.MAX_VALUE;

  private static final AdmissionQueue CALLS =
      new AdmissionQueue(
          "calls of other gateways",
          ANY_NUMBER,
          ANY_NUMBER,
          Runtime.getRuntime().maxMemory() / 8,
          HeapShares.REQUESTS);

  private record Call(String token, long arrivalNanos) implements AdmissionQueue.Request {
    @Override
    public Duration checkWait(Duration waited, Supplier<Optional<AdmissionQueue.Forecast>> unused) {
      if (waited.compareTo(Timing.BRIEF_TIMEOUT) > 0) {
        throw CALLS.overload();
      }
      return Timing.RETRY_PERIOD;
    }
  }

  private PeerRoom() {}

  /// Refuses as `OVERLOADED` unless there is soon room.
  ///
  /// @param method calls of different ones take turns
  static AdmissionQueue.Reservation reserve(String method, long bytes) {
    return CALLS.reserve(new Call(method, System.nanoTime()), bytes);
  }
}
