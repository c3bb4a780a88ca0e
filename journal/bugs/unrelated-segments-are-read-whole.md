# Plans among unrelated segments in a small target took a third more CPU

**Found by** an independent test of [the fix for score bands](score-bands-lead-greedy-on.md). 80 planners at once asked one node with 3 busy cores for 100 to 297 of 30,000 unrelated segments,
in targets of 9,000 to 60,000 households. 48 to 63 were answered and the rest got 429, where 73 to 80 had been answered before that fix. One plan held 7.7M pairs and not 0.28M, for 0.3% more reach.
No answer was wrong.

**Cause.** Unrelated segments always leave room, so these plans were screened and then followed greedy too, by columns. [Long rows](long-rows-are-read-for-each-page.md) made that worse.

**Fix.** On a whole sample, a plan that no bound covers follows greedy at once, by rows, and is not screened. It still holds the pool, since score bands can look the same to a sample.
All 80 planners were then answered.

**Cost.** None against either earlier build, but for the pairs that are held. These are the means of 16 such plans in one process.

| | scanned pairs | rounds | CPU, ms |
|---|---|---|---|
| never following greedy | 16.4M | 10.3 | 388 |
| before | 28.1M | 12.2 | 832 |
| after | 10.2M | 7.1 | 336 |

**Test.** `NearTieTest.smallTargetGetsExactGreedyWithoutAScreen` failed with 5.3M scanned pairs against 3M. Never following greedy takes 3.8M, and the fix 1.9M. It replaces a test that asked for few held pairs, which no sound rule can give.
