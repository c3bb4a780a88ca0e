/// Converts the replicas that an earlier release wrote, before a node opens them.
@NullMarked
package reach.shard.legacy;

import org.jspecify.annotations.NullMarked;
