# Refused batches held erasures back

**Found by** an independent test of the [fix for removals that fill disks](removals-and-erasures-fill-shard-disks.md), which caused it. No release had it.

**How it showed.** Adds had stopped on a nearly full disk, and eight producers repeated batches with one removal each. An erasure that had room got 429 for 45 s.

**Cause.** A batch reserved room for 10 s before it was saved, and kept it when it was refused.

**Fix.** `DiskRoom.reserve` runs the change, and gives its room back if it is refused. Erasures do the same.

**Cost.** A change that is saved though its sender got 503 is not counted until it is repeated, or the shards report it.

**Test.** `LargeChangesTest.refusedBatchesLeaveTheirRoomToOthers`.
