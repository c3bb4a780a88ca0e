# Purged households' pairs came back into a place

**Found by** an independent test of the operator's tools.

**How it showed.** After an erasure was purged and backed up, an older backup was restored and backed up again. Its change log held all 500 pairs of the erased households.

**Cause.** A restore loaded every pair, so that it could compare the count, and erased afterwards.

**Fix.** It erases first, and the shards drop those pairs. Each node checks that it has read as many pairs from a saved group as the list says. Making the next backup wait for a purge would have delayed it by hours at production's size.

**Cost.** With later erasures, the cluster's own count is only checked not to be too high, and the erasures are sent twice.

**Test.** `BackupPlaceIT.aNewClusterHidesNoBackupAndGetsLaterErasuresWithAnOlderOne`.

**An independent test of the fix** found that a gateway on 0.7.0 could not finish such a restore, since it demands every pair. So erasures go first only at level 8.
