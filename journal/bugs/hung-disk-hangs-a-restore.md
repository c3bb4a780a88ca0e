# One node's hung disk hung a restore

**Found by** an independent test of the operator's tools.

**How it showed.** A shard node's disk was frozen while it loaded a saved group. The restore stayed at 3 of 4 groups for 330 s.

**Cause.** A job was no longer watched once it had fetched its group, since opening a large one is one long step.

**Fix.** A step of over 3 minutes now counts as stalled if the node's probe of its disk fails too. Another node then takes the group.

**Cost.** None.

**Test.** `JobsTest.aLongStepOnTheNodesOwnDiskHasStalledOnlyIfThatDiskFails`.
