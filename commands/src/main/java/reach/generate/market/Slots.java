package reach.generate.market;

/// Pairs that can be read in any order. Each is in one numbered *slot*, and some slots are empty.
public interface Slots {
  long slots();

  void write(long slot, PairSink sink);
}
