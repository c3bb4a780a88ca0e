# Plans with a budget gave up runs that they could afford

**Found by** an independent test of [the fix for skipped runs](priced-plans-skipped-runs.md), before its release.

**How it showed.** 60 bands hid among 12,000 look-alikes at one price, beside 70 larger segments that the budget could not buy. On 18M pairs, plans got 92% to 94% of the yardstick.

**Cause.** `PricedFollower` doubled every sprint, though each band leads only once the last is picked. Three legs took 111M of the allowance's 480M for six steps, and the forecast from the last leg then gave up every run. The follower without prices already shrank its sprints.

**Fix.** Both size their sprints by `Allowance.nextSprint`, and a run is given up only if it is too slow with the smaller sprint. The limit of work is the same. A leg's overhead is its sums and the columns that every list keeps, and its leaders never get less than that. Sprints still double if they can come to hold every rival: without that, a plan in `BudgetTest` read 2.5M pairs, against its limit of 1M.

**Cost.** These are 200 questions of the priced mix on 200M wide pairs with bands, seed 4101, in one process. Cells are the mean and the most. The machine was too busy to compare CPU.

| | rounds | M pairs |
|---|---|---|
| before | 8.7; 39 | 15.2; 176 |
| a first try, with only the sums as overhead | 9.7; 79 | 17.4; 271 |
| now | 8.8; 39 | 15.3; 176 |

The first try fetched 3M kept pairs again in each leg, for only 1.2M of leaders.

**Test.** `EveryRunTest.aFamilyBesideDearSegmentsIsFollowedWithSmallerSprints`, which got 93.4% before.

**Left.** A run is still given up if even the smallest sprints would pass the limit at the pace of its first three legs. `EveryRunTest.aFamilyBesideDearSegmentsIsFoundWhereItsLegsAreTooDear` shows that on 3M pairs with a sixteenth of the bounds, and is expected to fail.
