package reach.deputy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import reach.base.Deadline;
import reach.catalog.Catalog;
import reach.runtime.Coalescer;
import reach.runtime.Scheduler;
import reach.runtime.Timing;

/// The entries of the name log that a deputy fetched last, so that its gateways share each fetch.
final class NameCache {
  private static final long MAX_BYTES = 96 << 20;
  private static final int OVERHEAD_BYTES = 96;
  private static final int REPLY_BYTES = 768 << 10;

  private final Scheduler scheduler;
  private final Catalog catalog;
  private final Coalescer<Long, List<byte[]>> fetches;
  private final Map<Long, byte[]> entries = new LinkedHashMap<>();
  private long bytes;
  private long knownLength;
  private Deadline nextPoll;

  NameCache(Scheduler scheduler, Supplier<Duration> spacing, Catalog catalog) {
    this.scheduler = scheduler;
    this.catalog = catalog;
    fetches = new Coalescer<>(scheduler, "segment names", spacing, this::fetchAll);
    nextPoll = scheduler.after(Duration.ZERO);
  }

  /// Notes that the log has at least this many entries.
  synchronized void learn(long length) {
    knownLength = Math.max(knownLength, length);
  }

  /// Entries from `from` on. Past the known end of the log, the catalog is asked only now and then.
  List<byte[]> read(long from, Deadline deadline) {
    List<byte[]> found = cached(from);
    return found.isEmpty() && isWorthAsking(from) ? fetches.get(from, 0, deadline) : found;
  }

  private synchronized boolean isWorthAsking(long from) {
    if (from < knownLength) {
      return true;
    }
    boolean due = nextPoll.passed();
    if (due) {
      nextPoll = scheduler.after(Timing.UPKEEP_PERIOD);
    }
    return due;
  }

  private List<List<byte[]>> fetchAll(List<Long> starts) {
    var found = new LinkedHashMap<Long, List<byte[]>>();
    starts.stream().sorted().forEach(from -> found.computeIfAbsent(from, this::fetch));
    return starts.stream().map(from -> found.getOrDefault(from, List.of())).toList();
  }

  private List<byte[]> fetch(long from) {
    if (cached(from).isEmpty()) {
      keep(from, catalog.readNames(from, scheduler.afterStall(Timing.LONG_TIMEOUT)));
    }
    return cached(from);
  }

  private synchronized List<byte[]> cached(long from) {
    var found = new ArrayList<byte[]>();
    for (long size = 0; size < REPLY_BYTES; ) {
      byte[] entry = entries.get(from + found.size());
      if (entry == null) {
        break;
      }
      found.add(entry);
      size += entry.length + OVERHEAD_BYTES;
    }
    return found;
  }

  private synchronized void keep(long from, List<byte[]> fetched) {
    for (int i = 0; i < fetched.size(); i++) {
      if (entries.putIfAbsent(from + i, fetched.get(i)) == null) {
        bytes += fetched.get(i).length + OVERHEAD_BYTES;
      }
      learn(from + i + 1);
    }
    for (var oldest = entries.values().iterator(); bytes > MAX_BYTES; oldest.remove()) {
      bytes -= oldest.next().length + OVERHEAD_BYTES;
    }
  }
}
