# A node with a small heap died in a restore that should have been refused

**Found by** an independent test of [the refusal of a restore](restore-with-no-room-hangs.md).

**How it showed.** One node with 160 MB has room for 1.3M households. It ran out of heap in restores of 4.5M and 9M, before any refusal. Nothing was lost.

**Cause.** A restore sent batches of 500,000 pairs whatever the heap, and the node built, logged and applied them beside its own households.

**Wrong guess.** The margin of a fifth and a million looked too large for that heap. But a restore of 2.4M died with at most 1.8M loaded, and with smaller batches the node holds the margin's 2.6M. A smaller margin would also refuse the backup of a cluster that one batch had taken past its limit.

**Fix.** A batch has one pair for every 2 KiB of heap, and at most 500,000.

**Cost.** A node with under 1 GB of heap restores in more blocks. The time was not measured.

**Test.** `BackupTest.aSmallHeapGetsSmallBatches`. On a real node with 160 MB, the restore of 9M is now refused at 2.6M.

This left [a gap beside larger heaps](small-heap-dies-beside-larger-ones.md).
