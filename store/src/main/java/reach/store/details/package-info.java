/// The names and prices that one group keeps: a small log-structured merge tree of *versions*. A
/// version is the value that one snapshot gave to one detail of one segment.
///
/// - A version never changes. A snapshot is read by passing over later versions, so nothing is
///   undone, and applying needs no look-up.
/// - Each file holds the versions of a range of snapshots, and no two ranges overlap.
/// - Only a flush writes files, and the store's index commits them with everything else.
@NullMarked
package reach.store.details;

import org.jspecify.annotations.NullMarked;
