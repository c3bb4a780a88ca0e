# Most of 80 plans among topics or regions got a 429

**Closed** by [the challenge](../challenge.md). The rest is the record from before it.

**Found by** an independent test of [the fix for unrelated segments](unrelated-segments-pay-for-the-bound.md). 80 planners at once asked one node with 3 cores for about 100 of 2,400 interest segments in 20 topics, with 18.2M pairs.
8 to 13 were answered, where all had been before greedy was bounded. Each plan read the whole pool, for 0.03% more reach.

**Cause.** `Overlaps` took every kind of structure for a sign of disjoint families. Real catalogs all have pairs that share more than chance, and greedy only avoids those.

**Fix.** A pair's term now fades as its overlap grows. A disjoint pair counts as much as before, with no more noise, and a surplus counts for little.
Sets of columns that share no household, such as regions, are each tested by themselves, since a pick in one changes no gain in another.

**Tried and left,** by calculation only.

| idea | why not |
|---|---|
| A third moment, which tells lacks from surpluses | The surpluses of correlated scores would cancel their lacks. |
| Counting pairs that share nothing | On a sample, a mild lack gives as many as a family does. Large segments that are nearly disjoint give none. |

**After.** All 80 were answered for topics, regions, a taxonomy and households of very unequal activity. The topics' plan takes 2.2 MB, and took 38 MB.
On about 800 plans over generated score catalogs, the fading terms changed no plan's quality.

**Still open.** Regional segments beside national ones form one set, in which most pairs are disjoint. Such a pool is read whole, so a burst of plans on it can get 429. The answers are right.

**Cost.** One more pass over the sampled columns. A catalog whose only structure is a surplus or a mild lack of overlap no longer gets exact greedy's own picks.

**Tests.** `NearTieTest.topicsAreNotReadWhole` failed with 5.3M scanned pairs against 3M, and `regionsAreNotReadWhole` with 5.2M. `regionsBesideNationalSegmentsAreNotReadWhole` is expected to fail.

**Also open.** [A small cluster refuses a burst sooner than 0.5.0 did](test-of-overlaps-slows-bursts.md), even if nothing is read whole.
