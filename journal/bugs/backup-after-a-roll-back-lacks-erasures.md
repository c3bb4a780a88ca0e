# A backup made after a roll-back brought erased households back

**Found by** an independent test of backups.

**How it showed.** Erase, back up, roll the disks back, back up with `--take-over`, and restore: all the erased households were back, though the place listed them.

**Cause.** A restore read only the lists that sort after its own.

**Fix.** A backup carries the pages of erasures of each series that its cluster, or an ancestor, has abandoned. Later backups carry them on, and a restore loads them. For a list of 0.7.0, the restore reads those series itself. That alone would not have done, since the next prune deletes them. Erasing the households in the live cluster during the backup was rejected, because a backup should change no data. A stranger's erasures are not taken.

**Cost.** Lists have version 4. A backup fails if a page that it must carry cannot be read. The rolled-back cluster itself still needs its erasures sent again.

**Tests.** `BackupPlaceIT.erasuresOutliveARollBackAndThePruneOfTheirBackup`, and two in `LaterErasuresTest`.

**An independent test of the fix** found that two seconds of 503 from S3 made a list pass for damaged, which dropped its erasures for good, and that one lost page barred the place for ever. Only a failed checksum now counts as damage, and `--new-place` leaves a lost page behind. `LaterErasuresTest` shows both.

**A second test** found the same mistake in that fix. With `--new-place`, a second of 503 made a sound page pass for lost, and 100 erased households came back at a restore. A page is now lost only if it is missing or fails its checksum (`LaterErasuresTest.aPageThatFailsToComeIsNotTakenForLost`).
