# Ending a rule of expiry listed every name under its prefix, in every replica

**Found by** a review of the design. A later test of expiry saw waits of 4 s at 3M segments, but no crash.

**How it showed.** A store with 1,000 pairs and a heap of 96 MB ended with `OutOfMemoryError` when a rule over 40M names was ended. The block stays in the log, so a node would do that at every start.

**Cause.** The replica made an array of all the names, and wrote a header for each, since an empty segment may have one to take away.

**Fix.** It goes through the names a batch at a time, also when a rule is set, and writes a header only where a segment has pairs or a header with a day. That does not depend on what has been merged.

**Cost.** One look-up of headers for each batch. Segments that have pairs still cost a record each, as they do when the rule is set.

**Test.** `SmallHeapTest.aSnapshotOfAnySizeIsApplied` has that case, which now leaves under 100 KB on disk.
