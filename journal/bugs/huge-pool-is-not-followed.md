# In a huge pool, greedy was followed only up to 4.2M pairs

**Found by** the project's own test of [the fix for score bands](score-bands-lead-greedy-on.md), with the bounds scaled down. The worst plan got 80%.

**Cause.** Only the 30,000 largest sizes of a huge pool are noted. If those rule out nothing, every row of the target is needed, and each pair was held as if it were a segment of its own, in 44 bytes.

**Fix.** `HeldRows` counts what it really holds: 8 bytes a pair and 48 a segment. A pool of up to 426,000 segments now has the bounds of any other. A larger one may have 8M pairs in the target.

**Tried and left.** No lower bound for the larger pools. Their tiny segments make a pair cost 150 ns, and standard plans in large targets then took up to 2.6 s of CPU, not 0.2.
[What is past the bounds](pool-too-large-to-hold.md) is still open.

**Cost.** The step from 4.2M to 8M pairs adds up to a fifth to the mean CPU of standard plans on wide data.

**Test.** `ScoreCatalogTest.plansKeepUpInAHugePool` failed with 86.2% at 68 picks.
