# A small dense region hid families of score bands

**Found by** an independent test of [the fix for the test's power](test-of-overlaps-had-no-power.md), on a real node.

**How it showed.** That fix's catalog, with 300 segments of 2,000 in a region of 3,000 other households, got 92.3% to 93.6% of greedy. Without the region it got 100%.
Thirty random subsets of the large segment did the same under one seed of six.

**Cause.** `Overlaps` tested each part by itself, but summed its power over all parts. The part with the families had a quarter of the power that it needed, and the region supplied the rest.

**Fix.** Each part must have the power by itself, against the same threshold that its test uses. Parts without it may put 1% of the reach at stake in all.
A part's stake is the lesser of its overlaps and of what its longest column leaves out, so lone segments, copies and a few that barely touch force no whole read.
Parts share the test's steps by their pairs, so that a large one cannot leave a small one with no column compared.

**Wrong guess.** Large overlaps inside one part lent next to no power. With a segment that joins the region to the rest, a dense spot among the scored households, eight copies of the large segment that touch them,
or four broad segments, the power rose from 0.26 to at most 0.31 of what is needed. The first three also fail the test itself, as the dense columns then lack overlap with the others.

**Left out.** A dense part may have room for fewer disjoint columns than the plan has slots, which overstates its power. Five catalogs of 25 or 50 bands, beside segments that took the other slots, got at least 97.5%.

**Cost.** A field with a part that cannot be tested is bounded by prices or read whole. Plans among unrelated segments, topics, regions, a taxonomy and unequal households scan the same pairs as before, to within 1%.
Regions of unequal size did not, which [a later fix](unequal-regions-read-whole.md) mended.
[The next fix](lone-family-hides.md) has the timings of both.

**Tests.** Without the fix, `ScoreCatalogTest.plansKeepUpBesideASmallDenseRegion` failed with 92.4%, and `plansKeepUpBesideAFewLargeOverlapsInsideTheLargeSegment` with 91.8%.
`plansKeepUpIfOneSegmentJoinsADenseRegionToTheBands` and `NearTieTest.unrelatedSegmentsBesideSmallSetsOfOthersAreNotReadWhole` guard what already held.
