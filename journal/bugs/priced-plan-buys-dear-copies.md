# A priced plan bought dear copies that added nobody

**Found by** an independent test of prices, on 0.7.0.

**How it showed.** Owners and renters were each sold at three prices. A plan of six picks took all six copies, four of them with a gain of 0, and cost ten times as much as greedy's.

**Cause.** `Baseline` answered with the `k` largest segments whenever the plan led them by under 0.5%. It knew nothing of prices.

**Fix.** Where prices matter, a level contest goes to the plan, and the largest win only if they are 0.5% ahead. Whichever way the ordinary planner ends, the picks that its count showed to add nobody are then dropped.
That count does not depend on `exact`, so `exact` still keeps the picks. Dropping idle picks alone would not do: near copies each add a few households, and cost as much.

**Test.** `BudgetTest.aPricedPlanBuysNoDearCopyThatAddsNobody`.

**Cost.** A priced plan may be up to 0.5% behind the largest segments. Plans without prices are unchanged.
