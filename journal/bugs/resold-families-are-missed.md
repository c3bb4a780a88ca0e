# Small, faint and resold families were missed

**Found by** an independent test on about 1,000 random catalogs of bands, tiers, regions and look-alikes, with up to 32 picks. Unproved plans had 88% to 95% of exact greedy's reach.
Every such plan had a target, which hides the sizes that decide greedy's ties. Their floors were true.

## The first fix

**Causes.** Peeling and thinning keep the segments that overlap the rest least, and a resold member overlaps its copies wholly.
Also, a crowd had only segments of 70% of the picks' size. Where the picks lose a third of their households to each other, a family's later members can be smaller than that.

**Fix.** A crowd was searched again without its copies (`145dfc09`, since removed), and its least size falls as the picks' loss grows.

| plans under 95% | resold tiers, of 12 seeds | the 22 worst random catalogs, of 264 plans |
|---|---|---|
| before | 10 | 72, of which 5 had [skipped a race](../asking-for-less.md#races) |
| only without copies | 10 | 33 |
| only with smaller segments | 9 | not run |
| both | 0 | 7 |

- **Copies that share two thirds** missed two providers who know the same half of each band. With 40%, that catalog went from 7 seeds of 40 under 95% to 1.
- **A least size of 85% of the median pick's gain** left 8 of the 264, and is the table's third row. It cost wide data 19% more pairs and deep data 59%, against 1% and 6% now.

That left 2 of 1,970 plans on new catalogs under 95%, the worse at 93.4%.

## The causes that remained

**I took it for a fault of plans with few picks, but the trial had asked for no more than 32.** With up to 20 regions and 200 picks, 11 of 1,350 plans were under 95%, and seven of those had 40 picks or more. Traces showed three causes.

| cause | fix |
|---|---|
| The whole family was on the list, and peeling did not find it. Peeling and thinning compare a segment with the whole crowd, where a member of a family of seven lacks only six overlaps. | `Regrowth` compares segments two by two, from every seed. Copies do not mislead it, so the second search is gone. |
| The draft's picks are the look-alikes that chance made longest, which hides a family's lead on the same sample. With columns of 300, regrowth gained 7% on the sample and nothing on the count. | With a target, columns of up to 1,200, and `Sizing`, which shrinks their lengths towards the segments' sizes. |
| A larger sample kept only the last draft's contenders. When it turned to a family, the other members had been dropped. The crowd lacked them too, as probes inside members do not show other members. | Dropped segments come back if they beat the new picks. The crowd also has all that sizes name. |

Each row adds a change. The first two columns are fixed sets of plans, on the worst catalogs of earlier trials. Cells count the plans under 95% and under 97.5%.

| | 180 plans | 72 plans | 1,200 plans on new catalogs each time |
|---|---|---|---|
| before | 14, 72 | | 11, 93 of 1,350 |
| regrowth | 3, 16 | | |
| no second search | 3, 16 | | |
| longer columns | 0, 2 | | 2, 15 |
| dropped segments, and the crowd by sizes | | 1, 6 | |
| sizing | | 0, 2 | 0, 3 |

One of the 72 lost 4.6% with 4.5% at stake, so the dearer checks now start at 4%, not 5%.

Two tests of cost then failed. So the longer columns are read only with a target, for 3M pairs and not 4M, and a regrown plan must also gain more than luck gives.

**On 170 new catalogs after all of that, none of 2,040 plans was under 95%.** The worst had 95.9%, and ten were under 97.5%. It is still a search, so [the condition](../../docs/accuracy.md#when-the-95-holds) stands. Those catalogs had about 300,000 households, and larger ones were not tried.

## What it costs

These are 200 standard questions on 100M pairs with bands, in one process on a busy machine, before those last changes. Cells have the mean M pairs and the mean ms of CPU, in single runs.

| | wide | gentle | flat |
|---|---|---|---|
| none of the changes, and no second search | 1.51, 47 | 3.75, 78 | 2.91, 61 |
| all of them | 1.69, 58 | 4.03, 88 | 3.18, 83 |
| with cheap races too | 1.74, 59 | 4.05, 89 | 3.18, 84 |

Regrowth itself takes 6 to 11 ms, and its bounds do not grow with the data. None of the 600 plans was raced for it. Nothing was timed at 2B pairs.

## What lost

- **Racing every plan with 3% at stake** needs no search. But a third of wide plans have that much, and they then read 53M pairs each, which grows with the data.
- **Racing those with 4% at stake if a round reads at most 3M pairs** was built, and is in the commit "Find small families by regrowing the picks". It left 3 of 2,040 plans under 97.5%. But it does nothing for large data, and in the test of work it took sparse data's p99 from 6 rounds to 35.
- **Racing those with up to 32 picks** leaves the larger failures. On flat data 6% of plans would read 5M to 100M of its 100M pairs.
- **Weighing dropped segments beside all the new picks** saw 0.1% to 0.5% where 5% was lost. The look-alikes that took their slots had covered too much of them. They are now tested at each step.

## A screen that missed more than it thought

One gentle plan had 97.4%. Over 16 seeds it stopped eight times with a doubt of 1.4% to 1.6%, having lost 2.5% to 2.8%. Its sample was the whole target, so the screen's estimate had the noise's part of the tolerance too.
That estimate may now have only 70% of it. The worst of 200 gentle plans went to 98.1%. That is 7% of gentle data's pairs above and 4% of flat's, and the dearest gentle plan went from 25M pairs to 57M.

**Tests.** In `HardCatalogTest`: `faintFamiliesAreFoundForEverySeed`, `shrinkingTiersThatFillHalfOfEachRegionAreFoundForEverySeed` and `familiesOfThreeAreFoundForEverySeed`.
The catalog of the manual's limit is now found too, so that test has one whose bands shrink for 30 steps, not 20.
No test fails for want of only the sizing, the dropped segments or the 70%.
