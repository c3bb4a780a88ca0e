package reach.generate.market;

/// Pairs that can be read in any order. Each is in one numbered *cell*, and some cells are empty.
public interface Cells {
  long cells();

  void write(long cell, PairSink sink);
}
