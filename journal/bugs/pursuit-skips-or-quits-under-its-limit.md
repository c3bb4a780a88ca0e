# A pursuit did not start, or gave up at once, far under its limit

**Found by** an independent test of [the pursuit](family-in-a-vast-crowd.md#a-pursuit-in-place-of-the-race). It hid 60 bands among 44,000 segments of 900, on a real node.

**How it showed.** Plans got 92.7% to 92.9% of greedy's reach on three seeds of three, in either of two cases.

**Causes.**

- The plan included a segment of 60,000 households outside the target. That raised the picks' mean size, so the pool did not count as a crowd. The same mistake had been mended for vast crowds only.
- 400 households were in every candidate. The first pick's rows then held over 16M pairs, which is more than a plan may hold, and the pursuit gave up.

**Fix.** A crowd is judged by the plan's own picks. When a draft's rows do not fit, the shards count what its first step takes from each candidate, and the pursuit goes on. That step is always greedy's. Both the wasted fetch and the count are charged to its allowance.

**Cost.** The six plans now get 100% and are proved, in 34 to 49 rounds and 116M to 138M scanned pairs.

**Tests.** `HardCatalogTest.norDoesALargeIncludedSegmentCancelTheFollower` and `norDoHouseholdsThatAreInEveryCandidate`. The first passed without the fix on seeds 0 and 1, so it also has seed 2.

## Two more, from an independent test of that fix

- **The rule for vast crowds still counted included segments in one clause.** I had seen it and left it, as another clause usually covers it. It does not if the largest candidates lie outside the target: 91.1% among 56,000 segments of 250. It now takes the plan's own picks too.
- **A wide target made the pursuit look dear.** Its first count was priced by rows as long as the plan's, though most of the target's were short: 91.4% among 42,000 segments of 500. The shards count by the pool's lists if that is less work, so the price is now the lower of the two, as for a race.

All nine of those plans now get 100%, and are proved.

**Tests.** `MixedCrowdTest.notEvenIfTheLargestCandidatesLieOutsideTheTarget` and `HardCatalogTest.norDoesATargetFarWiderThanTheCrowd`. Two smaller forms of the second, with 10,000 segments, passed without the fix.

**Cost.** With 80 planners, as in [the pursuit's runs](family-in-a-vast-crowd.md), B had 3 refusals in 306 plans, A none in 386, and the 300,000 segments none in 1,061. Each is one run, with seed 9871.
