package reach.store.tree;

import java.util.List;
import java.util.Optional;

/// Chooses merges from sizes alone. A merge takes one partition's runs from some place to the
/// newest.
///
/// @param maxRuns the most runs that a partition keeps
/// @param maxRecords a partition with more is rewritten in pieces
/// @param filterRecords the most records in all partitions' third and later runs. Those must have
///   Bloom filters, so that a look-up reads about two pages at most.
public record MergePolicy(int maxRuns, long maxRecords, long filterRecords) {
  /// Dead records may be one in this many of the live ones.
  private static final int GARBAGE_SHARE = 8;

  /// What the policy knows of a partition.
  ///
  /// @param sizes the records in each run, oldest first
  /// @param firstFree the runs before this one are being merged, or are older than some that are
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  public record Shape(long[] sizes, int firstFree) {}

  /// @param first the oldest run to merge
  /// @param pieces more than 1 splits the partition
  public record Choice(int partition, int first, int pieces) {}

  /// The most urgent merge.
  ///
  /// @param live the pairs that the runs hold, once removals are counted
  /// @param room the most records that the disk has room to merge
  public Optional<Choice> next(List<Shape> partitions, long live, long room) {
    return next(partitions, live, room, live / GARBAGE_SHARE);
  }

  /// @param mostDead the dead records that are worth no merge
  public Optional<Choice> next(List<Shape> partitions, long live, long room, long mostDead) {
    long stored = 0;
    long small = 0;
    boolean idle = true;
    for (int p = 0; p < partitions.size(); p++) {
      Shape shape = partitions.get(p);
      long total = sum(shape.sizes, 0);
      if (shape.firstFree == 0 && total > maxRecords && total <= room) {
        return Optional.of(choice(p, shape.sizes, 0));
      }
      int first = shape.sizes.length - shape.firstFree > maxRuns ? mostEven(shape, room) : -1;
      if (first >= 0) {
        return Optional.of(choice(p, shape.sizes, first));
      }
      stored += total;
      small += sum(shape.sizes, 2);
      idle &= shape.firstFree == 0;
    }
    // A merge under way may already be putting the totals right.
    if (!idle) {
      return Optional.empty();
    }
    Optional<Choice> forGarbage =
        stored - live > mostDead ? fullest(partitions, 0, room) : Optional.empty();
    return forGarbage.isEmpty() && small > filterRecords
        ? fullest(partitions, 1, room)
        : forGarbage;
  }

  /// Whether two neighbours should become one partition, which only joins their lists of runs.
  public boolean joins(long[] left, long[] right) {
    return sum(left, 0) + sum(right, 0) < maxRecords / 3;
  }

  /// The run that is smallest against all the newer ones together, or -1 if no merge fits. Merging
  /// from there evens out the ratios between runs.
  private static int mostEven(Shape shape, long room) {
    int best = -1;
    for (int i = shape.firstFree; i < shape.sizes.length - 1; i++) {
      if (sum(shape.sizes, i) <= room
          && (best < 0 || share(shape.sizes, i) > share(shape.sizes, best))) {
        best = i;
      }
    }
    return best;
  }

  /// Merges into the run at `first` where that moves the most for what it rewrites. Partitions thus
  /// fall out of step. If that merge does not fit, no other is worth its writes.
  private Optional<Choice> fullest(List<Shape> partitions, int first, long room) {
    int best = 0;
    for (int p = 1; p < partitions.size(); p++) {
      if (share(partitions.get(p).sizes, first) > share(partitions.get(best).sizes, first)) {
        best = p;
      }
    }
    long[] sizes = partitions.get(best).sizes;
    return sizes.length > first + 1 && sum(sizes, first) <= room
        ? Optional.of(choice(best, sizes, first))
        : Optional.empty();
  }

  private Choice choice(int partition, long[] sizes, int first) {
    long pieces = first > 0 ? 1 : Math.ceilDiv(sum(sizes, 0), maxRecords * 3 / 4);
    return new Choice(partition, first, (int) pieces);
  }

  private static double share(long[] sizes, int run) {
    return run + 1 < sizes.length ? (double) sum(sizes, run + 1) / (double) sizes[run] : 0;
  }

  /// The sizes from one on.
  public static long sum(long[] sizes, int from) {
    long sum = 0;
    for (int i = from; i < sizes.length; i++) {
      sum += sizes[i];
    }
    return sum;
  }
}
