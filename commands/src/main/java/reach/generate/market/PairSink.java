package reach.generate.market;

/// Takes pairs as numbers.
@FunctionalInterface
public interface PairSink {
  void add(int segment, int household);
}
