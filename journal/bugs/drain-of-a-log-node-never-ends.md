# A log node's drain did not end while a replica was down

**Found by.** An independent test of replication, on 0.7.0.

**How it showed.** With one of three shard nodes down, the drain of a log node with 20 small blocks had not ended after 75 s, and `status` had no warning.

**Cause.** Nothing moved blocks. A drain waited for truncation, which the absent replica stopped.

**Fix.** After `dead_seconds` a draining node's blocks get new holders, as a dead node's do. `ReleaseBlocks` then takes it off them, once three others have each block by an audit of the present epoch. `AddHolders` raises the epoch for that, or an audit from before it would pass for a copy. Both need level 8; until then `status` names the obstacle.

**What is left.** The released node deletes its files only when the log is truncated.

**Test.** `MembershipTest.everyFirstLogNodeIsDrainedWhileAReplicaIsDownAndItStillGetsTheBlocks`.

**Cost.** A new command of the catalog.
