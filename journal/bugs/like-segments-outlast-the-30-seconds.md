# On millions of small like segments, 80 planners wait over 30 s

**Found by** an independent benchmark, on 32 slow cores with 2M changes a second. With 2M mostly unrelated segments of about 100 households, the p99 was 73 and 82 s. With 1.2M segments and 3,333 to a household, it was 30 and 42 s.

That data is not available, so three catalogs of 200M random pairs stand for it:

| catalog | segments | sizes | households |
|---|---|---|---|
| A | 2M | 100, with a deviation of 10 | 20M |
| A even | 2M | 90 to 110 | 20M |
| B | 1.2M | 150 to 184 | 60,000 |

Questions have the benchmark's mix of `k`. Three in five offer every segment, one a million and one 100,000. Four in ten have no target, and one each has 97%, 50%, 30%, 10%, 3% or 0.3% of the households.

## Causes

- **Screens named too few suspects.** Chance ranks tens of thousands of segments ahead of a true rival, and a list had room for 1,200. So screens doubled four or five times: 134M pairs on A, and 340M in 86 rounds on B.
- **A screen that changed the draft was always repeated,** even one that had read every row.
- **Cheap plans waited behind those.** A screen holds up to about 250 MB, so a gateway's memory was full with five plans, and 10 to 14 of 32 cores were idle.
- **Planners collect at the slowest gateway.** From 32 waiting there, a plan got 429 after 20 s. A client that retries then starts at the end of another queue, which would explain waits of many times the median.
- Putting short rows in order missed the cache for each, which was a quarter of a plan on A.

## Fix

`WideLists` first reads the largest segments, and then up to 62,500 suspects. Its screens count together, and hold a third of the pages and batches. What a changed draft can hide is bounded by the households that it reopens.
Rows are sorted by one sequential pass. A queue of under 80 refuses after 25 s.

Millions of pairs scanned for 300 picks, and the share of exact greedy's reach, in one process. Each row adds to the last.

| | A, 50% | A, 10% | A even, 50% | B, no target |
|---|---|---|---|---|
| before | 134, 99.8% | 43, 99.3% | 160, 99.7% | 340, 97.1% |
| wide lists, and the bound on reopened households | 18, 99.5% | 20, 99.4% | 87, 99.2% | 192, 98.7% |
| screens that count together, with wider lists | 22, 99.6% | | 46, 98.7% | 46 to 98, 98.2% to 98.7% |
| the largest stay on the list | 23, 99.6% | 23, 99.1% | | 24, 98.8% |

Single runs of 40 s on 24 nodes and 32 cores of an AMD EPYC, with 80 planners who do not retry, and 2M changes a second, straight after the load:

| catalog | build | plans | refused | median, s | longest, s |
|---|---|---|---|---|---|
| A | before | 231 | 82 | 21.1 | 30 |
| | wide lists | 258 | 29 | 15.4 | 30 |
| | and smaller pages | 304 | 8 | 12.7 | 30 |
| | all but the queue's change | 340 | 0 | 9.9 | 25.8 |
| B | before | 205 | 92 | 22.6 | 30 |
| | wide lists | 219 | 47 | 22.9 | 30 |
| | and smaller pages | 283 | 30 | 13.8 | 30 |
| | all but the queue's change | 330 | 5 | 11.2 | 25.4 |
| | all, on a new seed | 355 | 0 | 9.6 | 28.0 |
| A even | wide lists and smaller pages | 286 | 30 | 13.5 | 30 |
| | all, on a new seed | 299 | 32 | 11.2 | 30 |

Other tenants took about three cores from the first run, and up to two from the others.

**Cost.** Plans on A lose up to a point of quality. The worst of 21 on B, with 50 to 500 picks in three targets, had 97.0%.

## What lost

- **Counting every segment's gain on the shards** would prove the plan, but took 7 s of CPU for half of A.
- **Swaps** added under 0.3% on B.
- **Wide lists for every dear screen** cost flat data 12% more pairs. They now need a vast crowd.
- **Allowing twice the doubt** would end most plans after one screen, but some drafts then had only 96% of greedy's reach.
- I expected fewer pairs to be enough. Halving them did nothing for B's median, as memory limited the plans at once.

### Sharing the gateways' queues

B had ended with 6, 15 and 41 waiting, so I guessed that uneven queues made the longest waits. [Comparing their lengths](../uneven-gateways.md) had failed before, so `e1d31851` compared their waits.
A gateway that expected to keep a plan waiting for 5 s asked one other, and passed the plan on if that one's wait was shorter. These are runs of 50 s, in turn.

| catalog, seed | without: refused | longest, s | with: refused | longest, s |
|---|---|---|---|---|
| A, 9842 | 0 of 379 | 29.9 | 8 of 344 | 30 |
| A even, 9843 | 41 of 295 | 30 | 24 of 302 | 30 |
| A, 9844 | 0 of 458 | 27.7 | 0 of 490 | 27.4 |

Other tenants took about a core from the first two rows. The gain is within the noise, so it was taken out. Nearly all refusals were timeouts, and not those of a long queue, and the few that were looked at had 300 or 1,000 picks and a target.

## Still open

A even still has refusals, as its sizes say little. On the others the margin is thin, so slower cores will miss the 30 s. A rival that leads by 5% does not show in less than about a tenth of the pairs, and with few picks in a large target it takes a third.

In single runs of 45 s on a new seed, A had 6 refusals in 455 plans, where 0.7.0 had 102 in 238. B had none in 454 and a longest wait of 17.5 s, where 0.7.0 had 67 in 209.

**Tests.** `LikeSegmentsWorkTest.plansForATargetAmongLikeSegmentsScanUnderAThirdOfTheirPairs` and `QuerySchedulerTest.eightyPlannersAtOneGatewayAreRefusedOnlyNearTheirDeadline`.
`LikeSegmentsWorkTest.planAmongSmallLikeSegmentsScansUnderAThirdOfTheirPairs`, whose segments all have 30 households, is still expected to fail.
