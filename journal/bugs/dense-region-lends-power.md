# A small dense region hid families of score bands (open)

**Found by** an independent test of [the fix for the test's power](test-of-overlaps-had-no-power.md), on a real node.

**How it showed.** That fix's catalog, with 300 segments of 2,000 in a region of 3,000 other households, got 92.3% to 93.6% of greedy. Without the region it got 100%.

**Cause,** from reading. `Overlaps` tests each part by itself, but sums its power over all parts. The region supplies the power, and the part with the families passes as chance.

**Not yet tried.** Require power of each part that holds a real share of the picks. Large overlaps inside one part may lend power in the same way.

**Cost.** None so far.

**Test.** `ScoreCatalogTest.soDoTheyBesideASmallDenseRegion` is expected to fail.
