package reach.store.tree;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import reach.store.record.Records;
import reach.store.run.DamagedScan;

/// The ranges of pairs that damage has taken from some runs.
public final class Holes implements DamagedScan.Losses {
  /// The first and last pair of each, as additions. None overlap.
  private final TreeMap<Long, Long> ranges = new TreeMap<>();

  @Override
  public void add(long from, long to) {
    long first = pairOf(from);
    long last = pairOf(to - 1);
    for (var met = ranges.floorEntry(last);
        met != null && met.getValue() >= first;
        met = ranges.floorEntry(last)) {
      first = Math.min(first, met.getKey());
      last = Math.max(last, met.getValue());
      ranges.remove(met.getKey());
    }
    ranges.put(first, last);
  }

  /// Whether any pair from one record's to another's is lost.
  public boolean meets(long first, long last) {
    Map.Entry<Long, Long> hole = ranges.floorEntry(last);
    return hole != null && pairOf(first) <= hole.getValue();
  }

  /// Whether every one is.
  public boolean covers(long first, long last) {
    Map.Entry<Long, Long> hole = ranges.floorEntry(first);
    return hole != null && pairOf(last) <= hole.getValue();
  }

  public boolean covers(long record) {
    return covers(record, record);
  }

  /// The first pair from one on that is lost, or else [Records#END].
  public long firstFrom(long pair) {
    return covers(pair) ? pair : Objects.requireNonNullElse(ranges.ceilingKey(pair), Records.END);
  }

  /// From the first to the last of some pairs that are lost.
  Optional<Remains.Span> within(Remains.Span some) {
    Map.Entry<Long, Long> last = ranges.floorEntry(some.last());
    if (last == null || last.getValue() < some.first()) {
      return Optional.empty();
    }
    long first = covers(some.first()) ? some.first() : ranges.tailMap(some.first()).firstKey();
    return Optional.of(new Remains.Span(first, Math.min(some.last(), last.getValue())));
  }

  static long pairOf(long record) {
    return record & ~Records.REMOVAL;
  }
}
