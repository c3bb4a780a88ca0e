# Priced lists lacked what the yardstick's lowest worth picks

**Found by** random like catalogs with odd prices, targets and included segments. One plan had 92.8% of the yardstick, though no gains tied. A catalog of 203 segments and 1M pairs that was then made for it had 80%, with the default settings.

**Cause.** Where slots hold a plan back, a run at a low worth can reach more than greedy by gain, as its cheap picks overlap less. The search made that run, but nothing put its picks on the list. The first list goes by whole sizes, and a budget that barred nothing returned the ordinary plan before any screen.

**Fix.** Such a draft has a bar for the yardstick's lowest worth, and is widened before the ordinary plan may be the answer.
At first only budgets that barred nothing got the bar. One that was 4% over the ordinary plan's cost then still had 80%.

**Cost.** On 200M wide pairs, 57 questions of the priced mix went from 7.4 rounds and 12.8M pairs to 7.5 and 13.0M. Sixteen of 1,000 picks whose budgets barred nothing went from 10.3 and 29.9M to 10.7 and 30.7M.

**Test.** `BudgetTest.planFindsCheapSegmentsThatOnlyTheYardsticksLowestWorthPicks`.

**Left.** The worths between the lowest and the one that spends the money have no bars, unless ties contest the plan.
