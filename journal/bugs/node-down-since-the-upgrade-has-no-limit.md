# A shard node that has been down since the upgrade has no household limit

**Found by** a reading of [the catalog's limits](restarted-voters-forget-household-limits.md). It was not shown on a cluster.

**How it would show.** A shard node is not started after the upgrade to 0.6.0, and its groups do not move. They take more households than its heap holds, and it runs out of heap once it starts.
The other two replicas have every batch, and a larger heap ends it.

**Cause.** A node tells the catalog its limit as it starts, and no earlier release recorded one.

**No fix was found for 0.6.0.** Nothing tells such a node with a small heap from one with a large heap.

- Holding it to the smallest known limit, or refusing until it starts, stops every add while one large node is down. The cluster must ride that out.
- The largest known limit would not protect a small node, which is the one at risk.
- What it held at the upgrade is only a lower bound, and would stop adds at once.

**Later.** [Replicas that cannot serve](../replicas-that-cannot-serve.md) has the fix.
