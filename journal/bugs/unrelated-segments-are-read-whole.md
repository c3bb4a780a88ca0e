# Plans among unrelated segments in a small target read the whole pool (open)

**Found by** an independent test of [the fix for score bands](score-bands-lead-greedy-on.md). 80 planners at once asked one node with 3 busy cores for 100 to 297 of 30,000 unrelated segments,
in targets of 9,000 to 60,000 households. 48 to 63 were answered and the rest got 429, where 73 to 80 had been answered before that fix. One plan held 7.7M pairs and not 0.28M, for 0.3% more reach.
No answer was wrong.

**Cause.** On a whole sample `ExactPath` asks for no sign, and unrelated segments always leave room. It also counts a column as its fair share of the target. So where the target's households
were in 50 times the mean number of segments, a plan scanned 837M pairs, and not 316M as before.

**Why it stays.** Score bands can look the same to the screens, so asking for a sign or reading less would trade this cost for plans under 95%. Telling the two apart needs a
test of the overlaps among listed columns, which has not been built.

**Test.** `NearTieTest.norAreTheyAllHeldInSmallTargets` is expected to fail. The long rows have no test.
