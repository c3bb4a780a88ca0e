package reach.api;

/// How a [seed][Likeness] was counted.
///
/// @param households all of them, exactly
/// @param exact whether every index is. Otherwise each is from a sample, and has bounds.
/// @param sampledHouseholds those that the indexes are from
/// @param minOverlap the fewest of its households that a segment had to hold. A sample may raise it
///   above what was asked, since it cannot tell the index of a rarer segment.
public record SeedCount(long households, boolean exact, long sampledHouseholds, long minOverlap) {}
