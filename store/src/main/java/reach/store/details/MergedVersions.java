package reach.store.details;

import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/// The versions of several cursors, in one order.
final class MergedVersions {
  private final PriorityQueue<Versions> waiting = new PriorityQueue<>(MergedVersions::compare);
  private @Nullable Versions current;

  /// Begins at a key.
  MergedVersions(List<? extends Versions> sources, long from) {
    for (Versions source : sources) {
      source.seek(from);
      waiting.add(source);
    }
  }

  private static int compare(Versions one, Versions other) {
    return one.key == other.key
        ? Long.compare(other.snapshot, one.snapshot)
        : Long.compare(one.key, other.key);
  }

  /// The cursor that is at the next version, or null if none is left.
  @Nullable Versions next() {
    Versions least = current;
    if (least == null) {
      least = waiting.poll();
    } else {
      least.next();
      Versions rival = waiting.peek();
      if (rival != null && compare(rival, least) < 0) {
        waiting.add(least);
        least = waiting.remove();
      }
    }
    current = least;
    return least == null || least.key == Versions.END ? null : least;
  }
}
