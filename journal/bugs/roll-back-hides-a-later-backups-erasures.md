# A roll-back hid a later backup's erasures from a restore

**Found by** an independent test of the fixes to backups.

**How it showed.** A cluster was backed up at snapshot 1, erased 60 of 100 households, and was backed up at 7. Its disks were rolled back to 1, and it was next backed up at 21. `restore --snapshot 1` gave all 100.

**Cause.** A restore read only the newest later backup of each series, as if no erasure could be forgotten within one. But a roll-back begins a series only if a backup is made while the snapshot is still lower.

**Fix.** A restore takes the erasures of every later backup. A page that a newer one has is not loaded again. Beginning a series when the erasures shrink would have missed a cluster that has since erased as many others.

**What is left.** The backup at 21 holds what the rolled-back cluster held, so restoring that one brings the 60 back. Erasures must be sent again after a roll-back.

**Cost.** Each later backup adds the last page of each group whose erasures changed, of up to 100,000 households. Each later backup of format 1 is fetched whole, but for groups that have not changed. Unreadable erasures in any later backup stop the restore, unless it is told to skip them.

**Test.** `LaterErasuresTest.erasuresThatARolledBackClusterForgotAreTakenAndEachPageOnce`.
