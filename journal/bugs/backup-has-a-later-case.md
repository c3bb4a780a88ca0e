# A backup had the case of digests from its end

**Found by** an independent test of backups.

**How it showed.** The case was forced from `upper` to `lower` while a backup ran. Restored, the same 1,000 households counted as 2,000.

**Cause.** The settings were read after the groups had been saved.

**Fix.** They are read just before and just after the snapshot is chosen, until both reads agree.

**Cost.** One more read of the catalog.

**Test.** `BackupPlaceIT.aBackupHasTheCaseOfDigestsThatHeldAtItsSnapshot`.
