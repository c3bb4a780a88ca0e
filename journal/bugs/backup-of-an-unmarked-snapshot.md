# A backup could name a snapshot that was not marked

**Found by** [the independent check](../check-of-0.9.0.md). Two of four nodes were cut off, so no new commit could be marked, and plans were refused. A backup still ended with 200. One voter then stopped, another returned on an old image, and the catalog went on without its latest commits.

**Cause.** Every answer waits for a mark of its snapshot, so that voters on old disks cannot give that number to other contents. A backup read the newest snapshot and marked nothing. Whether that run's number was really used again is not known. No acknowledged change was lost.

**Fix.** A backup marks its snapshot as an answer does. That needs no quorum of log nodes, so it is not [the try that failed](../erasures-in-the-place.md#a-wrong-try). With three voters among four nodes it waits for three nodes, as plans do.
The catalog's note of the backup is still not marked. If that is lost, the place refuses the next backup until `--take-over`.

**Test.** `MomentTest.aSnapshotIsMarkedBeforeItIsBackedUp`.
