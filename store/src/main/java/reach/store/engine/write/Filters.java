package reach.store.engine.write;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import reach.store.engine.state.Folder;
import reach.store.engine.state.Index;
import reach.store.engine.state.View;
import reach.store.engine.state.Views;
import reach.store.record.BloomFilter;
import reach.store.run.Run;
import reach.store.run.RunScan;
import reach.store.tree.TreeName;

/// Keeps the runs' Bloom filters near their [FilterShares], and within the budget. Only the lists
/// have them.
public final class Filters {
  /// The shares leave a tenth of the budget, or a new filter would soon be cut.
  private static final double PLANNED_SHARE = 0.9;

  /// A filter is built again if that would spare this share of its run's look-ups.
  private static final double WORTH_BUILDING = 0.1;

  private final Folder folder;
  private final Views views;
  private final AtomicBoolean rebuilding = new AtomicBoolean();

  public Filters(Folder folder, Views views) {
    this.folder = folder;
    this.views = views;
  }

  /// The empty filter for a new run of so many records, once these others are gone.
  LongFunction<@Nullable BloomFilter> wanted(TreeName tree, List<Run> replaced) {
    if (!tree.equals(TreeName.LISTS)) {
      return _ -> null;
    }
    return records -> {
      List<Run> others =
          bySize(views.index()).stream().filter(run -> !replaced.contains(run)).toList();
      long bits = sharesOf(others, records).bitsFor(records);
      return bits == 0 ? null : BloomFilter.ofAscending(records, bits);
    };
  }

  /// Cuts the filters that are furthest over their shares, until all are within the budget.
  void trim() {
    List<Run> runs = bySize(views.index());
    while (room(runs) < 0) {
      FilterShares shares = sharesOf(runs);
      Run largest =
          Collections.max(
              runs, Comparator.comparingLong(run -> bitsOf(run) - shares.bitsFor(run.records())));
      BloomFilter filter = largest.filter();
      largest.setFilter(
          filter == null ? null : filter.truncatedTo(shares.bitsFor(largest.records())));
    }
  }

  /// Builds one filter that is missing, as all are after a restart, or too small. It says whether
  /// it did.
  public boolean rebuildOne() {
    if (!rebuilding.compareAndSet(false, true)) {
      return false;
    }
    try (View view = views.open()) {
      List<Run> runs = bySize(view.index());
      FilterShares shares = sharesOf(runs);
      long room = room(runs);
      for (Run run : runs) {
        long share = shares.bitsFor(run.records());
        BloomFilter filter = run.filter();
        double spared =
            (filter == null ? 1 : filter.falsePositives())
                - BloomFilter.falsePositives((double) share / (double) run.records());
        if (spared > WORTH_BUILDING && share - bitsOf(run) <= room) {
          build(run, share);
          return true;
        }
      }
      return false;
    } finally {
      rebuilding.set(false);
    }
  }

  /// @param more the records of runs that are not written yet
  private FilterShares sharesOf(List<Run> runs, long... more) {
    return FilterShares.within(
        (long) (PLANNED_SHARE * (double) budgetBits()),
        LongStream.concat(runs.stream().mapToLong(Run::records), LongStream.of(more)).toArray());
  }

  private long room(List<Run> runs) {
    return budgetBits() - runs.stream().mapToLong(Filters::bitsOf).sum();
  }

  private long budgetBits() {
    return folder.limits().filterRecords() * BloomFilter.BITS_PER_RECORD;
  }

  private static long bitsOf(Run run) {
    BloomFilter filter = run.filter();
    return filter == null ? 0 : filter.bits();
  }

  private static void build(Run run, long bits) {
    BloomFilter filter = BloomFilter.ofAscending(run.records(), bits);
    for (var scan = new RunScan(run); scan.has(1); scan.at = scan.end) {
      filter.addAscending(scan.records, scan.at, scan.end);
    }
    run.setFilter(filter);
  }

  private static List<Run> bySize(Index index) {
    return index
        .tree(TreeName.LISTS)
        .runs()
        .sorted(Comparator.comparingLong(Run::records))
        .toList();
  }
}
