# A mended replica lost the days that it had borrowed

**Found by** an independent test of disks.

**How it showed.** Each copy had one flipped bit in its days, and all three mended themselves. One of them purged an erasure a minute after the others. A week later an exact count gave 8,578 from that copy, and 2 from the others.

**Cause.** Days are borrowed as of the oldest snapshot that every copy can read, and went into that snapshot's tree of recent days. For this copy that snapshot was still kept, and such a tree is taken to repeat a log.
A purge that cut the generation at the same snapshot replaced the tree. A second mend also made it again from the log, which never had the borrowed days.

**Fix.** They go under the kept generations, into the tree of the last trimmed snapshot. No cut names that tree, and a second mend borrows it again. The kept changes up to the borrowed snapshot then apply twice, which has the effect of once.

**The option that lost.** Having the cut add to the tree mends only the first of the two ways.

**Cost.** None.

**Tests.** `LostDaysTest.borrowedDaysOutlastAPurgeAtTheDonorsOldestSnapshot` and `borrowedDaysAreNotDroppedWhenTheirOwnRunIsLost` both fail without the fix.
The first one passed at two earlier tries, since the generation had no days and then no later snapshot, so nothing was cut.
