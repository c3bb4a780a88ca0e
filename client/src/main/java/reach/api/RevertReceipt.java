package reach.api;

import org.jspecify.annotations.Nullable;

/// A revert that was made.
///
/// @param snapshot the first in which the segments have their earlier pairs again
/// @param added how many pairs it brought back, or null if the shards could not say in time
/// @param removed how many it took away, or null likewise
public record RevertReceipt(long snapshot, @Nullable Long added, @Nullable Long removed) {}
