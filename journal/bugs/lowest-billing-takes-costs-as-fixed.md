# Under lowest billing, plans took a segment's cost as fixed

**Found by** an independent test of prices, on 0.7.0.

| share of the yardstick | cause | fix | test in `BudgetTest` |
|---|---|---|---|
| 40% | A bar had only the money that `include` left before a cheap copy undercut it. | A second bar has all that the list could free. | `moneyThatACopyFreesBuysSegmentsThatDidNotFitBefore` |
| 50% | A segment that did not fit as the first pick had no part in the ceiling, so the search thought itself close. | If such a segment may fit later and add 3%, the yardstick's runs are made, and give bars of their own. | `freePicksAreTriedForTheSakeOfASegmentThatFitsOnlyAfterThem` |
| 67% | The survey dropped what listed at over twice the budget. | It drops nothing. A segment is a rival if it would fit once other picks paid for as many of its households as the draft reaches. | `aSegmentThatListsFarOverTheBudgetFitsIfAFreeOnePaysForMostOfIt` |

**Option that lost.** Taking every dear segment for a rival, as in a target. A small budget reads every household, so it would read every giant whole. The picks before a segment are a plan that fits, so the draft's reach bounds what they pay for.

**Also found.** The search made the yardstick's runs with 98% of what `include` left, which is not the yardstick's money. A ladder listed a dear copy without its free twin, which was then never seen (`resold`, seed 9102).

**Cost.** See [the timings](../budgets.md#what-the-fixes-of-080-cost).
