# Small unrelated segments hid whole families of score bands

**Found by** an independent test of [the fix for unrelated segments](unrelated-segments-pay-for-the-bound.md), which caused it.

**How it showed.** Percentiles of 53 scores, one large segment and 10,000 smaller random segments got 92% of exact greedy. Without the random ones, which greedy never picks, the plan got 100%.

**Cause.** The large pick thins the sample, and the random segments add noise to the sum in `Overlaps` but no signal. A test that could show nothing was taken as a sign of chance.

**Fix.** `Overlaps` works out what its sum would be if every column were disjoint from as many others as the plan has slots. The segments count as unrelated only if 15% of that would show above the noise. Otherwise the plan is bounded by prices, or follows greedy.
Families that are a smaller part of the field [could still hide](lone-family-hides.md), and [another part could lend the power](dense-region-lends-power.md).

**Cost.** Plans among very many unrelated segments that each have few sampled households are read whole again, within the bounds of that read. That takes up to 2 s of CPU. The standard workload was not measured again.

**Test.** `ScoreCatalogTest.plansKeepUpAmongManySmallerUnrelatedSegments` failed with 91.9%.
