# A mount that hung on one node hung the backup

**Found by** an independent test of backups, from reading.

**How it showed.** Only in a test of the cause: a job that never takes another step is polled for ever, and no other replica is tried.

**Cause.** A job counted as alive for as long as its node answered polls.

**Fix.** A poll gives up a backup's job that has taken no step for 3 minutes, and the coordinator goes on to another replica or reader. Jobs that wait for their turn behind it give up too.

**Failed try.** A node first had one turn for all places, which the hung job never gave back. An independent test of the fix hung a send on a FIFO, and a backup to a sound place then failed with `nothing has moved for 3 minutes`. `PlaceTurns` has a turn for each place, so a node may send to two places at once. Taking the turn from a stalled job instead would let each retry hang one more thread for 3 minutes.

**The same mistake elsewhere.** The hung thread kept its links, so no erasure was reported as purged. Another thread now closes them once the job is abandoned. A restore's shard nodes were not watched, since opening a large saved group is one long step, and one lock held all their jobs. They are watched until they have fetched the group, and take turns by place.

**A place that is mounted afresh.** The hung thread kept its turn until the old mount answered, which may be never. It now loses it after 10 minutes, and each successor after twice as long, so a week of retries hangs ten threads. `JobsTest.aPlaceThatIsMountedAfreshServesThoughAJobStillHangsInIt` shows that.

**Cost.** A place that takes over 3 minutes for one chunk cannot be used.

**Tests.** `JobsTest.aJobThatTakesNoStepIsGivenUp` and `JobsTest.aJobThatHangsInOnePlaceHoldsUpNoOther`. `JobsTest.aRestoreThatHangsInItsPlaceIsGivenUpAndHoldsUpNoOtherPlace` and `BackupPlaceIT.aNodeThatHangsInAPlaceGivesUpItsLinks` hang on a named pipe.
