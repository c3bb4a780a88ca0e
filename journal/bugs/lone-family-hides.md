# One family of bands among thousands of unrelated segments gave 83% of greedy

**Closed** by [the challenge](../challenge.md). The rest is the record from before it.

**Found by** the author of [the fix for lent power](dense-region-lends-power.md), with the planner in one process. A calculation had said that families under 15% of the field can hide.

**How it showed.** Among 3,000 random segments of 4,000 in 500,000 households, one family has 90 disjoint bands. The first 20 shrink just as the others' gains do, and stay a little ahead. Exact greedy takes all 90.
A plan for 100 took one, and got 83% under each of three seeds.

**Wrong guess.** Bands of one size do not show it. On about 150 such catalogs, with families at 1% to 16% of the segments, the worst plan got 96.1%. The plan finds such a family by itself, or a bound covers it.

**Cause.** The plan strays on the sample's noise, and the bands are then behind at every step, so no screen shows them. `Overlaps` had one sum for a part, in which the noise of all pairs drowned one family's lack.

**Fix.** Each compared column's own sum is tested too. A column stands out if it leads by four deviations, and lacks as much as if it were disjoint from a quarter as many others as the plan has slots.
The deviation comes from the column's own terms, which vary far less than their bound if pairs share several households. If at least two stand out, and they stand for an eighth of the slots, the part is not unrelated.
In the catalog above 22 to 51 stood out, and in catalogs without a family none. [A later fix](small-family-hides.md) lowered both limits for a part with little room.

**Still open.** If two segments would share under about three sampled households, many pairs share none by chance, and no column stands out. With 100 such bands among 4,000 segments of 2,500 in 800,000 households, a plan got 91.6%.
Requiring the power to show one family would close it. By calculation, ordinary plans among 2,400 interest segments are at that edge, and reading those whole [gave most of a burst a 429](unrelated-segments-pay-for-the-bound.md). So it was left.

**Cost.** A field that holds such a family is bounded by prices or read whole, even if greedy would not take the family. That takes up to 2 s of CPU.
These figures are of this fix and the one for lent power together, from single runs on a machine whose load was over 100. The plans scanned the same pairs before and after, to within 1%.

| CPU of 80 plans for about 100 segments, on 3 cores | before | after |
|---|---|---|
| unrelated | 54 s, 77 answered | 60 s, 80 answered |
| topics | 58 s, 80 answered | 57 s, 78 answered |
| regions | 34 s | 35 s |
| a taxonomy | 25 s | 31 s |
| unequal households | 59 s, 75 answered | 61 s, 70 answered |

On the standard workload with 10M pairs and ingest, a plan on wide data took 471 and 413 core-ms before, and 615 and 481 after. On deep data it took 302 before and 273 after.
The mean of scanned pairs did not rise, so the gap on wide data may be the machine's noise, but that was not shown. None was refused, and the worst quality was 99.1%.

**Tests.** Without the fix, `LoneFamilyTest.planFindsAFamilyThatIsAThirtiethOfTheField` failed with 85.6%. `planFindsAFamilyAmongSparseSegments` is expected to fail.
