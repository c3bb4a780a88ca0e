# A proved plan with a budget had a floor of 0.02

**Found by** an independent test of prices, on 0.7.0.

**How it showed.** The manual gives every proved plan a floor of 0.6. A small budget on three segments, one of them free, got 0.02.

**Cause.** The only ceiling that knew the budget was the budget over the least price, which one free segment makes infinite.

**Fix.** A small pool is read whole, so `BudgetCeiling` bounds every plan from it: by the segments that some plan can afford, and by the money over a worth plus the best scores at that worth. The case now has a floor of 1.
Unlike greedy, the yardstick has no guaranteed share of the best plan, so no ceiling can always give 0.6. A plan whose floor stays under that is no longer called proved.

**Tests.** `BudgetTest.theFloorOfASmallPoolIgnoresWhatNoPlanCanAfford`. Every priced test also checks the floor of a proved plan.

**Cost.** A few passes over at most 1.2M pairs. Some plans that follow the yardstick are reported as only tested.
