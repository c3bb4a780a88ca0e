# A screen under old bars settled a plan with a budget

**Found by** an independent test of prices, on 0.7.0.

**How it showed.** On 10,500 disjoint zips and counties, some free, 16 of 60 small budgets in a target got under 95% of the yardstick. The worst had 87%.

**Cause.** A screen sees only the rivals under the draft's bars. It found good free segments, the worth rose 30-fold, and the plan counted as settled without a look at the new rivals.

**Fix.** `Scout` remembers the bars that it has screened. A settled plan lists any rivals outside them, or screens again if they are many.
A run of random plans then showed the same kind of fault (`bands`, seed 9104, 63%): the screen was of what one pick left, and another took its place. So where single picks are much of the budget, a screen that changes a major pick is repeated, up to twice.
The finder's control then got 94.5% in one plan of 60. Free picks kept every bar's worth under the price of a larger county that fitted. So a pick that takes a quarter of the money now gets a bar that any larger segment passes if it may fit.

**Tests.** `BudgetTest.aScreenSettlesNothingAboutRivalsThatItDidNotLookAt`, and `PricedMarketTest`.

**Cost.** See [the timings](../budgets.md#what-the-fixes-of-080-cost).
