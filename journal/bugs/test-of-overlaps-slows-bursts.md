# A small cluster refuses a burst of plans sooner than 0.5.0 did

**Closed** by [the challenge](../challenge.md). The rest is the record from before it.

**Found by** a rerun of the burst from [the fix for unrelated segments](unrelated-segments-pay-for-the-bound.md), on a real node.

**How it showed.** 80 planners at once asked one node with 3 cores for about 300 of 2,400 unrelated segments, with 18.6M pairs. 50 to 55 were answered in three runs, and the rest got 429. Nothing was read whole.
Release 0.5.0 answered all 80, and a plan asked alone reached the same households. These are single runs on a very busy machine:

| picks | rounds, 0.5.0 and now | bytes from the shards | CPU of the burst |
|---|---|---|---|
| 20 | 10, 12 | 2.9M, 4.5M | 8 s, 47 s |
| 100 | 8, 9 | 1.5M, 2.2M | 15 s, 54 s |
| 300 | 14, 16 | 5.5M, 7.1M | 26 s for 80, 59 s for 50 |

**Cause.** No bound covers unrelated segments. So the plan reads the sampled columns of every segment that can still win, and `Overlaps` compares them in up to 32M steps.
In one process, on a like catalog, that comparison took 286 ms of the 510 to 570 ms of a plan for 100.

**Not fixed.** Without the test, [score bands lead greedy far ahead](score-bands-lead-greedy-on.md). Comparing fewer columns would lose the power to show [one family](lone-family-hides.md). A faster inner loop was not tried.

**Cost.** Refusals only. The answers are right.

**Test.** `NearTieTest.unrelatedSegmentsCostLittleMoreThanTheirScreens` is expected to fail. Its plan scans 4.1M pairs against a limit of 3M, where 0.5.0 scans 2.7M. It counts the read, and nothing counts the comparisons.
