package reach.api;

import org.jspecify.annotations.Nullable;

/// Households that have been erased.
///
/// @param erasure its ID, by which to ask whether it is purged
/// @param snapshot the first without them
/// @param found how many of the distinct IDs had a pair or were erased already, or null if the
///   shards could not say. None means that the list is probably not in the cluster's form of ID.
public record Erasure(String erasure, long snapshot, @Nullable Integer found) {}
