# Many groups, and pauses

## The problem

On 1,000 one-core machines a round to 200 groups took 180 ms, while shard nodes were a third busy. On one machine a plan cost five times as much with 200 groups as with 4.

Unless it says otherwise, each figure here is from one run on four cores of a busy machine. Counts repeat well, and CPU times only within a fifth.

## Where a plan's cost goes

15 local nodes held 60M wide pairs, with six planners and no ingest. A plan took 2.6 to 2.8 rounds. The CPU is that of gateways and shard nodes, without their compilers.

| for a plan | 4 groups | 200 groups, before | with queries dispatched directly |
|---|---|---|---|
| thread switches | 141 | 1,790 | 933 |
| the stores' answers, ms | 18 | 119 | 118 |
| shard nodes' I/O, timer and virtual threads, ms | 4 | 64 | 50 |
| solving, ms | 27 | 41 | 41 |
| all, ms | 60 | 279 | 263 |

The last column also has the hedges and the collector's settings below, and idle replicas that no longer poll for a flush, which were 270 of the switches.
A later build, whose planner took 2.3 rounds, needed 229 ms and 832 switches. **The goal was to halve the growth from 4 groups, and that was missed.** Half of it is each group's reading, with cold caches.

**A query went from the I/O thread to a virtual thread, which handed it to a lane and waited with a timer.** A service may now give the transport a *dispatcher*, which picks the thread.
A query that waits for its snapshot holds none. I first meant to make handlers return futures. But a voter's check of its history runs around every handler, and was not written for an I/O thread.

**At the real scale the stores are nearly idle.** `reach density --pairs 3300k load plans` stands for 2B deep pairs in 200 groups. A plan of 4.9 rounds cost each group 1.8 ms with warm caches, and the gateway 92 ms.
So on 1,000 machines a round's time is not its work. It is the slowest of 200 nodes, and then the gateway's core.

A sixth of a group's time there went on passes over all 1,024 buckets. Its tables now span only a sample's buckets, and a request finds its households once for the sketch and its census.
I expected most of that sixth. By the profile it was about 4% of the group's time, which is less than runs differ by. Half of the time is in finding and cutting each listed segment's list.
The gateway's decoding of short lists gained nothing from one loop with no branch (`b70af9f4`), so that was taken back.

## Collectors

Three replicas of one group each had one core and a collector of their own, so each run compares three under the same load: 60M wide pairs, 100,000 changes and about 19 plans a second. The figures are of the last 45 s of two minutes, and count every safepoint.

| shard node | paused | in pauses over 20 ms | longest, ms | resident, MiB |
|---|---|---|---|---|
| G1 as it was, two runs | 1.9%, 2.8% | 1.3%, 2.0% | 94, 141 | 1,690, 1,450 |
| tenure after one collection | 1.8% | 0.9% | 51 | 1,460 |
| **that, and a goal of 15 ms** | 1.5% | 0.6% | 45 | 1,440 |
| the same goal, and tenure at once | 1.8% | 0.7% | 95 | 1,600 |
| the chosen row, and marking from 75% | 1.3% | 0.2% | 36 | 1,650 |
| generational Shenandoah | 0.05% | 0 | 3 | 2,790 |
| ZGC | 0.04% | 0 | 9 | 2,570 |
| ZGC with a soft limit of 1 GiB | 0.8% | 0.3% | 46 | 1,730 |

The first G1 run, Shenandoah and the first ZGC had also taken the load. The two concurrent collectors all but end the pauses, and cost about 1 GiB of the page cache, which [dense replicas](dense-replicas.md) cannot spare. Shenandoah also took a fifth more CPU.
On a one-core gateway, early tenure took the pauses from 3.2% to 1.8%, and their median from 54 ms to 17. Regions of 4 MiB made them longer again, up to 122 ms.

A run with 110M pairs agreed: 1.9% and 111 ms before, and 1.1% and 59 ms after, with as much memory under plans.
The settings have a price. During that load the heap's peak was 300 MiB higher. And with 150 replicas on each node, collecting rose from 13 ms a plan to 24.

In one process, 400 plans took the same CPU within 5% with no safepoints in counted loops, with AVX2, with full unrolling, and with the serial collector.

