# A restore undoes erasures made after the last backup

**Found by** a reading of the manual, which admits it.

**How it showed.** Back up, erase, lose the cluster, and restore. The household is back.

**Cause.** The erasure was only on the lost cluster's disks.

**Why it stays.** The place has the same bytes whether or not the erasure happened, so no restore can tell. Each erasure would have to be written to the place before it is acknowledged. The nodes keep no keys for a place, and erasures would then fail whenever it is away.

**Test.** `ErasureAfterBackupIT`, which is expected to fail.
