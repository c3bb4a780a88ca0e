# A plan that was saved as a segment was miscounted, and misled later plans

**Found by** two independent tests, of bounds and of budgets. A plan's households were loaded as one segment. Its count was up to 3.8% high. Plans that left it out reported up to 6.2% too little, had false floors, took a pick that was 7% too small, and ran 4.9% over their budgets.

**Cause.** The picks were the lucky ones on the start of the circle, and so is their union. Later counts, ceilings and choices all sampled that same start. The allowance for hindsight goes by the names in a question, and this is one name.

**Fix.** Counts and costs sample [the whole circle](../fair-samples.md). A plan tests the start of its circle against the known sizes of the segments that it names, and chooses elsewhere if that is unfair.

**Result.** On the tests' own data, reaches are now within 0.3%, costs within 0.3% and under their budgets, and no floor is false.

**Test.** `SavedPlansTest`, which includes a chain of ten.
