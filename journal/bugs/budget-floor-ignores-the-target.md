# A budget's plan that reached 72% of its target had a floor of 39%

**Cause.** A target of several segments is bounded only loosely by their sizes. An ordinary plan lowers that ceiling by its samples' census, but the budget's planner draws its own samples, and did not.

**Fix.** It notes each census too, with the same room of 6.7 standard deviations. The count that `compare` makes of the target now lowers any plan's ceiling in the same way, so the floor is close to the share that the answer shows.

**Test.** `BudgetTest.theTargetsSizeBoundsTheBestPlan` gets 0.36 for a share of 0.72 without the fix.
