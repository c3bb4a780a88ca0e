# A commit's guard missed pairs that were saved just before it

**Found by** an independent test of the core.

**How it showed.** Two loads of one new segment, of 50,000 and 1,000 rows, were committed a millisecond apart. In 13 of 20 tries the small one came second, reported `pairs_before` of 0, and got no 409.

**Cause.** Nothing made the commit depend on the sizes that it was judged by.

**Fix.** A commit without `allow_shrink` goes [behind a fence](new-segment-escapes-a-prefix.md), and is judged again in each attempt. The fence alone is not enough, since changes that share a turn do not bar each other. So it also holds only if no pairs were added since its mark, by any token that may touch its segments.
The command lets the cluster judge each commit. A part of many small segments may rightly shrink more than the whole, so before that one the command measures it again and judges the whole itself. It does the same before it empties retired segments.

**Failed try.** At first every attempt had that condition. The commits of one turn then made each other start over: 96 at once took 5 to 20 s on a crowded machine, where 0.7.0 took 1 to 4, and an add waited 10 s.
So a commit next yielded to its own turn only once, and the same took 1.7 to 4.4 s against 0.4 to 2.6.

That let a second batch or commit of the turn come between the guard and the commit.

**Second fix.** Every attempt has the condition again. From format level 8 another load's commit counts only if it may add to this load's segments, which the catalog knows. It keeps one mark for each open load.
A batch always counts, since the catalog does not read it, but batches never start over. Below level 8, many commits at once are as slow as in the failed try.
On real nodes, with eight pairs of a large and a small load committed at once, the small one passed unjudged in 10 of 48 before, and in none after. 96 unrelated commits took 7.5 and 7.7 s before, and 7.3 and 8.7 s after, on crowded cores.

**Cost.** Beside a feed, adds wait while the shards catch up and give the sizes. The count of the load is kept from the first attempt.

**Tests.** `ShrinkingTest.pairsThatComeJustBeforeTheCommitAreJudgedToo` and the five after it, and `ReplacerTest.segmentsThatGrowAfterTheyAreMeasuredAreStillGuarded` and the two after it.

**An independent test of the second fix** starved one team's commit of a prefix with other teams' commits, which got it 503 after 30 s. A load with no prefix was taken to overlap every prefix, and a team that is never overtaken gets no turn. Such a load now overlaps only what its token covers (`ShrinkingTest.norDoesAnotherTeamsCommitHoldUpThatOfAPrefix`).
