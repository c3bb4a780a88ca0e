# Some copies of a voter's files pass for whole

This bug is partly open.

**Found by** an independent test of the fixes to the catalog.

**How it showed.** With copies from 0.5.0, or copies written over the existing files, the voters went on without an acknowledged batch while the only other node was away.

**Cause,** from reading. [The stamp in `joined`](old-and-empty-disks-lose-a-batch.md) is empty in older releases, and did not change when the file was written over.

**Fix.** Each catch-up makes a new `joined`, so an older stamp does not fit it. A copy from before the upgrade still looks like a disk that has yet to be upgraded. That needs a note outside `data/`.

**Tests.** `CopiedDiskTest`. `VoterDiskTest.aCopyFromBeforeTheUpgradeIsSuspect` is expected to fail.
