# A stray replica was deleted, and its loss was not recorded

**Found by** an independent test of [the fix for stray replicas](replica-ahead-is-used.md). The second way, through a move, came from reading the code for this fix.

**How it showed.** Folders that were copied from a running cluster are put back. One node's replica holds an acknowledged batch that the catalog's copy lacks, and that node's commit mark is older than the batch.
The node stays away until the log is truncated past its replica. When it returned, its replica was deleted. `status` became healthy, the cluster kept its name, and the batch was in no answer.
No sender or operator was told, and the last copy was gone. No answer came from the stray.

**Cause.** The log knew slots only from its truncation point on, so a node took any earlier replica for a merely old one. And a folder whose group had moved was deleted without a look at its slot.

**Fix.** The log keeps the last slot of each era that it drops. An era's commits are one line, so a slot was this log's exactly if it is no later than that. A node asks before it replaces a replica, and before
it deletes one that it has not opened, for which it reads only the index. A stray on any node now stops batches and renames the cluster, wherever its group is placed.

**Cost.** About 50 bytes of checkpoint for each era, and one read of the catalog for each such deletion. A stray that used to vanish now needs an operator.

**Not covered.** A stray whose index is damaged has no slot, and is replaced as damaged.

**Tests.** `OldStrayTest`, and in `SnapshotNumbersTest`, `aLostSlotIsToldFromAKeptOneAfterTheLogIsTruncatedPastBoth` and `noReplicaFromBeforeARestoreOrAnUpgradeIsTakenForAStray`.
