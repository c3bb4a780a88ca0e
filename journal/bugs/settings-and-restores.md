# A setting barred a restore, and a restore forgot the pin period

**Found by** an independent test of backups.

**How it showed.** After `rollout --pin-seconds` or `expire`, a cluster that never had a pair was "not empty". A restored cluster had the default pin period, whatever its source had.

**Cause.** Both settings commit a block, and every snapshot that no spec made counted as data. A backup did not hold the period.

**Fix.** The catalog counts the blocks of settings that an empty cluster gets. A backup holds a period that was set, and a restore takes it unless the new cluster has its own. The backup's rules replace the cluster's, as its spec does, since restored pairs have days only under those. The command names each rule that this ends.

**Cost.** One field each in the checkpoint and in lists, at level 8.

**Tests.** `RestoreTest.settingsBarNoRestoreAndAPinPeriodThatWasSetStays` and `BackupPlaceIT.aRestoreBringsThePinPeriodAndNamesARuleThatItReplaces`.

**An independent test of the operator's tools** found that a period given to `up` or `configure` did not count as set, since only the nodes' files have it. A restore replaced it, and a backup left it out. Any period there but the default now counts. `BackupPlaceIT.aPinPeriodThatWasGivenAtTheStartCountsAsSet` shows both.
A second test noted that `up --pin-seconds 3600` writes the same files as the default, so a restore still replaces it. `rollout --pin-seconds 3600` keeps it.
