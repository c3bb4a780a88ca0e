# Score bands beside many segments of twice their size got 93.6% of greedy

**Found by** an independent test of [the fix for one large segment](large-pick-hides-rivals.md). Beside 80 disjoint segments of 600 to 679 households, plans of 155 and 160 picks among bands of 350 got 94.4% and 93.6%.

**Cause.** Those 80 picks had three quarters of the reach, and thinned the sample until the screens gave no sign. But only picks of over four times the last gain counted as thinning it.

**Fix.** No sign is asked for, since [bounding greedy or following it](small-picks-lose-beside-a-large-one.md).

**Cost.** None beyond that fix's.

**Test.** `ScoreCatalogTest.plansKeepUpBesideManySegmentsOfTwiceTheBandsSize` failed with 94.4% at 150 picks.
