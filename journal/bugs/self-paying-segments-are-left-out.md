# Under lowest billing, plans left out segments that pay for themselves

**Found by** an independent test of plans. A plan with a dear included segment got 94.6% of its yardstick, for seven seeds of 12 on 0.7.0. It spent the budget on 114 picks, and the yardstick filled all 300 slots.

**Cause.** A cheap segment of ten households costs nothing if one of them was billed at ten times its price. The list took undercutters by what they win back, whatever they cost.
Thousands won back as much or more, so most of those that cost nothing were cut off.

**Fix.** `Scout` looks up the sizes of the 10,000 undercutters that win back most, and also lists the largest of those that pay for themselves. The tester's question now gets over 102% for eight seeds of eight.

**Cost.** At most one more round, and 2.5 more columns for each slot, only where undercutters were cut off.

**Test.** `SelfPayingTest`, which got 65%.

## What that fix missed

An independent test of it found the first two, and a random plan with 90%. Variations of those gave the others.

| catalog | quality | cause | fix |
|---|---|---|---|
| 14,000 undercutters win back more | 65% | Only 10,000 were looked at. | `Undercutters` takes the size of each one that the screen showed. The gateway's table usually has them, so that scans nothing. |
| A second included segment is cheap | 58% | Each household was taken to pay the highest included price. | The screen also shows the cheaper included segments, and so what each sampled household pays. |
| The target holds every candidate whole | 65% | Gains were guessed as a fair share of the size, so thousands of large segments seemed to pay for themselves. | The screen of the target, which is made anyway, names them too. |
| 100,000 random segments, in a target | 93% | Probably the largest that pay for themselves hold the same few households, which are won back only once. | The list has eight more for each slot, up to 8,000. Those that win back half of their cost fill it up. That scans 3% more there. |

`SelfPayingTest` has all four.
