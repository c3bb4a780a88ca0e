# A plan missed a dear segment that fits only after a cheaper one

**Found by** an independent test of plans, in one of 4,424 random priced questions (catalog 77019, card 77019004, question 8). 0.7.0 has it too.

**How it showed.** Under `lowest` billing, a budget of 0.05 bought one segment of 15 households. The yardstick bought a cheaper one of 14, and then one of 17 that holds 13 of those, for 18 in all.

**Cause.** The segment of 17 passed no bar, so it was never listed. The bar that allows for shared households ends at the plan's worth, which was under its price. The bar that takes any price allowed for no shared households, and alone it cost more than the budget. This was read from the code, and the fix bears it out.

**Fix.** Under `lowest` billing, `WorthSearch.bars` also gives the bar that takes any price with shared households.

**Cost.** Longer lists where one pick takes over a quarter of the money under `lowest` billing. That was not measured. `WorkTest` keeps its budgets.

**Failed tries.** The first versions of the test passed without the fix. Their budget was a thousand times too large, and their catalogs got the blame.

**Test.** `LateFitTest`, which gets 83% without the fix.
