# How many plans run at once

## The problem

With 80 planners who ask back to back, the mean wait is 80 over the plans a second, whatever the order. But the p99 was three to four times the median.
A log of each plan's queueing, running and CPU time showed two causes.

- **Every one of the ten longest waits had started again** for lack of memory, some twice. Eight deep plans do not fit a gateway's 448 MiB.
- **A plan that takes 0.65 s on free cores ran for over 4 s.** Three gateways each took the machine's cores for their own, so 24 plans shared about 7 cores.

## Options

These are single runs of 24 nodes on 20 cores, with 200M deep pairs, 60 planners, 1.25M changes a second and no standing sketches. Other work ran on the machine's other cores.

| | plans/s | median, s | p99, s | runs repeated | acknowledgement p99, ms |
|---|---|---|---|---|---|
| 8 at once | 32 | 1.6 | 6.0 | 97 of 652 | 522 |
| 8, with half as much memory again, and waiting up to 1 s for more | 34 | 1.6 | 4.2 | 0 | 628 |
| the same, and plans of over 500 picks start among the large queries if those have room | 31 | 1.7 | 5.6 | 2 | 664 |
| the second row, but 3 at once | 39 | 1.5 | 2.6 | 0 | 204 |

Later, on 32 idle cores with 80 planners, 2M changes a second and the memory that [the sketches](standing-sketch.md#on-a-cluster-they-lost) had held, the number mattered less. These are single runs on 200M pairs.

| plans at once | wide: plans/s, p99 | deep: plans/s, p99 | acknowledgement p99, ms: wide, deep |
|---|---|---|---|
| 4 | 65, 1.9 | 59, 2.5 | 134, 181 |
| **5**; the host was busy for the wide run | 61, 2.2 | 63, 2.4 | 222, 214 |
| 6 | 71, 1.9 | 56, 2.8 | 161, 266 |
| 8 | 73, 2.1 | 64, 2.7 | 225, 294 |

## The choice

Gateways on one host divide its cores, which gives 5 on 32. None runs fewer than 4. The least was 3 at first, until [a fault run](fault-tests.md#the-long-waits) had planners pile up at one gateway. A long queue now [raises it to 8](bugs/one-failure-costs-over-three-seconds.md). Few plans at once seldom run out of memory, so the waiting was left out. It and the head start were switches in a scratch copy, and were never committed. An adaptive limit was not built. A solver sees only its own
run queue, and one that is starved by its own ingest looks the same as one that runs too many plans.

## Wrong guesses

- [Earlier](cluster-runs.md#how-many-plans-run-at-once) I took idle cores for a sign of too few plans at once, and tried 16. That only caused more restarts.
- I expected a head start to help the dearest plans. It added to the plans that share the cores, and so slowed them.

## Again, with the planner of one loop

Five of 32 cores were idle while plans queued, so I tried more at once. Three clusters of 24 nodes each ran all three numbers in this order, for 8 to 12 s, with 200M wide pairs, 80 planners and 2M changes a second.

| plans at once | plans/s | p99, s | idle cores |
|---|---|---|---|
| **5** | 72, 67, 71 | 1.9, 2.0, 1.8 | 5.2, 5.0, 5.1 |
| 9 | 74, 72, 65 | 2.1, 2.4, 2.5 | 4.1, 4.0, 3.9 |
| 14 | 66, 71, 79 | 2.5, 2.5, 2.1 | 4.3, 4.5, 4.6 |

So it stays at 5. Every stage slowed while [four cores stayed idle](#why-five-cores-are-idle). I suspected the lock on the sizes, but 75 thread dumps of a gateway found only about two plans waiting there, against 190 waiting for shards.
Running plans were most often in the scheduler's checkpoint, which read the thread's processor time by a system call. It now asks the clock first. Dumps favour such calls, and the gain was not measured.

## Why five cores are idle

**The work is there, and Linux does not move it.** While 4.7 of 32 cores were idle, the nodes' threads spent about 30 s of every second waiting in run queues, by `/proc/PID/task/*/schedstat`. In 95% of samples, 44 or more were runnable.
The cores are then 85% busy, which is where the kernel stops searching for an idle core when a thread wakes. That fits, but no kernel setting was changed to prove it.

These are single runs of 22 s, on the same set-up. The idle cores are of 8 s among those.

| | plans/s | p99, s | idle cores |
|---|---|---|---|
| **5 at once** | 92 | 1.6 | 4.7 |
| 8 at once, and no goal for pauses | 98 | 1.8 | 4.0 |
| 14 at once | 102 | 2.05 | 4.0 |
| no hedges of [stragglers](many-groups.md#hedging-by-the-round), which were 3% of the calls | 94 | 1.5 | 5.0 |
| ZGC on every node | 83 | 1.9 | 4.6 |
| every node sized for three cores | 88 | 1.6 | 4.8 |

The other suspects were cleared. The twelve replicas got 83 to 96 calls a second each, and the three gateways 26 to 33 plans. By wall-clock samples, locks took about 1% of a plan's time and 2% to 6% of a query's.
