package reach.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import reach.store.engine.state.Limits;
import reach.store.tree.MergePolicy;
import reach.store.tree.TreeName;

/// Runs the real [MergePolicy] on sizes alone, with the limits of a 4 GiB node: a first load of 15B
/// pairs by segment, and then two years of 10,000 net changes a second, half of them removals. No
/// removal meets its pair before a partition's oldest run is rewritten, which is the worst case.
class TwoYearsTest {
  /// Of its heap of 2 GiB, the collector leaves about this much usable.
  private static final Limits LIMITS = Limits.of(1_900_000_000, 1);

  private static final long PAIRS = 15_000_000_000L;
  private static final long CHANGES_A_YEAR = 10_000L * 86_400 * 365;

  /// Measured bytes for a record: in a run of the whole partition, and more for each halving of
  /// that.
  private static final double LIST_BYTES = 1.57;

  private static final double ROW_BYTES = 2.07;
  private static final double HALVING_BYTES = 0.17;

  /// A run with removals spends a bit on each sign.
  private static final double SIGN_BYTES = 0.125;

  /// Calculated for a change: 5.5 in the change log, and half as much for the saved tables.
  private static final double LOG_BYTES = 8.25;

  /// Where the lists change. Rows always change evenly, as households are hashed.
  enum Traffic {
    SCATTERED,
    /// The nth partition changes 1/n as often as the first.
    SKEWED,
    /// Every add goes to a new segment, and old segments shrink.
    DRIFTING
  }

  @ParameterizedTest
  @EnumSource
  void filesHeapDiskAndWritesStayBounded(Traffic traffic) {
    var lists = new Tree(LIMITS.policyFor(TreeName.LISTS, reach.store.tree.Tree.EMPTY), LIST_BYTES);
    var rows = new Tree(LIMITS.policyFor(TreeName.ROWS, reach.store.tree.Tree.EMPTY), ROW_BYTES);
    int flush = LIMITS.memtableRecords();
    while (lists.live < PAIRS) {
      lists.flush(Traffic.DRIFTING, flush, 0);
      rows.flush(Traffic.SCATTERED, flush, 0);
    }
    for (int year = 1; year <= 2; year++) {
      lists.written = 0;
      rows.written = 0;
      int files = 0;
      double disk = 0;
      for (long i = 0; i < CHANGES_A_YEAR / flush; i++) {
        lists.flush(traffic, flush / 2, flush / 2);
        rows.flush(Traffic.SCATTERED, flush / 2, flush / 2);
        if (i % 37 == 0) {
          files = Math.max(files, lists.files() + rows.files());
          disk = Math.max(disk, lists.bytes() + rows.bytes());
          assertThat(lists.needingFilters()).isLessThanOrEqualTo(LIMITS.filterRecords());
        }
      }
      double bytesAChange = (lists.written + rows.written) / CHANGES_A_YEAR + LOG_BYTES;
      double amplification = bytesAChange / (LIST_BYTES + ROW_BYTES);
      double largest = Math.max(lists.largestMerge, rows.largestMerge);
      System.out.printf(
          "%s, year %d: amplification %.1f, %d files, %.1f GB, largest merge %.2f GB%n",
          traffic, year, amplification, files, disk / 1e9, largest / 1e9);
      assertThat(amplification).isLessThan(25);
      assertThat(files).isLessThan(2_000);
      assertThat(disk).isLessThan(1.2 * PAIRS * (LIST_BYTES + ROW_BYTES));
      assertThat(largest).isLessThan(0.6e9);
    }
  }

  private static final class Partition {
    long[] sizes = {};
    long live;
  }

  /// A tree's sizes.
  private static final class Tree {
    final List<Partition> partitions = new ArrayList<>(List.of(new Partition()));
    final MergePolicy policy;
    final double recordBytes;
    long live;
    double written;
    double largestMerge;

    Tree(MergePolicy policy, double recordBytes) {
      this.policy = policy;
      this.recordBytes = recordBytes;
    }

