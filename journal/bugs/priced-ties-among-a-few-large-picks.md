# A budget that buys a few large tied picks got 90% of its yardstick

**Found by** an independent test of [the fix for spare slots](priced-ties-with-spare-slots.md). Ten disjoint segments of 100,000 households each led 100 look-alikes by two households. All had one price, and the money bought three.
With `k` of 4, 5 or 10, plans got 90% to 93% on three seeds. With 3 they held, as did segments of a tenth the size.

**Cause.** Ties were settled only if the draft nearly filled its slots. Otherwise an overlap was taken to cost nothing, since its households are paid for once and the money buys more. With a few large picks, that money buys nothing.

**Fix.** Ties also count, at their full stake, when the search leaves over 3% of its ceiling. The finder proposed it. All nine plans then got 100% on a real node.

**Cost.** Such plans read their rivals whole, or make an ordinary plan first. That was not timed, and `WorkTest` keeps its budgets.

**Test.** `BudgetTest.planFindsAFamilyThoughItsMoneyBuysOnlyAFewLargePicks`, which got 90.4%. Its first form passed without the fix: it drew the look-alikes with repeats, so they were 5% smaller and did not tie.
