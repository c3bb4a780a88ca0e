# A restore replaced `--pin-seconds 3600`

**Found by** an independent test of [settings and restores](settings-and-restores.md).

**How it showed.** A cluster that was made with `--pin-seconds 3600` had the backup's period after a restore.

**Cause.** Its files were the same as with the default.

**Fix.** In just that case, `node.json` and `blueprint.json` have `pin_seconds_chosen`.

**Cost.** Release 0.7.0 cannot read those files. Only a new cluster has them, and it begins at level 8.

**Test.** `BackupPlaceIT.aPinPeriodThatWasGivenAtTheStartCountsAsSet`.
