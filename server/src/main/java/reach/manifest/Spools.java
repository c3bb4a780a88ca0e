package reach.manifest;

import java.util.List;
import java.util.Map;

/// The part of the log before its truncation point.
///
/// @param all oldest first. Each begins where the one before it ends, and the last ends at the
///   truncation point.
/// @param floors for each group in the last one, the snapshot after which every spool has it
public record Spools(List<Spool> all, Map<Integer, Long> floors) {
  public static final Spools NONE = new Spools(List.of(), Map.of());

  /// A group's *floor*: the log has all its slices after this snapshot. It never falls.
  public long floor(int group, long truncated) {
    return floors.getOrDefault(group, truncated);
  }

  /// Those that have anything after a snapshot.
  public List<Spool> from(long snapshot) {
    int first = all.size();
    while (first > 0 && all.get(first - 1).through() > snapshot) {
      first--;
    }
    return all.subList(first, all.size());
  }

  /// About what the blocks after a snapshot took before spools replaced them.
  public long replacedBytesAfter(long snapshot) {
    return from(snapshot).stream().mapToLong(spool -> spool.replacedBytesAfter(snapshot)).sum();
  }
}