## Hedging by the round

At 1.5%, nineteen rounds in twenty still meet a pause in one of 200 groups. A call was hedged after twice the 95th percentile of all calls. Heavy rounds set that percentile, and spent the budget too.
But a round asks every group for the same work, so its own median tells a pause from a heavy request. Its calls are a `Cohort`, and one that takes three times the median is a *straggler*.

`RoundStudy` runs the real hedger in simulated time, through hubs to 196 groups. Its replicas differ twofold in speed, and pause about once a second. Cells have a round's mean and p99 in ms, and the extra calls.

| planners | longest pause | before | with cohorts |
|---|---|---|---|
| 24 | 100 ms, like the old settings | 61, 127, 0.8% | 33, 100, 6.7% |
| 24 | 40 ms, like the new | 29, 69, 0.1% | 24, 71, 4.9% |
| 120, which saturates the slowest group | 40 ms | 116, 218, 0.1% | 113, 202, 7.0% |

The budget took three tries.

- **The old budget,** which charges twice the wait, gained nothing: 71 ms against 70. Short waits used it up before the long ones came.
- **Charging the median** halved the round at light load. Near saturation it took the round from 73 ms to 161, because the slowest group was always the straggler, and got the hedges of its whole section.
  Passing over replicas that had lately been slow did not cure that, and lost half of the gain.
- **Each replica takes one hedge for ten answers.** That is the table.

Twice the median in place of three times gained 1 or 2 ms for more calls. A straggler that loses within 50 ms is pinged and not avoided, which gained 3 ms. [An earlier trial](hedging.md#two-cures-for-the-slowest-of-a-round-neither-kept) of early hedges showed no gain with 36 groups on real machines, so these figures need the same check.

### Choosing the first replica

On 100 machines with 18 groups, the slowest shard nodes were 3% to 10% idle and the quickest 50%. So I tried other costs in a scratch copy of the study: 24 gateways that call 18 groups directly, replicas that differ threefold,
and a target in half of the rounds, which cost 1.7 times as much away from their preferred replica.

| | mean round, ms |
|---|---|
| no cohorts | 97 |
| **as built** | 86 |
| recent latency in steps of 1 ms, not 50 | 86 |
| that, less the round's median | 82 |
| that, and half the preference for a target's replica | 80 |
| each replica's own mean wait, known to all callers at once | 89 to 94 |
| one hedge for five answers; for three | 84; 79 |

None gains a tenth, so none was kept. The last adds 15% more calls, which nodes on one machine would pay for in full.

## Gateways

996 machines had 124 gateways. Each followed every change, and got half a plan a second, while [its first 500 plans](cold-jvms.md) are slow. `configure` now stops at 24, which 80 planners warm in a minute or two.
By calculation, 24 one-core gateways answer 290 wide or 170 deep plans a second, and 600 replicas about 500. So gateways are then the limit, and `--gateways` sets another number. A dozen would leave 80 planners seven to a core.

## A relay that falls behind

With 200 groups on 24 local nodes, plans [waited 5.5 s](figures-0.7.0.md) for their gateway's sizes. A relay read a few steps from each of its 40 replicas, and gave only those that all had.
The reads end at different snapshots, so a reader that was behind got one step for each round trip. `RelayTest` shows that, and the relay now reads on until its reply is full.

**Its gain on a cluster is not measured,** so this may not be the whole cause. Before the change, 100 groups on six cores waited only 0.3 s for sizes, and 200 groups 1.1 s with 40 planners.
Those six cores were far too few: the second run had a p99 of 46 s and five refusals, and one with 80 planners did not end in 400 s. The run with the change was lost to a build that could not found a cluster.

## Not built

- **One call for all of a node's groups.** It would take up to 50 of the 263 ms on local nodes. But `configure` gives a node one replica, so a real cluster has nothing to join.
- **A hub with no thread.** Its virtual thread wakes about six times for 14 calls.
- **A cheaper transport.** In the I/O threads, encryption is a tenth of the time, system calls and switches a third, and no other part over a twentieth.
- **Sparse replies.** An empty list takes one to a few bits already. Decoding and digesting the request are under a twentieth of a group's time.
