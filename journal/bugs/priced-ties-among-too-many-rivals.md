# A plan with a budget missed a family among more rivals than it could hold

**Found by** a review of the journal, as a suspect. It was shown in one process, with the 16M pairs that a plan holds scaled down to 800,000, and not on a cluster.

**How it showed.** Of 90 plans on three hard catalogs, 12 got 88% to 94% of the yardstick. All had two levels of price.

**Cause.** Ties are settled by the yardstick's runs on the rivals' whole columns. If those did not fit, the plan kept what a sample chose.

**Fix.** It then reads whole the draft's contenders, an ordinary plan's picks, and those of a second ordinary plan among the cheaper rivals. The worst of 18 plans with two levels then had 96.0%. Without the second plan, some stayed at 89% to 91%.

**Test.** `BudgetTest.planFindsThatFamilyAmongMoreRivalsThanItCanHold`.

**Cost.** Such plans take a fifth more to twice as many rounds.

**Still open.** With room for only 100,000 pairs those columns do not fit either, and one plan gets 93%. `planFindsAFamilyWhoseOwnColumnsItCannotHold` is expected to fail. A race on the shards that weighs costs should mend it, and was not tried.
