# An old disk and an empty one were enough to go on without a batch

**Found by** a test of the limits that the documents admitted.

**How it showed.** Six nodes restarted with one old disk, one empty disk and two nodes away. Plans lacked an acknowledged batch. With two empty disks its
number was used again. Five old voters did the same while the sixth node was away.

**Cause.** A new era did without two log nodes, trusting the third's mark. That third could be the very disk that was old or empty.

**Fix.** A new era waits for every node that is not drained if any voter's disk is empty, damaged or astray, or a node that gets marks has lost its own.
It names them on `/readyz`. Marks go to two nodes that do not vote where there are two, and a new era waits for one of them.
A voter also notices that its files are copies, since `joined` holds its own inode and birth time, and then waits for every node too.

**Not taken.** Always waiting for the sixth node would keep the default cluster down after any power cut that kills it. Insisting on both of two
nodes that do not vote would let one failure stop ingest, so a silent one is done without after half a second.

**Still open.** Voters on images of whole machines, with the only other node away, give exactly the answers of an ordinary restart without that node.
No rule can serve in one and wait in the other. That argument needs all of a voter's state to go back, so images of `data/` alone [are now noticed](old-copies-pass-for-whole.md). The catalog halts when the node returns.

**Cost.** After most voters restart with a lost or copied disk, a dead node must be replaced, if only by an empty one, or the loss accepted. Where fewer than
two log nodes do not vote but other nodes do not, an acknowledgement waits for one more sync.

**Tests.** `RecoveryRulesTest`, `CommitMarkTest`, and `StrayDisksIT.votersOnCopiesOfTheirFilesWaitForTheNodeThatIsAway`.
The case of six nodes was [fixed later](six-nodes-lose-a-batch-on-images.md).
