# An old backup under an absent mount turned the guard off

**Found by** an independent test of backups.

**How it showed.** A folder on a data disk got a backup, and then a share was mounted over it. With the share unmounted, the next backup succeeded onto the data disk. The first backup after an upgrade from 0.6.0 also went under a mount that 0.6.0 would have missed.

**Cause.** Any backup in the place, off the device of `/`, was taken to show that the mount was there, since gateways may mount one share at different depths. And 0.6.0's notes, which are files on each gateway, were never read.

**Fix.** A known mount that is absent is always refused, unless the place's newest backup is one that the catalog noted as going to that mount, and this gateway has never had that mount itself. Each gateway moves 0.6.0's notes to the catalog when it starts, and before a backup. Refusing every absent mount was simpler, but two gateways with different depths would have needed `--new-place` in turn for ever.

**What is left.** A first backup to a mount that is absent and not in `/etc/fstab` is the same input as one that is meant to be local.

**Cost.** A read of the catalog for each folder between the place and its mount. No format changes.

**Tests.** `KnownMountsTest.anOldBackupUnderAnAbsentMountDoesNotPassForIt` and `BackupPlaceIT.aMountThatOnlyAnEarlierReleaseNotedIsMissed`.

**An independent test of the fix** mounted a share on top of another mount, so its path stayed mounted when it went. Each layer is now noted. `KnownMountsTest.aShareOnTopOfAnotherMountIsMissed` shows it.
