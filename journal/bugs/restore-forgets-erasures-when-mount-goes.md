# A restore left out later erasures when the mount went away

**Found by** an independent test of the fixes to backups.

**How it showed.** Of 100 households, 60 were erased between two backups. The place was unmounted while `restore --snapshot` loaded the first. It exited with 0, and all 100 were there.

**Cause.** `LaterErasures` listed the place anew at each call, and a folder that is not there lists as empty.

**Fix.** It remembers every later list that it has seen, and its first listing must have the backup that is being restored. So the restore fails, the cluster stays closed, and a repeat finishes once the mount is back. `--skip-unreadable-erasures` skips nothing while the restored list is away, nor any pages that could be read at the start.

**The same mistake elsewhere.** A prune reads its newest list again after its listings, and a backup looks for its generation before it writes its list. Both so notice a mount that has gone.

**Cost.** Deleting a later backup's list during a restore fails that run.

**Tests.** `LaterErasuresTest.aPlaceThatGoesAwayIsNotTakenForOneWithoutErasures` and `erasuresThatCouldBeReadAtTheStartAreNeverSkipped`.
