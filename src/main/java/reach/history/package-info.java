/// Notices when a cluster's catalog has lost commits, and keeps nodes from mixing the data of two
/// [reach.manifest.History]s or [reach.catalog.Era]s.
///
/// - A process follows at most one history, which is on its disk before any role can use it.
/// - Roles reach only the nodes that follow the same history. A voter answers them only while its
///   catalog is in that history.
/// - Every node is a [Witness] of the newest commit that it has learned anything from. It talks
///   only within its era, and leaves that only for a catalog that holds the commit.
/// - A batch is acknowledged only once the [Notary] has put its commit on three log nodes' disks. A
///   [Hearing] reaches one of them, or makes one refuse the note.
/// - A blank catalog founds no history while a founder remembers one.
/// - A voter accepts a loss only after every voter has durably given up the present history.
/// - A disk moves on to a later history only when its node starts, and only if its replicas hold
///   nothing that the catalog lost. Nothing here deletes data.
///
/// Each node has a thread that asks for news and one that saves, and each voter a third. Queries of
/// the state never block.
@NullMarked
package reach.history;

import org.jspecify.annotations.NullMarked;
