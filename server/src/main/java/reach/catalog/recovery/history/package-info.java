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
@NullMarked
package reach.catalog.recovery.history;

import org.jspecify.annotations.NullMarked;
