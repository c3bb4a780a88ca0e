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

# Going up to 1,000 machines

[The manual](../docs/scale.md) has the method and the final figures. The runs took 875 core-hours, 580 of them at 1,000. All had 80 planners and 2M changes a second, except the first.

| nodes, groups | data | build | plans/s | p99, s | what it showed |
|---|---|---|---|---|---|
| 24, 200 | 100M wide; 16 planners | `a1c83b5` | 3.4 | 15.8 | 200 groups work. Scrubbing 50 replicas was half of a shard node's Java time. |
| 98, 19 | 2B wide | `a1c83b5` | 33 | 8.1 | The load's first 50 s were lost to a storm of hedges. The busiest shard nodes were replicas that also relayed. With a replica of such a group killed and restarted, plans fell to 7 a second. |
| 297, 57 | 2B deep | `ab3894b`, with what became `57b9d3c` | 39 | 10.1 | Gateways were 86% busy and shard nodes 57%. Faults gave a time-weighted p99 of 12 s and five refusals. 600 checked answers were all over 99.2%. |
| 98, 17 | 2B deep | `07248dd` | 27, and 36 four minutes later | 14.4, 9.5 | Gateways were saturated. |
| 98, 17 | 2B wide | the first form of `297ceb6`, on an earlier base | 37 | 7.5 | With 800 planners: 49 plans a second, a p99 of 27 s and ten refusals. |
| 98, 17 | 400M deep | `297ceb6` | 28 | 16.5 | In the first 40 s after the load. **One plan waited 30.0 s,** and we did not find out why. |
| 98, 17 | 20B deep | `2648c36` with `57b9d3c`; `297ceb6` | 2.5; 1.0 | 128; 91 | Replicas could not keep up with the changes. Scrubbing took a third of the slowest ones' cores. |
| 996, 200 | 2B wide; deep | `297ceb6` | 62; 42 | 4.1; 7.2 | No role was over half busy at the median. |

On 98 nodes with 2B pairs, the wide run had a median of 1.8 s, and 18 plans a second with a p99 of 9.3 s for new targets. The deep one had 2.1 s, and 26 with 8.6 s. They loaded at 8.0M and 5.6M pairs a second.
[A later entry](dense-replicas.md) takes up the 20B. The deep answers of 996 machines were not compared with exact greedy, because the checking machine ran out of memory.

## What each change gained

| change | evidence |
|---|---|
| A block is not hedged until one of its nodes has answered, and large ones get longer. | Before, log nodes took in 69 MB/s each while under 1M pairs a second were acknowledged. No later load collapsed. |
| Large blocks go to the quickest three of six log nodes. | The load rose from 5.6M to 8.0M pairs a second, but slices shrank by a fifth in the same build. The log nodes' bytes rose by a tenth, which is this change's likely share. |
| A replica's recent latency counts beside its load. | Switched on one warm cluster of 297, it made no difference without faults: 39 plans a second either way. The fall after a restart did not recur, but that run also had spares for its relays, so **its gain is not shown.** |
| The default leaves spares for relays. | Replicas that relayed were at 99%, against a median of 69%. It was not timed alone. |

## Tried, and not kept

| idea | result |
|---|---|
| No hubs, at 57 groups | 24 to 33 plans a second, against 39. Hubs stay. |
| The client prefers a quarter of the gateways for each pool and target | 32 and 36 plans a second on deep data, against 36.5 between them, and no fewer rounds. It was a few lines, and was not committed. |
| No standing sketches on one-core gateways | About 43 plans a second either way, on 98 nodes. Gateways fell from 83% busy to 66%, shard nodes rose from 65% to 71%, and the tail was a fifth shorter. We left them on. |
| No deputies | Not run. With deputies, the leader was already two thirds busy at 996 nodes, and saturated during the deep load. |

## Where a wait goes at 996 nodes

These are means over six gateways, in the first 100 s after the load.

| seconds | wide | deep |
|---|---|---|
| rounds to the shards | 1.1, for 5.9 | 1.3, for 7.6 |
| waiting for the sizes | 0.54 | 0.21 |
| solving | 0.39 | 0.68 |
| reading the snapshot | 0.03 | 0.03 |

A round took about 180 ms while shard nodes were a third busy, and spent more on compiling than on queries. So fewer rounds, and a shorter tail within one, would gain more than cheaper shards.

## Wrong guesses

- Three saturated log nodes of ten looked like uneven placement. All ten moved about the same bytes; some machines were slower.
- I scheduled faults as if they took effect at once. At 1,000 machines they ran up to 85 s late, so one phase had to be added for the kills.
