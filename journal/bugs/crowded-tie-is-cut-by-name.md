# Names decided who in a crowded tie was tried, which gave 75% of greedy

**Found by** an independent test of the planner's fixes. Two halves of 40,000 households tied with 400 random models of 39,960.
Ten of 16 plans took two models, and none did once the halves' names sorted first.

**Cause.** `Detours` can afford 8 to 200 tries, and took the first by name.

**Fix.** When a race must be cut, `Lookahead` scores each racer by what it covers together with the best other racer, on bitmaps. The
tries go to the highest scores. Names only break equal scores.

**Weighed and left.** Ordering by sampled gain is ordering by noise. Ordering by size would pass this catalog only because its halves are
among the largest. Trying everyone costs a run of greedy on the whole list for each.

**Wrong guess.** The first test passed without the fix. Its halves were the two largest candidates, so the last comparison took them.

**Not enough,** so [exact counts](small-ties-add-up.md) now follow. A screen keeps 200 unlisted racers, by their sampled lead, so a larger crowd can hide the better side if that is not among the
200 largest either. The score looks one pick ahead. A race whose bitmaps would pass 32 MiB, or 2^29 compared words, is ordered by gain alone.

**Cost.** None unless there are more racers than tries. Then two passes over their columns, and a comparison of each pair's bitmaps.

**Test.** `NearTieTest.namesDoNotDecideWhoInACrowdedRaceIsTried`.
