# Figures of one replica at production's density

[The estimate for production](../docs/production.md) rests on these runs.

```sh
./reach density --dir /big/disk --pairs 1200M load
./reach density --dir /big/disk --pairs 1200M --plans 100 plans
./reach density --dir /big/disk --pairs 1200M --plans 30 --mix new-targets plans
./reach density --dir /big/disk --pairs 1200M --live-seconds 240 live
./reach density --dir /big/disk --pairs 4B load live cold    # 16 GB of disk and 45 minutes
./reach density --dir /big/disk --pairs 830M --groups 8 --changes 83000 --live-seconds 180 load replica    # as on 100 machines with 20B pairs
./reach density --dir /other --pairs 277M --groups 1 --changes 28000 --live-seconds 90 load plans live    # the sums for the real dense cluster
```

It needs Linux. The data is [deep](../docs/benchmark.md): 3,333 of 40M segments for a household, as in production. These are single runs on AMD EPYC virtual machines, with a heap of 2 GiB.
Times are thread CPU time, without garbage collection, unless they say wall.

| pairs | commit | machine |
|---|---|---|
| 1.2B | `531d44c`; the load at `48bffc7` | Four threads on cores that other work shared. The page cache held the whole store. |
| 4B | `9a0920f` | **4 GiB of memory, page cache included,** and one core; four for the load. |

So every figure for disk reads is of `9a0920f`. Later commits cache decoded lists and rows, filter more look-ups and read fewer rows for a plan, and were not measured under that limit.

## Loading by segment

| | 1.2B pairs | 4B pairs |
|---|---|---|
| wall time, with making the data | 278 s | 1,333 s |
| CPU a pair: applying; flushing and merging | 167 ns; 224 ns | 241 ns; 377 ns |
| bytes a pair: stored; written | 3.74; 24 | 3.70; 29 |
| live heap: at most; reopened | 558 MB; 216 MB | 532 MB; 263 MB |
| reopening, wall | 2.1 s | 3.8 s |

## Live changes

A batch of 1,000 scattered changes is due every 100 ms, and a fifth of them remove loaded pairs. *Lag* runs from when a batch is due until it can be read.
Meanwhile the store answers plans back to back. There is no network or log.

| | 1.2B pairs, 4.4 GB | 4B pairs, 14.8 GB |
|---|---|---|
| minutes recorded | 4 | 20 |
| each minute's median lag | 12 to 14 ms | 27 to 40 ms |
| p99 lag in the first minute, with a cold JVM | 130 ms | 1,944 ms |
| p99 lag in each later minute | 43 to 49 ms | 52 to 329 ms |
| median lag: minutes 2 to 6; the last five | | 33 ms; 34 ms |
| CPU a change: applying; flushing and merging | 2.2 µs; 4.9 µs | 12.8 µs; 2.9 µs |
| blocks of 4 KiB read from disk for a change | 0 | 0.67 |
| bytes written for a change | 33 | 65 |

The lag does not grow. **The CPU for a change misses its target of 2 µs,** even with the store in memory. Flushing and merging took 12 µs a change in the shorter run's first minute, and 2.5 after it.
The runs are too short for the largest merges, so the steady state writes more: about 84 bytes a change, simulated.

## Plans

The real planner asks [the benchmark's questions](../docs/benchmark.md) of the 1.2B pairs, with every size multiplied by 600. It asks 200 groups, and each group asks the store three times
with the circle turned. So the thresholds are production's, and a group's time is the sum of three shards'. The study measures cost, not accuracy.

These are of `5aa5a37a`, with a larger heap, and so with the caches of a large node. A plan's *path* adds the solver's time to each round's slowest group. The last two columns are the largest of any plan, and the others are means.

| questions | rounds | MB out | MB back | solver ms | a group's ms | longest path ms | most MB reserved |
|---|---|---|---|---|---|---|---|
| the standard mix, during 90 s of changes | 6 | 5 | 9 | 160 | 12 | 1,280 | 273 |
| the same without changes, 100 plans | 7 | 5 | 10 | 195 | 12 | 1,873 | 315 |
| every target new, without changes, 30 plans | 12 | 12 | 15 | 286 | 21 | 2,155 | 339 |

*MB out* counts a request once for each group. Above a rate of 1 in 600 the copies repeat households, so the figures for the smallest targets are the least certain.

At `9a0920f`, one shard's part in 115 such plans was replayed from an empty cache, within 4 GiB. A plan read 3.2 MB from disk in the first half of them, and 1.3 MB in the second.
A plan on a list of places read 6.1 and 3.7 MB.
