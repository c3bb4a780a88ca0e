/// Segment names and their numbers. A name's number is the order of its first appearance in the
/// catalog's name log, so it is the same on every node. Numbers never decide a tie.
///
/// One thread adds names, and any number read without a lock. Every start replays the log, so
/// no number ever comes from the disk. Only the chunks' orders are kept.
@NullMarked
package reach.names;

import org.jspecify.annotations.NullMarked;
