/// Notices when the catalog has lost commits, and keeps nodes from mixing the data of two
/// [reach.manifest.History]s or [reach.catalog.Era]s.
///
/// - A process follows at most one history, which is on its disk before any role can use it.
/// - Roles reach only nodes of the same history and era. A voter answers them only while its
///   catalog is in that history.
/// - Every node keeps a commit mark: the newest commit that it has learned anything from. It moves
///   to a new era only if the catalog still holds that commit.
/// - A batch is acknowledged only once three log nodes have synced a mark that covers it. Voters
///   that begin a new era either read one of those marks, or make one of the three refuse it.
/// - A blank catalog founds a history only on an operator's order, and never while a node that
///   answers remembers one.
/// - A voter accepts a loss only after every voter has durably given up the present history.
/// - A leader that lacks a commit whose mark it has read serves nobody until it has recorded that.
/// - Raft changes its voters only after most of them, and three log nodes, have stored that it
///   will.
/// - A disk moves on to a later history only when its node starts, and only if its replicas hold
///   nothing that the catalog lost. Nothing here deletes data.
///
/// Each node has a thread that polls the leader and one that saves its mark, and each voter a
/// third. Queries of the state never block.
///
/// ## Whom a new era waits for
///
/// - All but two of the log nodes that are not drained. A lone voter also waits for one that synced
///   each mark beside its own.
/// - One of the nodes that get marks and do not vote. A lone voter does without a lone gateway.
/// - Every node that is not drained, if a voter's disk is in doubt, or a node that gets marks has
///   lost its own. A node that was gone when a loss was accepted is awaited only in the first case,
///   until it answers again.
/// - For 3 s, or 10 s while none has answered, every other node that does not vote.
///
/// A disk is in doubt if it is empty, damaged, astray or known to be a copy. A voter recognises
/// copied files by the inode and birth time in its file `joined`. An image of a volume keeps both,
/// so `members/` has a copy of its mark.
///
/// ## Founding again, and accepting a loss
///
/// `members/` also lists the added nodes, the drained ones and the voters. So a rebuilt cluster
/// keeps its voters, and does without drained nodes that do not run. If a node that `init` did not
/// know of returns with its data, the new catalog halts.
///
/// Voters that accept a loss stay the voters even if their newest log names earlier ones, and keep
/// damaged files under `lost-*/`. If the catalog has forgotten that a group moved, it places the
/// group on a node that still has a folder of it, after `dead_seconds` if its former nodes are
/// down.
///
/// After a founding, a restore or a loss, snapshots skip ahead by 2^32 to 2^44. An earlier pin gets
/// 410, or 422 if its number is above the newest. Numbers stay below 2^53, so after about 500
/// restores in a row they start low again.
@NullMarked
package reach.catalog.recovery.history;

import org.jspecify.annotations.NullMarked;
