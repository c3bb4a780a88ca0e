# The 99.9% bounds seemed to be missed at twice their rate

**Found by** a run of the fault harness, in which the truth was outside `reach_low` and `reach_high` in 8 of 3,879 answers. About 4
were expected.

**No fault was found.** One plan on 900,000 households was asked with 12 seeds under each of 167 sets of household IDs. Of the 2,004
estimates one was outside its bounds. In the standard deviations that the bounds state, the errors had a mean of -0.04 and a root
mean square of 1.00.

**Likely cause.** Answers on one data set are not independent, as they count largely the same households. So misses come in groups.
A first try showed this: with one set of IDs and 24,869 seeds, the root mean square was 1.41, and yet no answer was outside.

**Fix, cost and test.** Nothing was changed. `PlanRulesTest` holds each of its answers to its bounds.
