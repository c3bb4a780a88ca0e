# Overlapping bands make a race take a round for each pick

**Found by** an independent test of plans. Bands of 600 ranks started at every 100th, with IDs in order. A plan of 3,000 picks took 2,712 rounds, and got 503.

**Cause.** All bands tie, so each pick decides the next. A heat settles a step only if its draft was right, and a guess knows no overlaps beyond the last draft.

**Fix.** After four heats a race tries a *sprint*: it fetches the open households of as many of its best contenders as fit 16M pairs, and runs greedy on them until one that it left out might be next.
It goes on while sprints settle more steps for their counted cost than heats did, and otherwise waits four times as long for the next. Shards of 0.7.0 answer these questions already.

A better guess was not built. A draft of 700 steps shows only 17 picks where 40 bands overlap, and a grid of squares would need another guess again.

| catalog | pairs | `k` | rounds now |
|---|---|---|---|
| bands of 600, every 100th | 11M | 3,000 | 15 |
| the same, shrinking to 500 | 10M | 3,000 | 16 |
| bands of 600, every 40th | 45M | 5,000 | 44 |
| bands of 6,000, every 1,000th | 36M | 1,000 | 45 |
| squares of 24 by 24, every 4th | 50M | 2,500 | 45 |

**Test.** `RaceTest.overlappingBandsTakeFewRounds`. The test of greedy's exact picks now runs with no sprints, small ones and whole ones.

**Cost.** A sprint holds up to 170 MiB at the gateway, where a race held 100. A race of up to four heats does not change.
