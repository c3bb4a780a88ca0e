# With a high `sketch_pairs`, "exact greedy" dropped a third of the pool

**Found by** an independent test of plans. After a rollout of `sketch_pairs` = 4,000,000, a plan for 50 of 50 states returned 33.

**Cause.** A small pool's plan is not screened, but its shortlist had the usual bound, in which a household counts as five pairs. 4M
disjoint pairs did not fit, and nothing asked whether the list was cut. Which segments were lost followed their numbers, and so the
order of loading.

**Fix.** `SmallPool` reads columns only when they must fit, and then with no bound. Otherwise it reads the target's rows, cut to the
pool, which take at most 176 MB. That also serves a segment that is longer than a column may be.

**Cost.** None at the default setting.

**Test.** `CutListTest.largestSmallPoolGetsExactGreedy`, `DeterminismTest.layoutChangesNothingWhereShortlistsAreCut`, and `ScaledBoundsTest` with random allowed specs.
