package reach.store;

/// Keeps some of a list's households, and gives each a label. Labels ascend with the households'
/// numbers, and are not negative. Thread-safe.
@FunctionalInterface
public interface ListFilter {
  /// Writes the labels of those that it keeps of the ascending numbers in `[from, to)` to `out` from
  /// `start`, and returns the end there. It may use room for them all, and may work in place.
  int keep(int[] numbers, int from, int to, int[] out, int start);
}
