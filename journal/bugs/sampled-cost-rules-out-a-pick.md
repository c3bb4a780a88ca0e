# A pick that fitted was ruled out by its sampled cost

**Found by** an independent test of prices, on 0.7.0.

**How it showed.** Beside a large free segment, 7 of 60 plans left out a paid one that cost 97.6% of the budget, and got about 90% of the yardstick. A budget of exactly a giant's price did not buy it, though the comparison did.

**Cause.** The sample is sized by the whole reach, so it may have few of the households that are paid for. What the search rejected was never counted. A count that could not tell was made exact only under 98% of the budget.

**Fix.** After the count, greedy runs again and lets a segment fit unless it is four deviations over. If that adds 2%, its picks are counted, exactly where a sample cannot tell. If they do not fit and 3% is still in doubt, the sample grows.
The cost of `include` is exact in a small pool, and wherever its margin is over 0.5% of the money that it leaves. The comparison now keeps `include`, and stops at the first segment that does not fit, as the manual says.

**Option that lost.** Sizing every sample by the precision of its cost. Most plans have many small picks, and lose nothing to this.

**Tests.** In `BudgetTest`: `aSampleRulesOutNoPickThatFits` and `aBudgetOfExactlyAGiantsPriceBuysIt`.

**Cost.** See [the timings](../budgets.md#what-the-fixes-of-080-cost).
