/// Converts a replica that release 0.3.0 wrote, in format 1, to the current store.
///
/// Nothing else knows format 1. At every moment each pair is in an old file, or has been read back
/// from the new store after reopening it. One thread uses a [Conversion] at a time.
@NullMarked
package reach.store.legacy;

import org.jspecify.annotations.NullMarked;
