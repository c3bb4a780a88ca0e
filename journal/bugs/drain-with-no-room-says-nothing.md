# A drain with no room elsewhere waited and did not say why

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** In the simulation, a shard node was drained while the only spare had a full disk. `status` had no warning, and `drain` would have waited for ever.

**Cause.** A group with no target is only left out of the round's moves.

**Fix.** `status` names such a drain, and `drain` prints what its node waits for. It ends by itself once a node has room.

**Cost.** None.

**Test.** `DiskSpaceTest.aDrainWithNoRoomElsewhereSaysSoAndEndsOnceThereIs`.
