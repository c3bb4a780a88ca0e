package reach.store.engine.state;

import reach.io.NodeHeap;
import reach.store.record.BloomFilter;
import reach.store.record.Records;
import reach.store.tree.MergePolicy;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// How large a store lets its parts grow. No answer depends on these.
///
/// @param memtableRecords a memtable with this many changes is written as runs
/// @param partitionRecords a partition with more is split
/// @param filterRecords the budget for the lists' Bloom filters, in records of 10 bits
/// @param minLogBytes the tables are not saved for less of the change log than this
/// @param historyRuns when flushed generations keep more runs than this, each one's are joined
public record Limits(
    int memtableRecords,
    long partitionRecords,
    long filterRecords,
    long minLogBytes,
    int historyRuns) {
  public static final int MAX_RUNS = 5;
  public static final int MOST_BATCH_PAIRS = 1 << 18;

  private static final int MOST_MEMTABLE_RECORDS = 4_000_000;
  private static final int FEWEST_MEMTABLE_RECORDS = 50_000;

  /// More stores than this share those fewest records, or their memtables and caches would outgrow
  /// a small heap.
  private static final int STORES_WITH_THE_FEWEST = 20;

  /// A change is in a memtable twice, as 8 bytes.
  private static final int CHANGE_BYTES = 16;

  /// For one of the stores that share a heap. Their open memtables get a 32nd of it, twice as much
  /// again may wait to be written, and their filters get a tenth.
  public static Limits of(long heapBytes, int stores) {
    long share = heapBytes / Math.max(1, stores);
    int fewest =
        FEWEST_MEMTABLE_RECORDS * STORES_WITH_THE_FEWEST / Math.max(STORES_WITH_THE_FEWEST, stores);
    return new Limits(
        Math.clamp(share / 32 / CHANGE_BYTES, fewest, MOST_MEMTABLE_RECORDS),
        256_000_000,
        share / 10 * Byte.SIZE / BloomFilter.BITS_PER_RECORD,
        64L << 20,
        2048);
  }

  Limits withMemtablesScaled(double scale) {
    return new Limits(
        (int) (scale * memtableRecords), partitionRecords, filterRecords, minLogBytes, historyRuns);
  }

  /// On a small disk, a merge and a flush must each take only a few hundredths of it. Otherwise the
  /// merges that give space back would no longer fit once it is mostly full.
  Limits onDiskOf(long bytes) {
    return new Limits(
        Math.clamp(bytes / 512, 1, memtableRecords),
        Math.clamp(bytes / 64, 2, partitionRecords),
        filterRecords,
        Math.min(bytes / 64, minLogBytes),
        historyRuns);
  }

  /// The cached lists take as much of the heap as one to three memtables, and so do the cached
  /// rows. A small heap has less to spare.
  ///
  /// @param outgrown whether the node needs the memory for its page cache. It then keeps more only
  ///   if it has the cores to serve many plans at once.
  public int cachedInts(boolean outgrown) {
    int cores = outgrown ? NodeHeap.usableCores() : NodeHeap.usableCoresOf(Integer.MAX_VALUE);
    return Math.clamp(cores / 2, 1, 3) * memtableRecords * (CHANGE_BYTES / Integer.BYTES);
  }

  /// Details are flushed once they take as much of the heap as a memtable.
  public long detailBytes() {
    return (long) memtableRecords * CHANGE_BYTES;
  }

  /// Replacing, erasing and expiring read about this many pairs at a time.
  public int batchPairs() {
    return Math.min(MOST_BATCH_PAIRS, memtableRecords);
  }

  /// Whether a snapshot has so many changes that the heap must never hold them twice.
  public boolean isHuge(long records) {
    return records > 2L * memtableRecords;
  }

  public MergePolicy policyFor(TreeName name, Tree tree) {
    long most = partitionRecords;
    if (name.holdsDays()) {
      // One segment's days cannot be split, so a partition must have room for a few of the longest.
      long mask = new Partition(0, tree.runs().toList()).mask();
      most = Math.max(most, 4L << Long.bitCount(mask & ~Records.MAJOR));
    }
    return new MergePolicy(
        MAX_RUNS, most, name.equals(TreeName.LISTS) ? filterRecords : Long.MAX_VALUE);
  }
}
