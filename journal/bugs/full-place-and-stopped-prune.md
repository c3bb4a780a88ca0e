# A full place could not be pruned, and a stopped prune blocked backups

**Found by** an independent test of backups, and a reading of the manual's caveats.

**How it showed.** In a full place, `prune` failed with `No space left on device`. After Ctrl-C or a kill, every backup failed with `is being pruned`.

**Cause.** A prune had to write a mark before it deleted anything, and to take it away afterwards.

**Fix.** The roles are turned round: a backup writes the object, which is its [generation](late-deletion-breaks-a-later-backup.md), and a prune deletes it. A prune so writes nothing and leaves nothing. A shutdown hook would not have covered a kill, and a file lock would not have covered S3.

**Cost.** `--unlock` does nothing. A backup made by 0.5.0 would not notice a newer release's prune, so the two must not overlap.

**Tests.** `PruningTest.aFullPlaceIsPruned` and `aPruneThatIsStoppedAnywhereLeavesWholeBackupsAndBlocksNothing`.
