# A restore undid erasures made after the last backup

**How it showed.** Back up, erase, lose the cluster, and restore. The household was back.

**Cause.** The erasure was only on the lost cluster's disks.

**Fix.** Gateways [write erasures to the backups' places](../erasures-in-the-place.md), and a restore takes them. It was first thought to have no fix, since erasures would have to fail whenever the place is away. They need not: the answer says whether the erasure is saved.

**Tests.** `ErasureAfterBackupIT`, `ErasureLogTest`, `BackupPlacesTest`, `ErasedPagesTest` and `AttemptsTest`.
