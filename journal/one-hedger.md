# One hedger

## The problem

"Ask one node, and another if it is slow" was written four times: for replicas, for log nodes, for the catalog's voters and for deputies. Each
had its own loop and its own idea of health, so each had to discover a dead node for itself. The replicas' version ran on real timers, which
kept it out of the simulation.

## The choice

One `HedgedCall` runs on the injected scheduler. It owns the attempts, the rounds, redirects, the count of replies and the deadline. Three policies
say only whom to ask and when, and one table holds what a node has learned.

Two simpler designs were rejected by reading, and not built:

- **One policy for all.** The replicas' rule pings after 25 ms and picks the least loaded node. Blocks need a fixed order, to keep the triples of
  holders few, and the catalog needs its leader. Their delays were tuned [on 1,000 nodes](catalog-load.md).
- **One health value for each node.** A follower refuses every call that is meant for the leader. In a small cluster it is also a shard
  replica, and would be avoided for queries. So pings are shared, while load and penalties are kept for each kind of call.

Some rules changed on the way. A slow log node is avoided for 0.25 s doubling to 8 s, like a replica, and not for a flat 5 s. A client of the catalog asks all voters
and then rests, where it used to rest between voters. Retries double their pause, up to 400 ms.

## Figures

`HedgingStudy`, five runs of 20 s for each build, side by side on a busy machine. Each cell is the median and the range.

| callers | fault | calls/s before | after | p99 in ms before | after |
|---|---|---|---|---|---|
| 2 | none | 342 (338 to 344) | 335 (334 to 339) | 150 (102 to 177) | 129 (110 to 227) |
| 2 | one paused | 329 (329 to 333) | 331 (324 to 338) | 250 (250 to 250) | 250 (250 to 250) |
| 2 | one 10× slower | 223 (216 to 239) | 222 (213 to 235) | 250 (200 to 250) | 250 (208 to 250) |
| 60 | none | 517 (499 to 522) | 505 (497 to 517) | 556 (544 to 571) | 560 (558 to 583) |
| 60 | one paused | 345 (338 to 349) | 344 (333 to 347) | 629 (606 to 685) | 664 (601 to 771) |
| 60 | one 10× slower | 359 (354 to 372) | 360 (356 to 363) | 1040 (802 to 1317) | 1065 (927 to 1336) |

The study covers only calls to replicas. The other policies passed the simulation and the catalog's fault tests, but have not run on a large cluster.

| | lines before | after | time constants before | after |
|---|---|---|---|---|
| hedging, with the catalog's and the deputies' clients | 1,104 | 1,360 | 31 | 20 |
| coalescing, with the block writer | 344 | 272 | 3 | 2 |

## A wrong guess

I expected the hedging code to shrink, and it grew by a quarter. The four loops were short. Most of the lines were their rules, which all remain, and
the seam between the call and its policies is new. It will shrink only when a rule goes, such as the deputies' trust or the relay through a follower.

## Idle polls

One scenario with slow log nodes failed on 4 of 40 seeds. Only a reply that was due taught a reader how late the servers were. A replica that kept getting its blocks before it heard of them forgot that after 10 s,
and then hedged every idle poll. Learning from idle polls was rejected: their hedges never win, so one slow server would pass for all. An idle poll now has the longest delay.

Two of the four seeds had made one poll fewer than the scenario expected, which depends only on where its window falls. It now demands no hedge at all and at most as many polls, and passed 120 seeds.
