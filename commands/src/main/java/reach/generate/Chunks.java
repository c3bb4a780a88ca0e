package reach.generate;

import reach.generate.market.PairSink;

/// A data set cut into numbered chunks, which together hold each pair once. Any chunk can be made
/// alone, by any thread on any machine.
public interface Chunks {
  int count();

  void write(long chunk, PairSink sink);
}
