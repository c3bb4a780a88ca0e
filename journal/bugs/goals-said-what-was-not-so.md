# Goals said what was not so

**Found by** independent tests of budgets, of a week's use and of the page, on 0.9.0.

| what it said | cause |
|---|---|
| "Out of reach", though the same question with a budget reached the goal | The search ended if the plan that ignores prices fell short. |
| "Out of reach" within 9,057, though it was met for 9,029 with no budget | A plan leaves a margin for a sampled cost, and one with a budget was never filled. |
| "Raise --budget", with 99.9% of it unspent | Any budget was blamed unless every segment was picked. |
| "No plan that costs less", above a table whose own first rows were one | The last plan of the bisection was not cut at the goal. |

**Fix.** If the budget's own plan falls short, the search goes on without the budget, which then only judges the exact cost. It tries four budgets before it gives up. The budget is blamed only if more money reached the goal. The cheapest first picks that reach the goal are the answer. The Java client and the page take the same steps.

**Cost.** A goal that is out of reach takes up to five more plans, or a whole search if only money is short. A plan that is cut takes one more.

**Tests.** Four in `PlanLoopsTest`, from `aBudgetIsBlamedOnlyIfMoreMoneyWouldReachTheGoal` on.

**Left.** A plan without prices that is level with the largest segments gives way to all of them, though some add nobody. Telling those from picks that a sample missed takes an exact count, which was not tried. `IdlePicksTest` is expected to fail.
