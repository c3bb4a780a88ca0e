# A small pool of many tiny segments was too dear for 80 planners

**Found by** an independent test of the fixes to the planner. Over 590,000 segments of one household, about a quarter of 80 planners got 429.
0.5.0 answered all in 2.3 s.

**Cause.** Such a pool [gets exact greedy](small-inputs-not-exact.md), and that fix read every pair.

**Fix.** Greedy first runs on the 8`k` first segments by size and name. A pick is exact greedy's if its gain and name come before the size and
name of the last of those. If some step is not certain, the rows are read as before, but only of the households that the certain picks leave open.

**Cost.** A plan of 300 on that pool reads 2,464 pairs and not 590,000, and one node answered 80 plans at once in 3.1 s. One that sizes do not settle takes two more rounds. It must read the open
rows, as a screen of 0.5.0 did.

**Tests.** `ExactGreedyTest.tinySegmentsThatSizesAndNamesRuleOutAreNotRead` counts the pairs and bytes. `tinySegmentsAreReadOnceTheyMayWin` guards the picks.
