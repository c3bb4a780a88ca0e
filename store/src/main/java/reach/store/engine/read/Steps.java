package reach.store.engine.read;

import java.util.ArrayList;
import java.util.List;
import reach.question.Step;
import reach.question.Tally;
import reach.store.engine.state.Layer;

/// Builds one reply to [reach.store.Store#steps].
public final class Steps {
  private final int maxBytes;
  private final List<Step> steps = new ArrayList<>();
  private long snapshot;
  private long bytes;

  private Steps(long after, int maxBytes) {
    this.maxBytes = maxBytes;
    snapshot = after;
  }

  public static List<Step> between(History history, long after, long through, int maxBytes) {
    history.requireKept(after);
    var reply = new Steps(after, maxBytes);
    for (long apart : history.apart(after, through)) {
      if (!reply.addThrough(history, apart - 1) || !reply.add(history.between(apart - 1, apart))) {
        return reply.steps;
      }
    }
    boolean _ = reply.addThrough(history, through);
    return reply.steps;
  }

  /// Says whether there is room for more.
  private boolean addThrough(History history, long through) {
    history.forEach(snapshot, through, delta -> padTo(delta.last() - 1) && add(List.of(delta)));
    return padTo(through);
  }

  /// Adds steps for snapshots that changed no pair, and says whether there is room for more.
  private boolean padTo(long through) {
    boolean room = bytes <= maxBytes;
    while (room && snapshot < through) {
      room = add(List.of());
    }
    return room;
  }

  /// Adds the next snapshot, given the layers that add up to it.
  private boolean add(List<? extends Layer> layers) {
    Step step = new Step(++snapshot, layers.isEmpty() ? Tally.EMPTY : ViewReader.sumsOf(layers));
    steps.add(step);
    bytes += step.bytes();
    return bytes <= maxBytes;
  }
}
