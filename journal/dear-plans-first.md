# Dear plans first

## The problem

With 80 planners who ask back to back, the mean wait is 80 over the plans a second, in any order. The p99 is a dear plan's own time, plus the same queue that a cheap plan stands in.
So an order can shorten the p99 only by starting dear plans sooner. Starting cheap ones first would shorten the median, and lengthen the p99.

## Knowing a dear plan

I replayed the CPU times of 2,800 wide and 1,800 deep plans through a model of three gateways with five places each. A plan moved forward by its predicted time. These are the means of five shuffles.

| predicted from | wide: median, p99, ms | deep |
|---|---|---|
| nothing | 570, 1,092 | 499, 1,017 |
| `k` alone | 586, 1,020 | 505, 1,009 |
| **the rough size of each part of the request: 1.5 times their mean** | 586, 973 | 513, 937 |
| the very pool and target, and else those sizes | 585, 960 | 509, 937 |
| a linear model of eight such features | 586, 971 | 508, 941 |
| its true time | 578, 922 | 503, 869 |

The simplest that works gets over half of what can be had.

## On a cluster

24 nodes on 32 quiet cores held 200M wide pairs, with 80 planners and 2M changes a second. A scratch build switched the variants in one warm cluster, every 8 or 12 s, in an order that was mirrored four to six times.
One variant's turns differ by a tenth, so only what holds on several seeds counts. The first two seeds had an earlier planner, whose dearest plans ran for over a second.

| plans a second; p99, ms | seed 20613 | 31417 | 21559 | 31601 |
|---|---|---|---|---|
| as before | 85; 2,275 | 119; 1,311 | 107; 1,368 | 116; 1,151 |
| **head starts** | | 109; 1,366 | 104; 1,255 | 115; 1,103 |
| those, and ticks a quarter as long | 93; 1,872 | 109; 1,308 | 98; 1,497 | 113; 1,162 |
| those, and eight places for five | | | 105; 1,461 | 119; 1,193 |
| short ticks, and all of a group's plans to one replica | 95; 1,664 | | | |
| short ticks, and low priorities for compiling and merging | 89; 2,248 | 107; 1,534 | | |

Eight places looked like 5% more plans, and I adopted them. Two further runs, with the ticks as they were, showed that to be wrong.

| plans a second; p99, ms | wide, seed 31733, on a busier host | deep, 31847 |
|---|---|---|
| as before | 106; 1,325 | 126; 1,036 |
| **head starts** | 107; 1,246 | 128; 1,007 |
| those, and eight places | 100; 1,487 | 121; 1,355 |

So only head starts are kept. They took 3% to 8% off the p99 on all four seeds with today's planner, and added 4% on an earlier one. No answer of these runs was compared with greedy.
The scratch builds are `6b8b60c3` and `fd41bd62`.

## What lost

- **Shorter ticks.** A plan that passes the queue still waits for its tick, so I expected these to pay. They cost half a core, and no ticks at all cost 1.1, which every plan then pays in the queue. A tick already shrinks with the queue, so it is no floor.
- **One replica for a group's plans,** so that one cache is warm and not three. The shards' queries took 74 core-ms a plan against 75, and in another run 73 against 72, where a sixth less was calculated. Turns of 12 s may be too short to show all of it.
  Plans with a target already keep to one replica. On one-core nodes the chosen replica would also queue while two idle.
- **Linux's policies** `SCHED_BATCH` for computing threads and `SCHED_IDLE` for compilers and merges. They looked good in one run, and not in the next two.

## Idle cores

Five cores idle while about 45 threads can run. [The kernel was suspected](plans-at-once.md#why-five-cores-are-idle), and a control now shows most of it without Reach. On the same machine, with Linux 6.18, 600 processes passed jobs to each other through pipes.

| jobs that can always run; their mean length | 40; 2 ms | 48; 2 ms | 48; 0.3 ms | 72; 2 ms |
|---|---|---|---|---|
| idle cores of 32 | 4.5 | 2.8 | 3.5 | 1.3 |

Reach leaves 5.5 idle with 45, and 4.4 to 4.9 with 60. I did not find the rest of the difference; its work comes in bursts, and many of its jobs are far shorter. A cluster with a machine for each node has no such queues to balance.

Calls have no large part left. By the profile the network's threads take 0.2 cores on a gateway, 0.14 on a log node, 0.05 on a shard node and 0.3 on all voters, and no method has over a fifth of that.
Compilers fall to half a core within two minutes of the load, and collectors take 0.8.
