/// Segment names and their numbers. A name's number is the order of its first appearance in the
/// catalog's name log, so it is the same on every node. Numbers never decide a tie.
///
/// One thread adds names, and any number read without a lock. What is kept on the disk only saves
/// work: a start checks the kept names against the whole log, unless a stamp shows that the catalog
/// has lost nothing since they were kept.
///
/// From a million segments on, a gateway keeps their IDs and its index in `data/names/kept`, while
/// that takes under a quarter of the disk's spare room. Anything under `data/names` is safe to
/// delete.
@NullMarked
package reach.names;

import org.jspecify.annotations.NullMarked;
