package reach.api;

import org.jspecify.annotations.Nullable;

/// What one segment holds of a [seed][Likeness].
///
/// @param inSeed its households that are in the seed
/// @param indexLow with `indexHigh`, only for a [sampled][SeedCount#exact] seed. All the bounds of
///   an answer hold together, with 99.9% confidence.
public record SeedShare(
    long inSeed, double index, @Nullable Double indexLow, @Nullable Double indexHigh) {}
