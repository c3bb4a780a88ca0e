# Beside a large pick, a pool of over 16M pairs was not followed

**Found by** the project's own test of [the fix for one large segment](large-pick-hides-rivals.md), with the bounds scaled down.

**Cause.** Without a sign, `ExactPath` read no more than a shortlist holds.

**Fix.** Since [bounding greedy or following it](small-picks-lose-beside-a-large-one.md), no sign is asked for, and the rows of about 30M pairs are held whatever the sample's rate. [Larger pools](pool-too-large-to-hold.md) are still open.

**Cost.** Such a plan reads up to 30M pairs, which takes about 2 s of CPU and 256 MB.

**Test.** `ScoreCatalogTest.plansKeepUpBesideOneLargeSegmentInALargePool` failed with 90.9%.
