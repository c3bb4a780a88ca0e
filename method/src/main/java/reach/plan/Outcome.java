package reach.plan;

/// A finished plan's picks and their gains, with the size of the sketch that chose them.
///
/// @param beaten whether a challenge showed that its ties matter, so that it must be raced
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Outcome(int[] picks, Counts counts, int households, int pairs, boolean beaten) {
  public Outcome(int[] picks, Counts counts, int households, int pairs) {
    this(picks, counts, households, pairs, /* beaten= */ false);
  }

  public Outcome asBeaten() {
    return new Outcome(picks, counts, households, pairs, /* beaten= */ true);
  }
}
