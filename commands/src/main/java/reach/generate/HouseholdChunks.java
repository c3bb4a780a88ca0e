package reach.generate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import reach.generate.market.PairSink;

/// A data set cut into numbered runs of whole households, each with about `rows` pairs.
record HouseholdChunks(Generator data, int rows) implements Chunks {
  private int householdsEach() {
    return Math.max(1, (int) (rows / data.meanDegree()));
  }

  @Override
  public int count() {
    return Math.ceilDiv(data.households(), householdsEach());
  }

  @Override
  public void write(long chunk, PairSink sink) {
    IntArrayList segments = new IntArrayList();
    int first = Math.toIntExact(chunk * householdsEach());
    int end = Math.min(data.households(), first + householdsEach());
    for (int household = first; household < end; household++) {
      data.segmentsOf(household, segments);
      for (int i = 0; i < segments.size(); i++) {
        sink.add(segments.getInt(i), household);
      }
    }
  }
}