    void flush(Traffic traffic, long adds, long removals) {
      int n = partitions.size();
      double[] weights = new double[n];
      double total = 0;
      for (int p = 0; p < n; p++) {
        weights[p] = (partitions.get(p).live + 1.0) / (traffic == Traffic.SKEWED ? p + 1 : 1);
        total += weights[p];
      }
      for (int p = 0; p < n; p++) {
        Partition partition = partitions.get(p);
        double share = weights[p] / total;
        long removed = Math.min(partition.live, Math.round(removals * share));
        long added = traffic != Traffic.DRIFTING ? Math.round(adds * share) : p == n - 1 ? adds : 0;
        partition.live += added - removed;
        live += added - removed;
        write(partition, partition.sizes.length, added + removed);
      }
      for (int p = n - 1; p > 0; p--) {
        if (policy.joins(partitions.get(p - 1).sizes, partitions.get(p).sizes)) {
          join(partitions.get(p - 1), partitions.remove(p));
        }
      }
      // The policy first puts each partition right by itself. Asking it so is the same, and
      // quicker.
      for (int p = 0; p < partitions.size(); p++) {
        for (boolean merged = true; merged; ) {
          merged = mergeOne(p, p + 1, MergePolicy.sum(partitions.get(p).sizes, 0));
        }
      }
      for (boolean merged = true; merged; ) {
        merged = mergeOne(0, partitions.size(), live);
      }
    }

    private boolean mergeOne(int from, int to, long pairs) {
      List<MergePolicy.Shape> shapes = new ArrayList<>(to - from);
      for (int p = from; p < to; p++) {
        shapes.add(new MergePolicy.Shape(partitions.get(p).sizes, 0));
      }
      Optional<MergePolicy.Choice> next = policy.next(shapes, pairs, Long.MAX_VALUE);
      next.ifPresent(
          choice ->
              merge(
                  new MergePolicy.Choice(
                      from + choice.partition(), choice.first(), choice.pieces())));
      return next.isPresent();
    }

    private static void join(Partition left, Partition right) {
      long[] sizes = new long[left.sizes.length + right.sizes.length];
      for (int i = 0, j = 0; i + j < sizes.length; ) {
        boolean own =
            j == right.sizes.length || (i < left.sizes.length && left.sizes[i] >= right.sizes[j]);
        sizes[i + j] = own ? left.sizes[i++] : right.sizes[j++];
      }
      left.sizes = sizes;
      left.live += right.live;
    }

    private void merge(MergePolicy.Choice choice) {
      Partition whole = partitions.get(choice.partition());
      if (choice.first() > 0) {
        write(whole, choice.first(), MergePolicy.sum(whole.sizes, choice.first()));
        return;
      }
      largestMerge = Math.max(largestMerge, whole.live * recordBytes);
      partitions.remove(choice.partition());
      for (int piece = 0; piece < choice.pieces(); piece++) {
        Partition part = new Partition();
        part.live = (whole.live + piece) / choice.pieces();
        write(part, 0, part.live);
        partitions.add(choice.partition() + piece, part);
      }
    }

    /// Replaces the runs from `first` on with one.
    private void write(Partition partition, int first, long size) {
      partition.sizes = Arrays.copyOf(partition.sizes, size > 0 ? first + 1 : first);
      if (size > 0) {
        partition.sizes[first] = size;
        written += bytesOf(partition, first);
      }
    }

    private double bytesOf(Partition partition, int run) {
      double size = (double) partition.sizes[run];
      double halvings = Math.max(0, Math.log(partition.live / size) / Math.log(2));
      return size * (recordBytes + HALVING_BYTES * halvings + (run > 0 ? SIGN_BYTES : 0));
    }

    double bytes() {
      double bytes = 0;
      for (Partition partition : partitions) {
        for (int run = 0; run < partition.sizes.length; run++) {
          bytes += bytesOf(partition, run);
        }
      }
      return bytes;
    }

    int files() {
      return partitions.stream().mapToInt(each -> each.sizes.length).sum();
    }

    long needingFilters() {
      return partitions.stream().mapToLong(each -> MergePolicy.sum(each.sizes, 2)).sum();
    }
  }
}
