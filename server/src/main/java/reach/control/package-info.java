/// Self-repair. The catalog's leader polls every node, and from each round of answers decides what
/// to truncate, which groups to move and which blocks to copy.
///
/// - The log drops a group's slices only through what every replica of it has flushed and verified,
///   as its node reported in this round and under its current boot number.
/// - Every decision is a manifest command that is safe to apply late or twice, so two controllers
///   at once do no harm. Nodes act on the manifest, and do the copying themselves.
/// - A status comes from a round that began after it was asked for.
///
/// Rounds run one at a time on one thread. The deciding classes are pure functions of an
/// observation.
@NullMarked
package reach.control;

import org.jspecify.annotations.NullMarked;
