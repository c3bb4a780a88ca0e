# A new leader forgot the limit of a shard node that was down

**Found by** an independent test of [the hand-over of limits](new-leader-knows-no-household-limit.md).

**How it showed.** The node with the smallest heap was killed, and the lead moved. 6.75M households were acknowledged for its groups, though it had room for 1M. It then ran out of heap at every start, and all adds got 503. Nothing was lost.

**Cause.** A leader handed on only the smallest limit, and the next used it only for groups with no replica up. Otherwise a node that it had not heard had no limit.

**Fix.** The voters' bulletins carry every node's limit, and a new leader starts from them.

**Not taken.** Holding an unheard node to the smallest limit would refuse adds that fit, whenever a large node dies while it leads.

**Cost.** Each voter's heartbeat grows by a name and a number for each shard node.

**Replaced.** The limits were only in memory, and are now [in the catalog](restarted-voters-forget-household-limits.md).

**Tests.** In `CapacityTest`, `aNodeThatIsDownIsHeldToTheCatalogsLimitUntilItStartsWithAnother` and `aLargeNodeThatIsDownIsNotTakenForTheSmallest`.
