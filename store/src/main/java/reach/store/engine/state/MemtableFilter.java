package reach.store.engine.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reach.store.record.BloomFilter;
import reach.store.record.Probe;
import reach.store.record.Records;

/// The Bloom filter of a memtable's lists. It is built only once scattered look-ups have cost about
/// as much as it does, so a load by household or by segment never pays for it. It changes in place,
/// and only the thread that applies may use it.
final class MemtableFilter {
  /// Fewer records than this stay in the processor's cache, and need no filter.
  private static final int UNFILTERED = 1 << 13;

  /// Finding a list in a memtable costs about as much as adding this many records to a filter.
  private static final int RECORDS_A_SEARCH = 64;

  /// A small memtable gets a filter for this many records, and a whole one if it outgrows that.
  private static final int SMALL = 1 << 17;

  private @Nullable BloomFilter bits;
  private long records;
  private long most;
  private long capacity;
  private long searchedLists;
  private boolean wanted;

  /// @param total the memtable's records, with these
  void add(Delta delta, long total, Limits limits) {
    records = total;
    most = Math.max(total, limits.memtableRecords());
    if (total > capacity && total < most) {
      bits = null;
    }
    if (bits != null) {
      bits.addInAnyOrder(delta.lists());
    }
  }

  /// A filter of all the memtable's deltas, or null if the probe should search them without one.
  @Nullable BloomFilter forSearch(Probe probe, List<Delta> deltas) {
    if (bits == null && records >= UNFILTERED) {
      searchedLists += Records.majorsIn(probe.keys.values, probe.keys.size);
      wanted |= RECORDS_A_SEARCH * searchedLists >= records;
      if (wanted) {
        capacity = records < SMALL ? Math.min(most, SMALL) : most;
        BloomFilter built = BloomFilter.ofAnyOrder(Math.toIntExact(capacity));
        deltas.forEach(delta -> built.addInAnyOrder(delta.lists()));
        bits = built;
      }
    }
    return bits;
  }
}
