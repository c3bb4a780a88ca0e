# Following greedy in a target with long rows scanned 837M pairs

**Found by** an independent test of [the fix for score bands](score-bands-lead-greedy-on.md). 20,000 households were in 1,500 segments each, among 1M. One plan took 124 rounds and 36 s of CPU, and still did not find greedy's path.

**Cause.** The path read columns, and for each page of them the shards scanned all of the target's rows. It charged a column its fair share of the target, and never the pairs that came.

**Fix.** It reads rows, so each is scanned once. The read ends when the pairs that came are too many to hold. On a whole sample it comes before the screens.

**Cost.** None. In one process, such plans of 30 and 70 picks scan 59M pairs in 14 rounds and 2 s of CPU, and get exact greedy. They had scanned about 900M in 120 rounds and 15 s.
A plan of 10 picks needs no path, and its screens still scan 153M.

**Test.** `NearTieTest.longRowsAreNotReadAgainForEachPage` failed with 97.5% of greedy, after scanning five times as much.
