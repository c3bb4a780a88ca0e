# Counting near ties cut plans from 90 a second to 17

**Found by** the benchmark and by an independent test, in the half hour for which the first form of [the fix for small ties](small-ties-add-up.md) was in the main line. The p99 of rounds rose from 12 to 80, for the same quality.
Half of 80 planners got 429 over 1,000 unrelated segments.

**Cause.** It counted whenever the stakes of all steps were high, or the bound was not near. Both are true of most dense data, and the benchmark's live rows make overlaps dense. The trials before it had used the loaded pairs alone.

**Fix.** Suspicion is not enough for counting ties: the sample must show a better choice, or the step must be large.

**Cost.** Ties that give no sign went uncounted, until [greedy was bounded or followed](small-picks-lose-beside-a-large-one.md).

**Test.** `NearTieTest.unrelatedSegmentsAreNotCountedExactly` bounds the pairs that such a plan scans.
