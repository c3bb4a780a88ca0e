package reach.client;

import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import reach.api.Fence;

/// Gives a client's changes their [Fence]s, under a number by which they do not bar each other.
final class Sender {
  private static final long NUMBERS = 1_000_000_000_000_000_000L;

  private final SecureRandom random = new SecureRandom();
  private volatile long number = random.nextLong(NUMBERS);

  /// @param seen a mark that was just read. It may be below earlier ones if the cluster was
  ///   rebuilt.
  /// @param unanswered that of an earlier attempt at this change, if one may have taken effect
  /// @param overtaken how often this change has been refused for its fence
  Fence fence(long seen, @Nullable Fence unanswered, int overtaken) {
    long began = unanswered == null ? seen : Math.min(unanswered.began(), seen);
    return new Fence(seen, began, overtaken, number);
  }

  /// Makes this client's later changes bar one that it has given up on.
  void gaveUp() {
    number = random.nextLong(NUMBERS);
  }
}
