# During an upgrade, a second backup of a snapshot looked like a roll-back

**Found by** an independent test of [the notes of backups](backup-elsewhere-hides-a-roll-back.md).

**How it showed.** This release and then 0.7.0 saved one snapshot. The next backup was refused as rolled back.

**Cause.** Release 0.7.0 notes only a number, which the catalog had already.

**Fix.** The catalog may remember any backup of that snapshot in the place's newest series, since a series has one history.

**What is left.** If the two backups went to different places, the catalog and the second place are just as after a real roll-back. Voters on 0.7.0 must stay alike with the others, so the catalog cannot count notes. The refusal is the safe side, and its test in `BackupNotesTest` is still expected to fail.

**Cost.** None.

**Test.** `SuccessionTest.aSecondBackupOfARememberedSnapshotShowsNoRollBack`.
