# A rolled-back cluster's backup was pruned at once

**Found by** an independent test of the operator's tools.

**How it showed.** Every node's folder was put back from a stopped copy. The next `backup && prune --keep 2` deleted the backup just made, and a restore gave the abandoned data.

**Cause.** A cluster keeps its name through a roll-back, and the backups of one name were ordered by snapshot.

**Fix.** A backup reads the place's lists and then the catalog's snapshot. If the newest list is the cluster's own and is later, only a roll-back explains it, and the backup begins a new series. A slow backup that is merely overtaken read the lists earlier, and keeps its place.

**The same mistake elsewhere.** A restore took the erasures of each cluster's newest backup, as if a name never forgot one. It goes by series. A cluster that is rolled back to empty may not hide its own backups.

**Cost.** One more read of the catalog.

**Test.** `SuccessionTest.aClusterThatIsRolledBackHasTheNewestBackupThoughItsSnapshotsAreLower`.

**What that fix caused.** An independent test of backups rolled a cluster back to 100 of its 100,100 pairs. Its next backup became the newest, and the prune deleted the real one. Only an empty cluster had been refused. The backups from before a roll-back now count as [another cluster's](empty-cluster-backed-up-over-real-backups.md): under a tenth of their pairs is refused, and the last is kept while it is larger. `SuccessionTest.theLastBackupFromBeforeARollBackOutlivesPrunesWhileItIsLarger` shows it.

A test of that fix let the rolled-back cluster pass its last backup's number, which hid the roll-back. The catalog now remembers the snapshots of [its last backups](rarely-used-place-sees-a-roll-back.md), and one that has forgotten the place's newest has been rolled back. That costs two commands for each backup. Keeping any backup that is far larger than the next would need no memory, but would keep erased households after a large erasure. The kept backup could also not be named if a newer one had its number, so `restore` has `--series`. See `BackupPlaceIT.norDoesOneThatWasRolledBackAndHasPassedItsLastBackupsNumber` and `SuccessionTest.aKeptBackupCanBeNamedThoughANewerOneHasItsNumber`.

A test of that second fix found that a backup was still known by its cluster and number alone. See [the next entry](two-backups-pass-for-one.md).
