# The new store and solver on a cluster

## The problem

Each part had been timed alone, in one process. Together, on 98 one-core machines with 2B pairs, 80 planners and 2M changes a second, they answered **one plan a second** on deep data and
three on wide, with hundreds of refusals. 0.3.0 answered 17 on wide. We found the causes from each thread's CPU and from profiles of the busiest nodes. Every plan needs every group, so the slowest group
set the pace while most nodes were half idle.

| what we saw | cause | change |
|---|---|---|
| A group 5 to 10 s behind, and every solver waiting for its sizes | Applying had one thread beside eight for queries, on one core. | Two threads overtake, not seven, and they wait for any applying. |
| Full collections on shard nodes | Each reader of an older snapshot merged its own copy of the later changes. | Readers share aligned spans. |
| A third of the queries' CPU still went on those merges | Each snapshot had its own first span, of up to an eighth of a memtable. | Spans double from 16 snapshots, so a reader merges at most 15 for itself. |
| Plans that never ended | [Three faults of the rule](screening.md#on-a-cluster-and-what-the-rule-costs) | as there |
| `short-rows` plans scanned 200M pairs | Columns were paged by a guess that was far too high, and each page scanned the whole target. | Drop the guess once a page is under an eighth of it. On 800M pairs: 12 rounds to 9, 22M pairs to 13M. |
| Relays on the slowest groups | Replicas relayed the stream while spare nodes idled. | Spares relay first. |

A run took ten minutes, so the changes were measured in groups, and **none has its own figure on the cluster.** The machines' speed also drifted between runs.

| build | data | has | plans/s | p99 wait | refusals |
|---|---|---|---|---|---|
| `560ccc1` | deep | none of them, and no standing sketches | 0.8 | over 128 s | 332 |
| `7b178ff` | deep, restarted; run twice | standing sketches | 5.8, 1.2 | 57 s, over 128 s | 12, 259 |
| a later one | wide; then again on the same cluster | the first, second and fourth | 3.0, 10.1 | 125 s, 29 s | 110, 2 |
| `c32241f` | wide | all | 24 | 11 s | 0 |
| `ceccc6e` | deep | all, and the limit below | 13 | 37 s | 9 |

## How many plans run at once

A plan's snapshot ages while it runs, and an older snapshot is dearer to read. We ran six nodes on one 8-core machine, with 60M wide pairs, 48 planners and 500,000 changes a second. Each row is one machine, which ran both settings.

| plans at once in a gateway | p99, s | plans/s | acknowledgement p99, ms |
|---|---|---|---|
| 16; 4 | 7.1; 4.9 | 28; 22 | 756; 574 |
| 16; 4 | 6.9; 3.0 | 28; 33 | 842; 279 |
| 16; 2 | 14.7; 4.1 | 13; 20 | 2,029; 462 |
| 16; 2 | 6.1; 2.8 | 30; 29 | 860; 213 |

The tail fell by a third or more in every pair, and throughput did not clearly move. We took a quarter of the cores, and at least 4, because a gateway in front of many shard nodes needs several plans under way.

## What is left

- **On one 32-core machine with deep data, the p99 is 31 to 47 s and the median 0.45 s.** The mean must be 80 over 18 plans a second, or 4.4 s, and dear plans seem to bear all of it in the queue for large queries. We did not
  profile this. One queue in order of arrival should give a p99 near 10 s, but cheap plans would then wait for dear ones. A plan that outgrows its reservation also starts again, which wastes work.
- **A change costs a replica 3.6 to 5 µs on deep data on these machines,** which is half a core at 111,000 a second. It is nearly all cache misses in looking the pair up.
- **Replicas of a group merge at the same time,** since they hold the same data. The group then has no fast replica to turn to. They have since been [put out of step](change-cost.md#merging-at-different-times).
- **A reader could keep the view that was current at its snapshot,** and undo nothing. That holds old memtables in the heap, and was not built.
- **Loading by segment is bound by the log nodes' network.** Every pair carries a 12-byte fingerprint, and three of the ten log nodes were at 98% while shard nodes were at a third.

## Wrong guesses

- I took the first collapse for queries starving the replicas. On the next build a group fell behind while queries had a tenth of its cores.
- I took hedges for the reason that a group's three replicas were all saturated. They had answered about as many calls as the idle ones.
