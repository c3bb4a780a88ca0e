# A standing sketch

## The problem

Every plan gathers its own sketches from every group. One uncapped sketch, kept in the solver and advanced by deltas,
would need no round at all. Does enough of one fit?

## What was built

Commit `4fe5b01` has the prototypes, run as `reach.density.Alternatives DIR SHAPE PAIRS HOUSEHOLDS`. `Standing` holds a
sample as plain arrays, by row and by segment: 8 bytes a pair. A plan runs lazy greedy on as many of its households as
give 40,000 covered ones, and counts the picks on up to 194,000, which is what the product picks, validates and reports on.

| data | standing sample | memory | the product's store, as one group |
|---|---|---|---|
| wide | 3M households, as a tenth of 2B pairs would be | 1.7 GB | the same 200M pairs |
| deep | 60,000 households | 1.9 GB | 1.5M households, 5B pairs, which include those |

The comparison favours the prototype. It is told the plan's reach beforehand, is handed its pool ready-made, and has no
snapshots, deltas or checks. Each figure is a mean over the benchmark's first 100 questions, in thread CPU time, from one
run at a load average of 60 to 300 on 32 cores. The planner was a few commits older than the one named. Quality is the
picks' exact reach over that of the product's picks.

| class | wide: gather ms | standing ms | quality | deep: gather ms | standing ms | quality |
|---|---|---|---|---|---|---|
| all | 53 | 20 | 99.5% | 158 | 1,487 | 99.5% |
| no-giants | 71 | 10 | 99.6% | 207 | 682 | 101% |
| broad-prefix | 71 | 3.6 | 99.7% | 412 | 128 | 100% |
| narrow-prefix | 88 | 3.9 | 99.7% | 468 | 146 | 99.6% |
| list | 25 | 2.9 | 99.9% | 117 | 4.5 | 100% |
| include | 51 | 9.8 | 99.8% | 201 | 571 | 101% |
| target-30% | 152 | 38 | 99.8% | 484 | 2,966 | 94.6% |
| target-3% | 226 | 149 | 100% | 613 | 2,234 | 81% |
| target-0.3% | 61 | 116 | 100% | 513 | 265 | 49% |
| target-0.01% | 11 | 76 | 99.6% | 77 | 4.4 | 3.9% |
| on-top | 100 | 13 | 99.5% | 622 | 525 | 99.7% |
| near-equal | 74 | 2.0 | 98.4% | 149 | 1.8 | 94.0% |
| the mix | 83 | 31 | 99.6% | 341 | 737 | 90.7% |

On wide data the sample was the whole store, so its quality for small targets says nothing about larger data. On deep
data, millions of segments have a stale gain above the last pick's, and lazy greedy must look at each. A shortlist would
cure that here too; it was not tried.

## How much of the mix it can serve

Calculated from each question's measured reach, as the share whose picks would cover enough of the sample.

| sample | enough to pick on | also to validate and report |
|---|---|---|
| wide, 3M households in one solver | 88% | 70% |
| deep, 60,000 in one solver | 44% | none |
| deep, 15M, split by segment over 200 nodes of 2 GB | 94% | 88% |

The split was not built. Its greedy must either bring the contenders' samples to one node, which is the product's
shortlist round with other nodes answering, or take a round for each pick. It adds 400 GB of memory, needs copies of its
own to survive a death, and leaves small targets to the shards anyway.

## Upkeep

Filing a sampled pair by row and by segment took 157 ns on wide data and 253 ns on deep, without looking for repeats.
At 2M pairs/s that works out at 3% of a core for a sample of a tenth, and next to nothing at production's 1 in 15,000.
Rebuilding the arrays took 4 s and 9 s, and needs room for a second copy. Upkeep is no obstacle; size is.

## Decision

Gather for each query. A standing sketch would cut CPU to about a third on wide data, for all of a gateway's heap, and
at production's degree it could finish no plan by itself. Only the segments' sizes stand ([why](standing-sizes.md)).
