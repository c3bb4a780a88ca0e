# A replica that was ahead of the catalog was used

**Found by** an independent test of the fixes to the catalog.

**How it showed.** Folders were copied from a running cluster and put back, and the loss was accepted. One pinned count then had two answers, and lost pairs appeared under a new segment.

It was staged again on four processes, with the stray as the last replica up. An exact count of 100 households gave 107, and `status` was healthy. Now it gets 503.
Two earlier stagings seemed to hold, as their counts covered the whole population, which caps an answer.

**Cause.** A replica was known only by its snapshot's number. The leader compared that with its own, and only until batches were first found servable. Once the catalog had used
the number again, no comparison could tell. The node's commit mark proved nothing, since it was copied before the replica.

**Fix.** The log gives each block a slot: its number, and the era that committed it. The slot travels with the slices, and the store writes it into its index, in the same rename as the data.
A node opens a replica only if a linearizable read finds that slot in the log. This is Raft's log matching, so it does not depend on when the replica opens. A snapshot that was only
begun counts as held. What earlier releases wrote has era 0, in the log and in the replica, so it needs no migration.

A stray replica is kept, stops batches, and makes the catalog record the loss.

**Not taken.**

- Comparing numbers as the node opens the replica misses one that the catalog has passed.
- A file beside the index can be copied at another moment than the index.
- Storing the node's mark, or the era in which the replica applied, would condemn a sound replica that had only caught up in the lost era. That can be all three of a group.
- Rebuilding a stray from its peers would delete what may be the last copy of an acknowledged batch.

A stray that was older than the truncation point [was still deleted](old-stray-is-deleted-unseen.md).

**Cost.** One read of the catalog for each replica that is opened, a few bytes in each reply of the log, and 32 bytes of a voter's heap for each live block.

**Tests.** `StrayReplicaIT`, in which the old code reported `healthy` with the stray in use, `SnapshotNumbersTest.aSlotOfALostLineIsNeverFoundHoweverFarTheLogGoesOn`, `SlotsTest` and `ServabilityTest`.
