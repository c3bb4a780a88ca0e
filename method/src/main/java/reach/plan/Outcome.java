package reach.plan;

import java.util.stream.IntStream;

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

  /// Without the picks that were not seen to add anyone. The others' gains stay as they are.
  ///
  /// @param included how many first picks stay in any case
  public Outcome withoutIdlePicks(int included) {
    long[] gains = counts.gains();
    int[] kept =
        IntStream.range(0, picks.length).filter(at -> at < included || gains[at] > 0).toArray();
    return new Outcome(
        IntStream.of(kept).map(at -> picks[at]).toArray(),
        counts.only(kept),
        households,
        pairs,
        beaten);
  }
}
