# Near ties whose racers are too large to count got 76% to 82% of greedy

**Closed** by [the challenge](../challenge.md). The rest is the record from before it.

**Found by** the project's own test of [the fix for small ties](small-ties-add-up.md), with the bounds scaled down. Each of 30 regions has two halves, and 24 models that are 3 households smaller.

**Cause.** Only with no target and no included picks did `Replay` draft by sizes. Otherwise chance put models in the draft, every racer had to be counted, and the allowance did not cover that.

**Fix.** If the sample allows that a segment lies wholly in the open target, its size stands in for a count. That is lazy greedy: the size is never too low, so a pick that the shards find
to add its whole size has beaten every smaller racer uncounted. Of 120 random catalogs of ties with the bounds cut 100-fold, 6 stay under 95% and not 8. Cut 250-fold, it is 15 and not 20, refusals included.

**Still open.** If the models also hold a few households outside the target, sizes favour them, and the plan gets about 78%. Only counts of all racers can tell then. At full scale this catalog has 270M pairs,
and counts are allowed 128M.

**Cost.** No more reads. A draft can favour a segment that lies slightly outside the target, but a path is kept only if it reaches more.

**Tests.** `NearTieTest.smallTiesDoNotAddUpUnderLowBounds` failed with 81.6%. `smallTiesDoNotAddUpIfSizesFavourTheWrongSide` is expected to fail.
