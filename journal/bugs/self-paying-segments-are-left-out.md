# Under lowest billing, plans left out segments that pay for themselves

**Found by** an independent test of plans. A plan with a dear included segment got 94.6% of its yardstick, for seven seeds of 12 on 0.7.0. It spent the budget on 114 picks, and the yardstick filled all 300 slots.

**Cause.** A cheap segment of ten households costs nothing if one of them was billed at ten times its price. The list took undercutters by what they win back, whatever they cost.
Thousands won back as much or more, so most of those that cost nothing were cut off.

**Fix.** `Scout` looks up the sizes of the 10,000 undercutters that win back most, and also lists the largest of those that pay for themselves. The tester's question now gets over 102% for eight seeds of eight.
Segments that rank behind those 10,000 would still be missed. No catalog of that kind was tried.

**Cost.** At most one more round, and 2.5 more columns for each slot, only where undercutters were cut off.

**Test.** `SelfPayingTest`, which got 65%.
