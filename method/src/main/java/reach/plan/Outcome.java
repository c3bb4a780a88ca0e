package reach.plan;

import java.util.stream.IntStream;

/// A finished plan's picks and their gains, with the size of the sketch that chose them.
///
/// @param standing what a challenge showed of it
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
public record Outcome(int[] picks, Counts counts, int households, int pairs, Standing standing) {
  public enum Standing {
    /// It needs no further check.
    SOUND,
    /// A challenger showed that its ties matter, so it must be raced.
    BEATEN,
    /// It is only a draft, after which following greedy costs less than more sketches.
    UNFINISHED
  }

  public Outcome(int[] picks, Counts counts, int households, int pairs) {
    this(picks, counts, households, pairs, Standing.SOUND);
  }

  public Outcome with(Standing other) {
    return new Outcome(picks, counts, households, pairs, other);
  }

  public boolean beaten() {
    return standing == Standing.BEATEN;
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
        standing);
  }
}
