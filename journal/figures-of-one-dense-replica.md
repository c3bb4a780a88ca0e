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

## 6.1B pairs with days, on the way to 0.9.0

[The estimate](production-estimate.md#the-run-of-61b-pairs) has the commands and the main figures. This was a Xeon whose other cores were overloaded, so its times are not comparable with those above. Half of the segments had days, drawn for each pair from 30.
The load was of the store of `5f6e9f71`, and the rest had [the vector merges and new constants](reads-on-two-processors.md), but for the last rule on keeping lists whole.

**The load** took 2,509 s on three or four shared cores, with a heap of 2 GiB and no other limit. A pair took 261 ns to apply and 461 to flush and merge, and neither grew after the first billion. The live heap was at most about 660 MB.
It stored 4.87 bytes a pair. If pairs take 3.70 as above, a day takes 2.3.

**Plans** were made first, with three threads and most files in the page cache. A group's time is the sum of three shards' on other arcs each, so the caches of lists hardly help it. No plan was refused.

```
class          rounds  most  MB out  MB back  most  most MB held  ranking ms  solving ms  mean group ms  slowest groups ms  longest path ms
all              3.17     5    1.53     1.36  2.19          57.7        6.43        43.7           10.1               18.4             92.4
no-giants        5.88     7    5.62     4.05  5.75           159        5.97         314           22.6               46.5              483
broad-prefix     4.10     6    2.94     4.67  13.2           151        4.33        98.7           19.0               38.1              306
narrow-prefix    2.88     3    4.06     2.12  5.26          76.5        4.17        86.5           29.0               54.4              310
list             3.13     9    3.26     1.63  9.66           141        7.17        85.8           14.0               25.8              669
include          6.17     7    5.43     4.27  4.90           105        5.58         315           21.0               43.0              464
target-30%       5.75     9    12.1     5.59  10.5           167        5.79         205           22.0               46.6              531
target-3%        5.75    10    8.73     5.00  10.5           176        5.92         180           23.5               43.4              508
target-0.3%      15.3    26    12.7     37.7  79.9           309        5.81         935            218                416             2622
target-0.01%     6.25    10    1.07     5.53  8.77           173        4.62        90.3           39.4               80.2              338
on-top           4.75     8    5.39     4.57  10.4           129        6.17         455           18.5               38.2             1241
near-equal       3.33     8    1.23     1.95  7.18           111        1.66        48.9           3.32               8.31              148
short-rows         21    26    5.34      110   154           243        5.74        1135           31.0               48.4             1534
places-5000      15.5    24    28.7     14.8  22.0           197        7.90         586            355                513             1621
places-500       17.7    27    12.8     30.9  59.3           250        7.21         706            160                274             1782
places-50        6.33     7   0.458     11.5  13.6           114        5.48         123           19.5               34.9              201
overall          6.88    27    6.02     13.4   154           309        5.48         305           43.4               79.0             2622

question       in a plan  mean group ms  median    p99   most  kB back
census              4.04          0.226   0.118   2.25   18.7    0.066
columns             3.64           6.93    4.09   39.2   73.3     7.32
exact count        0.070           18.8   0.869   93.9   93.9    0.078
lengths            0.200          0.290   0.275  0.635   1.03    0.040
rows                2.39           1.47   0.927   9.76   43.8     16.7
sampled count       2.02           6.00    1.23    148    260    0.117
sizes              0.490          0.441   0.408  0.927  0.927    0.215
```

Three classes with narrow targets cost a group 160 to 355 ms, against 3 to 39 for the rest, and take 15 to 18 rounds. `short-rows` brings the solver 110 MB. They set the longest paths.

**From an empty cache,** one shard's part read 7.7 MB a plan in the first 50 plans, and 3.4 MB in the next. That ran under a limit of 14 GiB, but read only 0.6 GB in all.

**Changes** ran for ten minutes on one core, in a control group of 4 GiB. The core and the limit were set about 20 s into the first minute. The group reached its limit, and nothing was killed.

| | first minute | minutes 2 to 10 | all |
|---|---|---|---|
| lag: median; p99, ms | 18; 125 | 18 to 21; 42 to 121 | 19; 55 |
| µs a change: applying; flushing and merging | 6.1; 10.2 | 4.6 to 5.2; 2.9 to 13.0 | 5.1; 5.2 |
| blocks read for a change | 0.84 | 0.82, falling to 0.72 | 0.76 |

One minute wrote 800 MB of runs, and the others 8 bytes a change. Meanwhile the store answered one shard's part in 42.2 plans a second. Those were the same 100 plans in turn, so their pages were mostly cached; new plans read as in the paragraph before.
No sweep ran, and the run is too short for the largest merges.

The estimate takes a group of 15B pairs to spend 35 ms on a plan. That lies between this store's 21 ms for one shard's part, and the 43 of three separate shards.

## Ten machines, before 0.9.0

Three voters that held the log, four gateways and three shard nodes with 7.4 GB of files each, all with one core and 4 GiB, served 80 planners. Each row is one run, and waits are in seconds.

| cluster | phase | median | p99 | longest | plans a second | refusals of plans |
|---|---|---|---|---|---|---|
| 10 machines, 830M deep pairs in one group, 83,000 changes a second | the first minute after the load | 3.4 | 8.8 | 10.7 | 21 | 0 |
| | the next minute | 3.4 | 6.2 | 8.0 | 23 | 0 |
| | every target new | 5.1 | 9.1 | 10.4 | 14 | 0 |
| | the first minute after a cold start, which took 43 s | 4.4 | 10.8 | 15.1 | 17 | 0 |
| | every node killed and started cold, under load | 3.4 | **128** | **128** | 3 | 186 |
