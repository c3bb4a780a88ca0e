package reach.shard;

import java.util.List;
import java.util.stream.Stream;

/// What a shard node tells each voter, about once a second, while it has [DoubtedSegments].
///
/// @param keptCopies 0 once it has none
/// @param segments the [first][#firstOf] of their IDs
public record DoubtReport(String node, int keptCopies, List<String> segments) {
  public static final String METHOD = "control.doubts";

  /// How many IDs `status` gives.
  public static final int SHOWN = 20;

  /// One more than are shown, which tells that there are more.
  public static List<String> firstOf(Stream<String> ids) {
    return ids.distinct().sorted().limit(SHOWN + 1).toList();
  }
}
