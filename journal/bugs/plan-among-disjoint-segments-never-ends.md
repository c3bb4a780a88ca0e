# A plan among 16,000 disjoint segments was never answered

**Found by** an independent test of plans. The 8,000 largest candidates held 330 of the target each, and 8,000 smaller ones 400.
With `k` = 8,000 the plan timed out, and given longer it was refused after 40 screens.

**Cause.** The sample was [far too large](plan-stops-short-in-target.md). The old picks alone filled the shortlist, and they are
listed first, so their rivals were cut off at every turn.

**Fix.** Picks that leave no room are cut down to a stage, and the sample shrinks to what the plan needs. If rivals are still cut
off and greedy gains nothing, the sample is halved. The plan takes 3 s, and has 98.8% of greedy's reach.

**Weighed and left.** Listing rivals before the picks lets two long columns push each other out for ever.

**Cost.** None beyond that of the other fix.

**Test.** `CutListTest.rivalsGetAPlaceBesideTheOldPicks`.
