# Bounding greedy gave most of 80 plans among unrelated segments a 429

**Found by** an independent test of [that fix](small-picks-lose-beside-a-large-one.md). 80 planners at once asked one node with 3 cores for 100 or 300 of 2,400 interest segments, with 18.6M pairs among 1M households.
7 or 8 were answered, where all had been before. Each plan read the whole pool, for 0.05% more reach. The project's own test saw 38 of 80 on 5M pairs.

**Cause.** No bound covers unrelated segments: fractions of them reach far more than any real choice, so prices stay high. The read also raised its reservation page by page, and a query that finds no room starts again.

**Fix.** `Overlaps` tests the sampled columns of every segment that can still win. If their overlaps are those of chance, and the screens gave no sign of ties, the plan stands. This is the rule's one guess, and it asks
about the cause of the loss, not about a plan's gains. For equal bands its statistic is about a third of a band's sampled households, in standard deviations, however many models there are.
The read now reserves its guess first. `Greedy` can take the rows too, which halves a read among columns of one length, as it need not test them all at each step.

**Tried and left.**

| idea | why not |
|---|---|
| Follow greedy as soon as overfit would grow the sample past an eighth of the target | It answered all 80 on 5M pairs. But 18.6M pairs take over a second however they are read. |
| Squared differences from the predicted overlaps, on one sample | Not built. By calculation, fixed sizes and uneven households shift that by as much as families do. The product of two halves has no such shift. |

**After.** All 80 were answered in each of four bursts. On 32 plans over such data the statistic was between -2.3 and 1.6, where 3 counts as structure. Of 480 plans on 1 to 90 models among unrelated
segments of the bands' size, the worst got 97.0%.

**Cost.** One more read of the sample, and the test. The bursts took 10.5, 19.7, 11.2 and 4.2 s on a very busy machine. Before greedy was bounded they had taken 6.6, 12.4, 9.3 and 3.1 s on a quieter one.
[Segments with disjoint pairs](topics-pay-for-the-bound.md) that no bound covers are still read whole, at about 60 ns a pair. So are unrelated ones if the sample is over a quarter of the target.

**Tests.** `NearTieTest.unrelatedSegmentsAreNotCountedExactly` failed with 3.8M scanned pairs against 3M, and `unrelatedSegmentsOfUnevenHouseholdsAndSizesAreNotHeldWhole` with 3.1M held ones against 1.5M.
`GreedyTest` checks the picks with and without rows. `LimitsTest.wholeReadReservesItsRowsFirst` fails without the early reservation, with 3 MiB reserved for rows of 8 MB.
