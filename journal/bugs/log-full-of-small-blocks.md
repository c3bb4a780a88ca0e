# Small batches fill the log long before its disks

This is open.

**Found by** an independent comparison of the manual with its earlier promises. It was worked out from the code, and not shown on a cluster.

**How it shows.** While any replica is down or being copied, the log is not truncated. The guarantees say that it then takes batches until its disks fill. But batches get 429 at 500,000 blocks,
and four or more gateways with small batches make 333 a second. That is 25 minutes, and a repair at production's size is estimated at 34. Nothing is lost, and batches go on once the replica has caught up.

**Cause.** Every voter holds a record of each block in its heap, so `BlockLog` bounds their number.

**Not tried.** Gateways could lengthen the pause between blocks as the log grows. That makes each acknowledgement slower, and needs a test at that size.

**Test.** `BlockLogTest.smallBatchesAreTakenUntilTheDisksFillWhileAReplicaIsDown`, which is expected to fail.
