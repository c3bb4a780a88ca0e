package reach.plan;

/// A finished plan's picks and their gains, with the size of the sketch that chose them.
///
/// @param beaten whether a challenge showed that its ties matter, so that it must be raced
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Outcome(int[] picks, Counts counts, int households, int pairs, boolean beaten) {
  Outcome(int[] picks, Counts counts, int households, int pairs) {
    this(picks, counts, households, pairs, /* beaten= */ false);
  }

  Outcome asBeaten() {
    return new Outcome(picks, counts, households, pairs, /* beaten= */ true);
  }
}
