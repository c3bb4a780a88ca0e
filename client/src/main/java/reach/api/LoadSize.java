package reach.api;

/// What an open load holds.
///
/// @param distinctPairs `rows`, or an estimate of the distinct ones if over a tenth repeat others
/// @param pairs the most that its commit would change: `rows` and `pairsBefore`
/// @param pairsBefore the pairs that its segments hold now
/// @param fits whether `pairs` is within the limits
public record LoadSize(
    long rows, long distinctPairs, long segments, long pairs, long pairsBefore, boolean fits) {}
