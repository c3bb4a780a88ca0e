package reach.sketch;

/// How a change's households divide into slices, each of which is a range of shards.
public interface Slicing {
  int slices();

  /// The slice of a household with this non-negative placement hash.
  int sliceOf(int placement);
}
