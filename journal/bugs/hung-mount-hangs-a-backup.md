# A mount that hung on one node hung the backup

**Found by** an independent test of backups, from reading.

**How it showed.** Only in a test of the cause: a job that never takes another step is polled for ever, and no other replica is tried.

**Cause.** A job counted as alive for as long as its node answered polls.

**Fix.** A poll gives up a backup's job that has taken no step for 3 minutes, and the coordinator goes on to another replica or reader. Jobs that wait for their turn behind it give up too.

**Failed try.** A node first had one turn for all places, which the hung job never gave back. An independent test of the fix hung a send on a FIFO, and a backup to a sound place then failed with `nothing has moved for 3 minutes`. `SendingTurns` has a turn for each place, so a node may send to two places at once. Taking the turn from a stalled job instead would let each retry hang one more thread for 3 minutes.

**What is left.** The hung thread keeps its links, and its place's turn, until the mount answers. A restore's shard nodes are not watched, since opening a large saved group is one long step.

**Cost.** A place that takes over 3 minutes for one chunk cannot be used.

**Tests.** `JobsTest.aJobThatTakesNoStepIsGivenUp` and `JobsTest.aJobThatHangsInOnePlaceHoldsUpNoOther`.
