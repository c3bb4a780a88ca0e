# A dead shard node whose group has nowhere to go pins the log

**Found by** a reading of the project's own records.

**How it shows.** A shard node stays dead, and no other has disk or heap for its group. The log is not truncated, and batches get 429 once it has 500,000 blocks or its disks are full.

**Not fixed.** The log is then the third copy of all that came since the node died. With no room for another replica, there are only two choices when the log is full: to refuse batches,
or to acknowledge batches that will have two copies. Truncating would also turn the dead node's sound disk into one that cannot catch up, so the loss of the other two would lose the whole group, where today it loses nothing.
A refusal costs time, so it stays. `status` names the dead node from the start.

**Tried.** We let truncation pass over a keeper that is silent, if its group has two verified copies. The log then stops growing, and the simulation's `TruncationLeavesThreeCopies` breaks. With that check off,
`DiskSpaceTest.aGroupWithNowhereToGoSurvivesTheLossOfBothRunningReplicas` loses the group for good. Three copies of a growing group need room on three disks, so no rule gives both.

**Test.** `DiskSpaceTest.theLogDoesNotGrowForADeadNodeWhoseGroupHasNowhereToGo`, expected to fail.
