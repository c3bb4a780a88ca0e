/// Decides which nodes a new cluster has and which roles each plays, and records that as a
/// [Blueprint].
@NullMarked
package reach.ops.blueprint;

import org.jspecify.annotations.NullMarked;
