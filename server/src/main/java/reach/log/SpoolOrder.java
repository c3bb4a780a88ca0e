package reach.log;

import java.util.List;

/// The leader's request that a log node replace the log's first blocks by spools.
///
/// @param epoch in which, under the view of this version, every replica of the other groups had
///   flushed `through`
/// @param groups those whose slices must be kept, in ascending order
public record SpoolOrder(long epoch, long viewVersion, long through, List<Integer> groups) {
  public static final String METHOD = "log.spool";
}
