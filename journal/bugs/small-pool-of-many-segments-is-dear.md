# A small pool of many tiny segments is dear

This bug is open.

**Found by** an independent test of the fixes to the planner.

**How it showed.** Over 590,000 segments of one household, about a quarter of 80 planners got 429. 0.5.0 answered all in 2.3 s.

**Cause,** from reading. Such a pool [gets exact greedy](small-inputs-not-exact.md), which reads every pair.

**Test.** None, as it is a matter of speed.
