package reach.generate;

import reach.generate.market.PairSink;

/// Takes pairs to add, and pairs to remove.
public interface ChangeSink extends PairSink {
  void remove(int segment, int household);
}
