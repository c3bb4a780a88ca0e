# One large segment could not be deleted from disks that had room for that

**Found by** an independent test of [the check of disk room](large-change-fills-shard-disks.md), which had caused it. No release had it.

**How it showed.** A segment of 900,000 pairs got 503 on disks of 64 MB with 38% free. 0.7.0 deleted it, and took about 1 MiB.

**Cause.** Every change was priced at the 9 bytes of sparse data.

**Fix.** The price follows the segments' share of the households, from 4 bytes for one segment that has them all. The refusal also names batches of removals, which are never refused for this.

**Cost.** It is still an estimate on the safe side. Among 1M households, deleting 1 to 64 segments with shares from all to a 64th grew a flushed store by 0.5 to 1.3 bytes a pair, against prices of 4 to 8.3.

**Test.** `LargeChangesTest.aDenseSegmentNeedsLessRoomThanASparseOne`.
