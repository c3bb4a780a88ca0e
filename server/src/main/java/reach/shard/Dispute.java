package reach.shard;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.apache.commons.io.function.IOFunction;
import reach.store.DayDigest;

/// Finds the segments in which a copy that must give way may have been the right one. It halves the
/// ranges in which it differs from the winner. One thread steps it.
final class Dispute {
  private final Function<Comparison.Range, DayDigest> winner;
  private final Deque<Comparison.Range> open;
  private final List<Integer> segments = new ArrayList<>();

  /// @param differing ascending. They are read again at each step's snapshot.
  Dispute(Function<Comparison.Range, DayDigest> winner, List<Comparison.Range> differing) {
    this.winner = winner;
    open = new ArrayDeque<>(differing);
  }

  /// One that fails can be repeated.
  void step(long snapshot, IOFunction<Comparison.Range, DayDigest> loser) throws IOException {
    Comparison.Range range = open.element().at(snapshot);
    DayDigest theirs = winner.apply(range);
    DayDigest own = loser.apply(range);
    open.remove();
    if (theirs.hasTheVoteOf(own)) {
      return;
    }
    if (range.first() < range.last()) {
      open.push(range.upperPart());
      open.push(range.lowerPart());
    } else if (!theirs.refutes(own) || own.refutes(theirs)) {
      segments.add(range.first());
    }
  }

  boolean isDone() {
    return open.isEmpty();
  }

  /// Ascending.
  List<Integer> segments() {
    return List.copyOf(segments);
  }
}
