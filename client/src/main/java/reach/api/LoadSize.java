package reach.api;

/// What an open load holds.
///
/// @param distinctPairs `rows`, or an estimate of the distinct ones if over a tenth repeat others
/// @param pairs the most that its commit would change: `rows` and `pairsBefore`
/// @param pairsBefore the pairs that its segments hold now, with those that it would empty
/// @param segmentsEmptied those under its prefix that have pairs, and that it does not name
/// @param fits whether `pairs` is within the limits
public record LoadSize(
    long rows,
    long distinctPairs,
    long segments,
    long pairs,
    long pairsBefore,
    long segmentsEmptied,
    boolean fits) {}
