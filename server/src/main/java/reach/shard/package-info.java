/// The shard role: replicas that follow the log, answer the solver, and rebuild themselves.
///
/// - A replica's store holds exactly a prefix of the log, so whatever it answers is right, wherever
///   the group is placed. One that lacks the snapshot waits or refuses.
/// - A copy is installed by one rename, after it is synced and verified.
/// - A folder is deleted only once its replacement is installed, or once the group has all its
///   copies elsewhere. A damaged one that is in the way of its replacement needs only two.
///
/// Each replica has a thread that applies and one that flushes. The node has one that opens,
/// rebuilds and deletes replicas, one that scrubs, and pools for compaction and for queries.
///
/// ## Rates
///
/// A replica that has been behind for 2 s refuses queries, and the solver asks another. The scrub
/// spends a fiftieth of its time on replicas, or a third while it verifies one that was just
/// opened. A log node scrubs blocks at 4 MB/s, and repairs them at up to 64 MB/s. A disk is
/// *failing* while a test write, made every 5 s, fails or has taken 10 s.
///
/// A replica catches up over any link that is faster than its share of the ingest. While queries
/// take all of a node's cores, its copies and backups rest for up to two thirds of the time, and it
/// sends others at most 80 MB/s.
///
/// ## Mending
///
/// A node that cannot mend its replica tries again every ten minutes, or when another holder
/// returns. A folder that a move left behind counts as a copy, if it has a sound index, the same
/// era and the snapshots in question. If a change log that only pins need is lost, pins up to its
/// end get 410. Change logs that 0.4.0 or 0.5.0 ended have no digest to mend them by. A stray
/// replica is kept, but never repaired or copied.
@NullMarked
package reach.shard;

import org.jspecify.annotations.NullMarked;
