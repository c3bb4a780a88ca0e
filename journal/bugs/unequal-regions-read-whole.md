# Plans among regions of unequal size were read whole

**Found by** an independent test of [the fix for lent power](dense-region-lends-power.md), on a real node. That fix caused it.

**How it showed.** Nine regions hold 20% down to 4.5% of the households. Each has 400 unrelated segments, whose sizes follow the region's. A plan for 150 scanned 8.9M of the 9.9M pairs, where it had scanned 0.45M, for 0.5% more reach.
Of 80 such plans at once on 3 cores, 24 got 429, and none had before. With 17.7M pairs on 2 cores, 55 did. It happened only at some `k`: with households of equal activity, at 10 of 22 that were tried.

**Cause.** A small region has only its few largest segments in the field, which are too few for the test of overlaps. All their overlaps then counted as being at stake, however few of them a plan would take. That passed 1% of the reach, and all the regions were read.

**Fix.** A part's stake is also at most the sum of its columns' leads. A pick's lead is its size less its gain. Any other column would displace a pick, so its lead is its size less the draft's last gain.
A hidden family's members each count with their lead, so many of them still force the read. The limit stays at 1%.
Those 22 plans now scan under 0.5M pairs and get at least 99.4% of greedy. Four among 20 or 50 unequal regions, which were read whole too, scan as little. On a real node, all 80 of the burst are answered.

**Failed tries.** Leads over the least *counted* gain left up to 2% at stake, or 1.3% with the picks' gains taken off. That gain is the least of many noisy counts, so it is too low.
Greedy on the test's own sample gave small stakes, but that sample can be smaller than the draft's, and nothing checks its overfit.

**Cost.** These plans give up the 0.5% of reach that the whole read gained. The leads take one pass over the columns' lengths.

**Test.** Without the fix, `NearTieTest.regionsOfUnequalSizeAreNotReadWhole` failed with 7.8M scanned pairs for 140 picks.
