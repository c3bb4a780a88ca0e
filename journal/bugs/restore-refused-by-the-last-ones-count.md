# A backup that fitted was refused just after one that did not

**Found by** an independent test of [the refusal of a restore](restore-with-no-room-hangs.md).

**How it showed.** A restore of 9M households was refused. A restore of 1,000 pairs, started at once, was refused with the same count. It worked 5 s later.

**Cause.** The leader's count was from before the second restore emptied the cluster. It falls only once every keeper has caught up, so a silent node would have kept it up for longer.

**Fix.** The leader drops its counts when a restore begins, and takes a replica from before it as empty. Its bulletin names the restore that it counted, and only that one is refused.

**Cost.** None.

**Tests.** `CapacityTest.aRestoreIsNotChargedForWhatItEmpties` and `ConfirmationTest.aRestoreIsRefusedOnlyByACountOfItsOwnHouseholds`.
