# A plan whose money ended just before its slots was not guarded against ties

**Found by** a sweep of budgets on hard catalogs, with the default settings and 0.8M pairs. With two levels of price and `highest` billing, plans for 40 picks got 85% and 86% of the yardstick.

**Cause.** The guard ran only if the best run used every slot. Look-alikes that overlap pay the higher price, so that run had spent the budget after 38 picks.

**Fix.** It also runs if nine slots in ten are used, or if the last run that the budget allowed used them all. My first try asked for that run only where the best was far from the ceiling. That left 86%, as ties mislead the ceiling too.
All of 100 plans on two such catalogs then got 97% or more.

**Cost.** On 12M pairs with bands, 100 questions of the priced mix scan 3.5% more pairs on wide data, in 1% more rounds, and no more on small data.

**Test.** `BudgetTest.planFindsFamiliesThoughItsMoneyEndsJustBeforeItsSlots`.
