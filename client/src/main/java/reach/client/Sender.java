package reach.client;

import java.time.Duration;
import reach.api.Fence;
import reach.base.Deadline;

/// What a client remembers in order to give each of its changes a [Fence].
final class Sender {
  /// A first attempt yields to every other sender's changes. Beside busy ones it would be wasted,
  /// so it is left out for this long after a refusal.
  private static final Duration CROWDED_FOR = Duration.ofMinutes(1);

  private long began = -1;
  private Deadline crowded = Deadline.after(Duration.ZERO);

  /// @param seen a mark that was just read. It may be below earlier ones if the cluster was
  ///   rebuilt.
  /// @param overtaken how often this change has been refused for its fence
  synchronized Fence fence(long seen, int overtaken) {
    began = began < 0 ? seen : Math.min(began, seen);
    if (overtaken > 0) {
      crowded = Deadline.after(CROWDED_FOR);
    }
    return new Fence(seen, began, crowded.passed() ? 0 : Math.max(1, overtaken));
  }

  /// Makes this client's later changes bar a change that it has given up on.
  synchronized void gaveUp(Fence fence) {
    began = Math.max(began, fence.seen());
  }
}
