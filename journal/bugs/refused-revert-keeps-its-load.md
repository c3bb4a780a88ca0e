# A revert that was refused for room kept its load

**Found by** a reading of [the check of room](large-change-fills-shard-disks.md).

**How it showed.** In a test of a gateway, the room ran out while a revert staged its pairs. It got 503, and its load stayed on the full disks until its snapshot expired.

**Cause.** After any 503 the load was kept for a repeat. The first check did not count the load's own room.

**Fix.** That check counts it, and a revert that no longer fits abandons its load.

**Cost.** A revert needs up to two thirds more room to begin, and such a repeat stages its pairs again.

**Tests.** `RevertsTest.aRevertThatLosesItsRoomWhileItStagesLeavesNoOpenLoad` and `aRevertNeedsRoomForItsLoadToo`.
