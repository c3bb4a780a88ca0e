# Score bands that are too many to hold can get under 95% of greedy

**Closed** by [the challenge](../challenge.md). The rest is the record from before it.

**Found by** the project's own tests of [following greedy](small-picks-lose-beside-a-large-one.md), with the bounds scaled down. The worst plan got 85.5%.

**Cause.** Among families of one size no bound is near the plan, and greedy depends on every pair of every band. Past [the bounds](../../docs/accuracy.md#bounds) a plan rests on its screens and near ties.

**Tried.**

| idea | result |
|---|---|
| Hold the closest columns, and read the rest again until the picks stay the same | It followed greedy on 2.8 times what a shortlist holds, and not on 3.7. On 30M pairs in long rows it scanned 900M and gave up. It was replaced. |
| Hold rows, and turn them into columns | Twice what a shortlist holds, in one read. Alone, it lost the plans between that and 2.8 times. |
| Count the rows first, and fill the columns in a second read | Kept. It follows greedy on 3.7 times, which is about 60M pairs. |
| Lazy greedy by the shards' counts | Kept [where sizes call the ties](racers-too-large-to-count.md). For bands it was not built: every pick lowers nearly every other band a little, so each step would count most of the pool. |

No fix can do without some bound, as a plan has 30 s and 512 MiB.

**Cost.** The second read, for plans of 30M to 60M pairs.

**Tests.** `ScoreCatalogTest.plansKeepUpIfOnlyThePoolsColumnsCanBeHeld` has the second read, and gets 99.8% and not 100% with `ExactPath` switched off. `plansKeepUpIfThePoolIsTooLargeToHold` is expected to fail.
