/// Decides which nodes a new cluster has and which roles each plays, and records that as a
/// [Blueprint].
///
/// ## Default roles
///
/// `up` gives these. Below 15 nodes, roles share processes. Its default of 7 leaves two nodes that
/// do not vote, which guards against old disks.
///
/// | nodes | catalog | log | gateway | shard | groups |
/// |---|---|---|---|---|---|
/// | 1 | 1 | 1 | 1 | 1 | 2 |
/// | 3 | 3 | 3 | 2 | 3 | 2 |
/// | 6 to 15 | 5 | 4 | 2 | 4 | 2 |
/// | 24 | 5 | 4 | 3 | 12 | 4 |
/// | 60 | 5 | 6 | 4 | 45 | 13 |
///
/// `configure` gives the same up to 15 hosts, and then these. It spreads each role over the failure
/// domains, and a node keeps its roles when the list grows.
///
/// | hosts | catalog | log | gateway | shard | groups |
/// |---|---|---|---|---|---|
/// | 24 | 5 | 4 | 6 | 9 | 3 |
/// | 98 | 5 | 10 | 24 | 59 | 17 |
/// | 496 | 5 | 34 | 62 | 395 | 98 |
/// | 996 | 5 | 66 | 64 | 861 | 200 |
/// | 100, with `--dense` | 5 | the shard nodes | 15 | 80 | 24 |
///
/// The gateways stop at 64, because each follows every change, and must answer hundreds of plans
/// before its code is fully compiled. The groups leave a tenth of the shard nodes spare past 8
/// groups, and a quarter past 24, as relays and hubs.
@NullMarked
package reach.ops.blueprint;

import org.jspecify.annotations.NullMarked;
