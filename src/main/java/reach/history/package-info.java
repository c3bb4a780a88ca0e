/// Keeps nodes from mixing the data of two [reach.manifest.History]s of one cluster, as they would
/// after its catalog lost commits.
///
/// - A process follows at most one history, which is on its disk before any role can use it.
/// - Roles reach only the nodes that follow the same history. A voter answers them only while its
///   catalog is in that history.
/// - A blank catalog founds no history while a founder remembers one.
/// - A voter accepts a loss only after every voter has durably given up the present history.
/// - A disk moves on to a later history only when its node starts, and only if its replicas hold
///   nothing that the catalog lost. Nothing here deletes data.
///
/// Each node has one thread for this, and each voter a second. Queries of the state never block.
@NullMarked
package reach.history;

import org.jspecify.annotations.NullMarked;
