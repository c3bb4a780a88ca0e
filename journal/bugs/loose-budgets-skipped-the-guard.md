# A budget that barred nothing skipped the guard against ties

**Found by** priced questions on random catalogs that hide a family of disjoint segments. One plan had 93.7% of the yardstick. A catalog of 1M pairs that was then made for it had 71%, with the default settings.

**Cause.** If the budget barred nothing, the ordinary plan was the answer. That follows only the yardstick's first run. The other ten weigh prices whatever the budget, and so break ties differently: one cheap segment can start them on a family that plain greedy misses.

**Fix.** The ordinary plan's picks join the draft's list. It is the answer at once only if that draft is not contested. Otherwise the plan goes on like any other, and the ordinary one still wins unless it is 2% behind.

**Cost.** Of 323 priced plans among ties, with scaled-down bounds, 45 took one more round, and 15 went from 11 rounds to 28 at the mean. None got worse. It was not timed on the benchmark's data.

**Test.** `BudgetTest.planFindsAFamilyThatStartsCheaplyThoughItsBudgetBarsNothing`.

## What that left

Rivals of over 3.6M pairs were read whole only if an ordinary plan among them showed a family, and that plan ignores prices too. With the default settings, the same catalog was solved with 250, 2,500 or 6,000 look-alikes of 5M to 6M pairs, but got 74% with 20,000.
With scaled-down bounds, 4 of 612 random plans were still under 95%, and the worst had 74%. The same four got as much before the change that shortened priced searches. One had all its rivals read whole, and its cause was not found.

Two remedies were not built. Reading up to 16M pairs for every contested plan only moves the limit, and [takes seconds](priced-ties-took-49-seconds.md). An ordinary plan that starts with a priced run's first pick would follow only one of the ten runs.

Such plans now [follow all the yardstick's runs](../priced-follower.md). The test is `BudgetTest.planFindsThatFamilyAmong20000RivalsWithTheDefaultSettings`, which got 75%.
