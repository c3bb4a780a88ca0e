package reach.api;

/// What an open load holds.
///
/// @param pairs the most that its commit would change: `rows` and `pairsBefore`
/// @param pairsBefore the pairs that its segments hold now
/// @param fits whether `pairs` is within the limits
public record LoadSize(long rows, long segments, long pairs, long pairsBefore, boolean fits) {}
