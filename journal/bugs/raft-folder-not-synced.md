# The name of a new Raft segment was not synced

**Found by** reading Ratis's source; the documents asked for ext4 or XFS because of it. It was never seen to lose anything.

**Cause.** Ratis syncs a segment's bytes, but not the folder in which it made or renamed the file. On other file systems a power cut could take a whole segment.

**Fix.** Ratis asks the state machine to flush before it counts entries as synced. That call syncs the folder if its list of segments has changed.

**Also checked.** The checkpoint and the repairs at a start sync their folders. Recovery does not rely on Ratis's term file.

**Cost.** One listing of a small folder for each sync, and one more sync for each segment.

**Test.** `CatalogTest.theNameOfEverySegmentIsSyncedBeforeItsEntriesAreAcknowledged`. It shows that the sync is made, and cuts no power.
