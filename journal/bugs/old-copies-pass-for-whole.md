# Some copies of a voter's files passed for whole

**Found by** an independent test of the fixes to the catalog.

**How it showed.** With copies from 0.5.0, or copies written over the existing files, the voters went on without an acknowledged batch while the only other node was away.

**Cause.** [The stamp in `joined`](old-and-empty-disks-lose-a-batch.md) is empty in older releases, and did not change when the file was written over.

**Fix.** Each catch-up makes a new `joined`, so an older stamp does not fit it. A voter also keeps a copy of its commit mark in `members/`, outside `data/`. If that is ahead of the mark inside, a new era
waits for every node. That covers copies from before the upgrade, and images of a volume that holds only `data/`. The copy proves no loss, or restoring every `data/` on purpose would halt.

**Not taken.** Taking every empty `joined` for a copy would make each upgrade wait for a dead node.

**Not covered.** If `members/` goes back too, or is gone, the voter is [an image of a whole machine](old-and-empty-disks-lose-a-batch.md).

**Cost.** Two more small syncs a second on each voter, on a thread of their own.

**Tests.** `CopiedDiskTest`, `OldVolumesIT` and `CommitMarkTest.aVoterWhoseDataFolderHasGoneBackDoubtsItsMarkUntilItFollowsACatalog`.
