# A commit's guard missed pairs that were saved just before it

**Found by** an independent test of the core.

**How it showed.** Two loads of one new segment, of 50,000 and 1,000 rows, were committed a millisecond apart. In 13 of 20 tries the small one came second, reported `pairs_before` of 0, and got no 409.

**Cause.** Nothing made the commit depend on the sizes that it was judged by.

**Fix.** A commit without `allow_shrink` goes [behind a fence](new-segment-escapes-a-prefix.md), and is judged again in each attempt. The fence alone is not enough, since changes that share a turn do not bar each other. So it also holds only if no pairs were added since its mark, by any token that may touch its segments.
The command now lets the cluster judge a replacement that is one commit. A split one is still judged once, before its first commit, since no part shows the whole.

**Cost.** Beside a feed, adds wait while the shards catch up and give the sizes. The count of the load is kept from the first attempt.

**Tests.** `ShrinkingTest.pairsThatComeJustBeforeTheCommitAreJudgedToo`, and `ReplacerTest.segmentsThatGrowAfterTheyAreMeasuredAreStillGuarded`.
