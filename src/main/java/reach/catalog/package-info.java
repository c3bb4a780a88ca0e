/// The only consensus: a replicated state machine and the name log, on Ratis behind a start-up
/// gate.
///
/// Invariants:
/// - A voter cannot tell that its own disk is old, so after every start it neither votes nor
///   acknowledges until it has a [Floor] from the other voters.
/// - Unless most voters have kept running, it also moves to a new [Era] and hears the [Witnesses].
/// - A voter's name log is a prefix of the one committed name log, and is synced at least as far as
///   its checkpoint counts.
/// - Damaged files are set aside, and deleted only once the voter has caught up.
///
/// [CatalogServer] and [CatalogClient] are safe to share between threads. One supervisor thread in
/// each voter starts, gates, checkpoints and restarts Ratis. The client loads no Ratis class.
@NullMarked
package reach.catalog;

import org.jspecify.annotations.NullMarked;
