# A commit's guard missed pairs that were saved just before it

**Found by** an independent test of the core.

**How it showed.** Two loads of one new segment, of 50,000 and 1,000 rows, were committed a millisecond apart. In 13 of 20 tries the small one came second, reported `pairs_before` of 0, and got no 409.

**Cause.** Nothing made the commit depend on the sizes that it was judged by.

**Fix.** A commit without `allow_shrink` goes [behind a fence](new-segment-escapes-a-prefix.md), and is judged again in each attempt. The fence alone is not enough, since changes that share a turn do not bar each other. So it also holds only if no pairs were added since its mark, by any token that may touch its segments.
The command now lets the cluster judge a replacement that is one commit. A split one is still judged once, before its first commit, since no part shows the whole.

**Failed try.** At first every attempt had that condition. The commits of one turn then made each other start over: 96 at once took 5 to 20 s on a crowded machine, where 0.7.0 took 1 to 4, and an add waited 10 s.
So a commit now yields to its own turn once, and the same took 1.7 to 4.4 s against 0.4 to 2.6.

**Still open.** A second change of the same turn can come between the guard and the commit. To bar only those that touch the load's segments, the catalog would have to know every batch's. `ShrinkingTest.soAreThoseOfASecondBatchThatSharesItsTurn` is expected to fail, and for split work so is `ReplacerTest.segmentsThatGrowDuringASplitLoadAreStillGuarded`.

**Cost.** Beside a feed, adds wait while the shards catch up and give the sizes. The count of the load is kept from the first attempt.

**Tests.** `ShrinkingTest.pairsThatComeJustBeforeTheCommitAreJudgedToo`, and `ReplacerTest.segmentsThatGrowAfterTheyAreMeasuredAreStillGuarded`.
