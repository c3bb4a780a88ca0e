package reach.store.engine;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import reach.store.record.BloomFilter;
import reach.store.run.Run;
import reach.store.run.RunScan;
import reach.store.tree.TreeName;

/// Decides which runs have Bloom filters, and how large. Only the lists do. Each filter saves about
/// as many reads as any other, so to meet the budget the largest is folded first, and dropped once it
/// can be folded no more.
final class Filters {
  /// A filter is built again only if that leaves a tenth of the budget, or it would soon be folded.
  private static final double REBUILD_SHARE = 0.9;

  /// Stands for no filter, among counts of folds.
  static final int DROPPED = BloomFilter.MOST_FOLDS + 1;

  private final Folder folder;
  private final Views views;
  private final AtomicBoolean rebuilding = new AtomicBoolean();

  Filters(Folder folder, Views views) {
    this.folder = folder;
    this.views = views;
  }

  /// The empty filter for a new run of so many records, once these others are gone.
  LongFunction<@Nullable BloomFilter> wanted(TreeName tree, List<Run> replaced) {
    return records -> {
      if (!tree.equals(TreeName.LISTS)) {
        return null;
      }
      LongStream others =
          bySize(views.index()).stream().filter(run -> !replaced.contains(run)).mapToLong(Run::records);
      long[] sizes = LongStream.concat(LongStream.of(records), others).toArray();
      int folds = foldsWithin(folder.limits().filterRecords(), sizes)[0];
      return folds == DROPPED ? null : BloomFilter.ofAscending(records, folds);
    };
  }

  /// Folds and drops filters until they are within the budget.
  void trim() {
    List<Run> runs = bySize(views.index());
    int[] folds = foldsWithin(folder.limits().filterRecords(), sizesOf(runs));
    for (int i = 0; i < folds.length; i++) {
      BloomFilter filter = runs.get(i).filter();
      if (filter != null && filter.folds() < folds[i]) {
        runs.get(i).setFilter(folds[i] == DROPPED ? null : filter.foldedTo(folds[i]));
      }
    }
  }

  /// Builds one filter that is missing, as all are after a restart, or that could be larger. It says
  /// whether it did.
  boolean rebuildOne() {
    if (!rebuilding.compareAndSet(false, true)) {
      return false;
    }
    try (View view = views.open()) {
      List<Run> runs = bySize(view.index());
      long budget = (long) (REBUILD_SHARE * folder.limits().filterRecords());
      int[] folds = foldsWithin(budget, sizesOf(runs));
      for (int i = 0; i < folds.length; i++) {
        BloomFilter filter = runs.get(i).filter();
        if (folds[i] < (filter == null ? DROPPED : filter.folds())) {
          build(runs.get(i), folds[i]);
          return true;
        }
      }
      return false;
    } finally {
      rebuilding.set(false);
    }
  }

  /// How often to fold the filter of each run.
  ///
  /// @param budget how many records may have whole filters
  static int[] foldsWithin(long budget, long[] records) {
    int[] folds = new int[records.length];
    IntToLongFunction cost = run -> folds[run] == DROPPED ? 0 : Math.ceilDiv(records[run], 1 << folds[run]);
    var dearest = new PriorityQueue<>(Comparator.comparingLong((Integer run) -> -cost.applyAsLong(run)));
    IntStream.range(0, records.length).forEach(dearest::add);
    for (long total = Arrays.stream(records).sum(); total > budget; ) {
      int run = dearest.remove();
      total -= cost.applyAsLong(run);
      folds[run]++;
      total += cost.applyAsLong(run);
      dearest.add(run);
    }
    return folds;
  }

  private static void build(Run run, int folds) {
    BloomFilter filter = BloomFilter.ofAscending(run.records(), folds);
    for (var scan = new RunScan(run); scan.has(1); scan.at = scan.end) {
      filter.addAscending(scan.records, scan.at, scan.end);
    }
    run.setFilter(filter);
  }

  private static long[] sizesOf(List<Run> runs) {
    return runs.stream().mapToLong(Run::records).toArray();
  }

  private static List<Run> bySize(Index index) {
    return index
        .tree(TreeName.LISTS)
        .runs()
        .sorted(Comparator.comparingLong(Run::records))
        .toList();
  }
}
