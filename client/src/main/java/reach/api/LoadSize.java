package reach.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/// What an open load holds.
///
/// @param distinctPairs the pairs that its commit would leave, without repeats and expired rows
/// @param pairs the most that its commit would change: `rows` and `pairsBefore`
/// @param pairsBefore the pairs that its segments hold now, with those that it would empty
/// @param segmentsEmptied those under its prefix that have pairs, and that it does not name
/// @param fits whether `pairs` is within the limits
/// @param mostShrunk of its segments that would each shrink too much, the one that keeps least
public record LoadSize(
    long rows,
    long distinctPairs,
    long segments,
    long pairs,
    long pairsBefore,
    long segmentsEmptied,
    boolean fits,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Shrunk mostShrunk) {
  /// What one segment would hold, and what it holds now.
  public record Shrunk(String segment, long distinctPairs, long pairsBefore) {}

  /// With no segment that shrinks too much.
  public LoadSize(
      long rows,
      long distinctPairs,
      long segments,
      long pairs,
      long pairsBefore,
      long segmentsEmptied,
      boolean fits) {
    this(rows, distinctPairs, segments, pairs, pairsBefore, segmentsEmptied, fits, null);
  }

  /// With what a count of its pairs has found.
  public LoadSize counted(long distinct, @Nullable Shrunk shrunk) {
    return new LoadSize(
        rows, distinct, segments, pairs, pairsBefore, segmentsEmptied, fits, shrunk);
  }
}
