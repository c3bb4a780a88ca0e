# A move whose target could not copy was never cancelled

**Found by.** An independent test of replication, on 0.7.0.

**How it showed.** A new shard node reached the catalog and the log, but no other shard node. Its move stayed, the log was never truncated, and once its disk was full every batch got 429. `status` had no warning.

**Cause.** The leader cancelled a move only for a target that was silent, full, draining or lagging. A node with no open replica is never found to lag, and it did not report that its copies failed.

**Fix.** `StalledGroups` finds the groups that have had their turn and are still lacking after `dead_seconds` in which the node gained no replica. It asks nothing about the cause, so it also covers a node that cannot fetch the layout, or have its copy confirmed by the catalog. The leader cancels the move, warns, and puts the node on probation, so a lost copy goes to another node.

**Options.** A limit at the leader would cancel a long copy over a thin link, since the leader sees no progress. A new field would not protect a cluster before `upgrade`. So these groups are reported with those that lack room, which a leader of 0.7.0 cancels too, and the spare bytes tell the two apart. The node deletes nothing for a stall.

**Test.** `LaggingNodeTest.aMoveToANodeThatCannotCopyIsCancelledAndTriedAgainMuchLater` and `aLostCopyGoesToAnotherNodeIfTheFirstNeverHearsOfItsMove`.

**Cost.** Once the firewall is mended, the node waits out its probation of ten times `dead_seconds` before the load is evened.
