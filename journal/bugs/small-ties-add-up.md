# Many small ties add up to 88% of greedy (open)

**Found by** an independent test of the planner's fixes. Each of 30 regions had two halves and four models that were 0.5% smaller. Fifteen of 16
plans of 60 were under 95% of greedy.

**Cause.** A model taken first costs a quarter of its region, which is under 1% of the reach. `Detours` tries only steps of 3%, and takes only
a path that gains 1.5%.

**Weighed, and not built.** Lower thresholds would take one tie for each screen and count, of the 40 that a plan may have, and would let noise
choose paths. A swap of one pick gains nothing where a region has two models. Measuring every listed segment more closely fails once the gap is a few households.
The likeliest fix is to swap two picks at once, for pairs like those that `Lookahead` finds.

**Test.** `NearTieTest.manySmallTiesDoNotAddUp`, which is expected to fail.
