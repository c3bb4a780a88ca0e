package reach.load;

/// Divides a load's pairs among lanes, each of which fills batches of its own.
///
/// @param serial whether a lane's batches must be saved one after the other
record Lanes(int count, boolean serial, Chooser chooser) {
  /// For pairs whose order does not matter.
  static final Lanes ONE = new Lanes(1, false, (_, _) -> 0);

  /// In place of a lane: the pair is not sent.
  static final int NONE = -1;

  @FunctionalInterface
  interface Chooser {
    /// Takes the IDs as CSV cells. Several threads may call it.
    int laneOf(byte[] segment, byte[] household);
  }

  /// Keeps the order of each household's rows, and so of each pair's.
  static Lanes byHousehold(int count) {
    return new Lanes(
        count, true, (_, household) -> Math.floorMod(PairKey.ofHousehold(household), count));
  }
}
