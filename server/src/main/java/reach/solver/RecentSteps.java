package reach.solver;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import reach.plan.SizeTable;
import reach.question.Step;
import reach.question.Tally;

/// The last steps that a size table took, which give sizes as they were when a running plan began.
/// Readers may share it, but not with a writer.
final class RecentSteps {
  /// Going through more would cost as much as a round to the groups.
  static final long MAX_BYTES = 2 << 20;

  /// Consecutive, and newest first.
  private final Deque<Step> steps = new ArrayDeque<>();

  private long bytes;
  private long oldestSnapshot;

  /// For a table that is at this snapshot.
  RecentSteps(long snapshot) {
    oldestSnapshot = snapshot;
  }

  void add(Step step) {
    steps.addFirst(step);
    bytes += step.bytes();
    while (bytes > MAX_BYTES) {
      Step dropped = steps.removeLast();
      bytes -= dropped.bytes();
      oldestSnapshot = dropped.snapshot();
    }
  }

  /// Some segments' sizes at a snapshot that the table has reached. Empty if it is too old, or a
  /// segment is too large for the table to count.
  Optional<long[]> sizesAt(long snapshot, int[] segments, SizeTable table) {
    if (snapshot < oldestSnapshot) {
      return Optional.empty();
    }
    var sizes =
        new Int2IntOpenHashMap(
            segments,
            Arrays.stream(segments).map(table::sizeOf).toArray(),
            Hash.VERY_FAST_LOAD_FACTOR);
    if (sizes.containsValue(Integer.MAX_VALUE)) {
      return Optional.empty();
    }
    Tally.Visitor undo =
        (segment, change) -> {
          if (sizes.containsKey(segment)) {
            sizes.addTo(segment, -change);
          }
        };
    steps.stream()
        .takeWhile(step -> step.snapshot() > snapshot)
        .flatMap(step -> step.parts().stream())
        .forEach(part -> part.forEach(undo));
    return Optional.of(Arrays.stream(segments).mapToLong(sizes::get).toArray());
  }
}
