# The working of the estimate for production

[The manual](../docs/production.md) gives the results. They rest on [one replica of 6.1B pairs](#the-run-of-61b-pairs), whose builds had [costs of lists and rows](reads-on-two-processors.md#the-new-costs-were-taken-back) that the release does not.
At 2.4B pairs, [the release's costs](costs-on-a-disk.md) read 165 to 413 blocks for a warm plan. In proportion that is 1,000 to 2,600 at 15B, so the estimate of 2,100 to 4,700 was left as it was.

## A gateway's memory

A gateway fits in 4 GiB with its default heap of 1,792 MiB. No part grows with the number of pairs.

| part | at production's size | its share |
|---|---|---|
| names, and all else outside the heap | about 1,950 MiB for 40M segments | |
| segments' sizes | 153 MiB | 224 MiB, and as much again for pinned snapshots |
| [prices](../docs/budgets.md#how-it-plans), once a plan needs them | 120 MiB, and as much for a pinned rate card | out of the next row's |
| requests and running plans | The largest [measured plan](#the-run-of-61b-pairs) reserved 309 MB, and a plan may take 512. | 1,120 MiB |

The oldest plan always has its 512 MiB, and the other plans share 448 MiB. Some plans on large targets and on lists of places take over 160 MiB, so few of those run at once.
On a machine of 8 GiB, put `-Xmx4g` in the gateway's `jvm.options`, which more than doubles every share.

## Plans

**No machines would give a p99 of 1 s,** because the slowest plan takes 2.6 s without waiting for any other. Eighty planners ask back to back, so their mean wait is 80 over the plans served each second. The p99 adds that longest path.

| standard mix | one-core shard nodes, 6 gateways | four cores, 20 gateways | working |
|---|---|---|---|
| plans/s that shard CPU allows | 30 to 70 | 130 to 330 | A group spends about 35 ms on a plan. The lower figures are divided by 2.5, since [a real dense cluster](../docs/scale.md#figures) served that much less than such sums gave it. |
| plans/s that the gateways allow | 60 | 190 | The solver spends 310 ms, and one core of four goes on the stream and the network. |
| plans/s that the disks allow | 19 to 43 | no limit assumed | A group reads 2,100 to 4,700 blocks, and changes leave 30,000 reads a second on each of its SSDs. |
| mean wait | 2 to 4 s | 0.4 to 0.6 s | |
| p99 | 4.5 to 7 s | 3 s | |

All meet the requirement of 30 s. When every target is new, an earlier release cost the groups 1.8 times as much, and the solver 1.5.
The estimate ignores the network, though a plan takes 7 rounds and some take 27. Each round waits for the slowest group, so a group that has lost a replica can cost the whole cluster a third of its plans.

## Changes and growth

A group takes 10,000 changes a second.

| for a node | estimate | from |
|---|---|---|
| disk in use | 56 GB when loaded, and up to 64 GB with removals | 3.7 bytes a pair, measured; two years of merges, simulated in `TwoYearsTest` |
| days, if every segment expires | 35 to 40 GB more | 2.3 bytes a pair |
| files and spare disk | at most 1,813 files, and 0.53 GB for a merge | the same simulation, without days |
| writes | 72 to 120 GB a day | the simulation; ten minutes with days, measured |
| CPU | a tenth to a fifth of a core | 10 µs a change at 6.1B pairs |
| disk reads | 8,000 to 20,000 a second | measured at 6.1B, and the design's limit of two for a change |
| heap | about 0.9 GB of 2 GB | [the store's parts](../docs/storage.md#heap) at 4.5M households |

**Disks stay level only if removals keep pace with adds.** If every change were a new pair, a node would grow by 3.2 GB a day, or 5.2 with days.

Data spreads over at most three nodes for each group. To grow past that, [regroup](../docs/operations.md#regrouping), which needs room for every replica a second time.

## Repair and upgrades

These are for 64 GB. With days in every segment, they take 1.6 times as long.

| event | estimate |
|---|---|
| A node restarts. | Its store opens in about 10 s. It then checks every byte, at about 100 MB/s while it is busy, which takes 11 minutes. It answers meanwhile, but counts as a copy only afterwards. |
| A node is lost. | About 11 minutes until there are three copies again: 1 to declare it dead, and 10 to copy from one replica over a gigabit link. |
| The log meanwhile | [Spools](../docs/replication.md#while-a-replica-is-down) keep the group's slices, which is 15 GB a day in three copies. While a failure domain is away, the log keeps everything: 370 GB an hour. |
| [A rolling upgrade](../docs/upgrading.md#from-090) | 11 minutes for each failure domain. One node at a time, it takes **110 hours.** |
| [Upgrading](../docs/upgrading.md#from-080-or-earlier) from 0.3.0 | About 2.5 hours without plans. All nodes convert at once. |

## The first load

Load by segment or by household. A replica then spends three hours of CPU on its 15B pairs, and writes about 600 GB. All replicas work side by side, so the log and the gateways set the pace.
A one-core log node and a gateway's core [each take](../docs/scale.md#limits) about 0.9M pairs a second.

| log nodes, with 6 gateways | pairs a second | time |
|---|---|---|
| 10 | 9M | **93 hours** |
| 25 | 20M | 42 hours |

A scattered first load takes up to 7 days, because each pair is looked up on disk. Sort such files by segment first.

## Limits

- If all gateways start at once without recent sizes on their disks, one or two [count them afresh](../docs/stream.md#leaps), and plans wait. That costs each group about a second and 60 MB,
  so the counting gateway reads 12 GB: a minute or two.
- A plan on a large pool that is [pinned](../docs/stream.md#pinned-snapshots) from before its gateway started has every group sum its changes since. An hour back that is 36M changes a group, and the gateway reads gigabytes.
  The first such plan will probably outlast the default timeout.
- A table of sizes travels as one message of at most 256 MiB. Any 3 trillion pairs fit, in up to 100M segments. From about 4 trillion, a gateway that starts may have to count the sizes itself.
- The estimates assume a local SSD that serves 50,000 reads a second side by side. Disks that take a millisecond for a read would make plans wait for seconds.

## The run of 6.1B pairs


```sh
./reach density --dir /big/disk --pairs 6100M --seed 6101 --expiring 50 load    # 30 GB of disk and 42 minutes
./reach density --dir /big/disk --pairs 6100M --seed 6101 --expiring 50 --live-seconds 600 plans cold replica
```

This is one run of one replica on a busy Xeon, with no network or log. The data is [deep](../docs/benchmark.md): 3,333 of 40M segments for a household, as in production. Half of the segments have days.
It took its changes on **one core and in 4 GiB, page cache included,** while it answered the same 100 plans back to back. Times are CPU times without garbage collection, except for the waits.

| | 6.1B pairs |
|---|---|
| loading a pair by segment: time; bytes stored; bytes written | 0.72 µs; 4.87; 40 |
| opening the store: time; heap | 4.3 s; 337 MB |
| a scattered change, at 10,000 a second: time; blocks read; bytes written | 10 µs; 0.76; 141 |
| wait until a change can be read: median; p99 | 19 ms; 55 ms |
| one shard's part in a plan, beside those changes | 42 a second |
| its blocks read, from an empty cache: the first 50 plans; the next 50 | 1,900; 840 |
| a plan: a group of three such shards; the solver; the longest path | 43 ms; 310 ms; 2.6 s |

The real planner asks the benchmark's questions of 200 groups, with every size multiplied by 600, so its thresholds are production's. The one store answers for each shard in turn, with its circle turned.
A plan's *path* adds the solver's time to each round's slowest group. This measures cost, not accuracy. [Another entry](figures-of-one-dense-replica.md) has each run in full.
