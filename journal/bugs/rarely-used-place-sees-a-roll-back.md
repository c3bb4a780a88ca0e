# A place that was rarely used took the cluster for rolled back

**Found by** an independent test of backups.

**How it showed.** A cluster was backed up to one place, 1,005 times to others, and to the first again. That began a new series. If the cluster had shrunk, a prune kept the old backup, and under a tenth of the pairs the backup was refused. Nothing was lost.

**Cause.** A catalog that does not remember the place's newest backup [has been rolled back](rolled-back-clusters-backup-is-pruned.md). It remembered 1,000, which hourly backups make in six weeks.

**Fix.** It remembers 100,000, which they make in eleven years. Past that the fault is as before, and `--take-over` gets round it.

**Not taken.** Taking any backup older than the remembered ones for the cluster's own would let a prune delete the last one from before a real roll-back. Remembering each place's newest needs a bound too, as every backup may have a folder of its own.

**Cost.** Up to 1.5 MB in the checkpoint, and about 6 MB of each voter's heap.

**Test.** `RestoreTest.aBackupIsRememberedAfterTenYearsOfHourlyOnesToOtherPlaces`, which does not find the first with the old bound.
