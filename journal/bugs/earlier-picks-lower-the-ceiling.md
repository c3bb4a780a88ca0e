# On top of a bought plan, `quality_floor` is false

**Found by** an independent test of plans. With 300 to 500 earlier picks in `none_of`, five of five plans claimed a floor of 1.0 where another plan reached 3% more.

**Cause.** The earlier picks leave too few households on the start of the circle, and the ceiling took that sample as fair. The same ceiling feeds `proved` and ends races.
A race's samples and the comparison with the largest segments made the same mistake.

A false `proved` then showed too: with 450 bought segments and 30 models that tie with four disjoint parts, one plan of 45 was proved at 94.2% of greedy.

**Fix.** Each of those margins grows with [the question's lists](earlier-picks-sway-the-reach.md).

**Test.** `ChainedQuestionsTest.floorOnTopOfABoughtPlanIsTrue` and `planThatIsProvedOnTopOfABoughtPlanHas95PercentOfGreedy`.

**Cost.** It reads nothing more for the ceiling, but floors are lower. On the benchmark's questions the mean fell from 0.85 to 0.81 on wide data, and from 0.89 to 0.85 on small segments.
Slightly more plans are proved, 43% against 39% on wide data, because more reaches are exact.
