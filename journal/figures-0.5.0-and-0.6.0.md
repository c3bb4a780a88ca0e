# The main job on 0.5.0 and 0.6.0

These tables were in the manual until 0.7.0. The first understated 0.6.0's cost: it is of an earlier commit, on 60M pairs. The release itself had a p99 of 6 s to 29 s on 200M wide pairs, by the seed,
and nobody timed it. [The test of work](test-of-work.md) now guards against that.

## 0.6.0 against 0.5.0

**0.6.0 answers at least two fifths fewer plans a second than 0.5.0 on wide data, which is the cost of its fixes.** The planner has changed since the commit that was timed: in one process, a standard plan now takes 1.5 to 1.7 times that commit's processor time on wide data, and about the same on deep data. Every other section has figures of 0.5.0 or earlier.

One machine with 32 cores of an AMD EPYC ran 0.5.0 and commit `4e5c453` in turn, three times each, and each with its own benchmark. Each cell gives the three runs in order.

```sh
./reach bench --checkout . --dir /tmp/b --nodes 12 --shards 60 --shape wide --pairs 60M --warmup 20 --seconds 20 --ingest-alone 0
```

| measure | 0.5.0 | 0.6.0 |
|---|---|---|
| plans/s | 88.7, 96.2, 102.4 | 59.2, 63.9, 58.7 |
| p99 wait, s | 1.46, 1.35, 1.41 | 2.33, 2.17, 2.43 |
| CPU with ingest, core-ms a plan | 265, 248, 238 | 412, 387, 420 |
| mean scanned pairs, M | 3.67, 3.55, 3.54 | 4.92, 4.86, 4.87 |
| acknowledgement p99, ms | 167, 128, 126 | 194, 180, 203 |
| the same, in the first 20 s after the load | 1870, 353, 294 | 1028, 1416, 1818 |
| load, M pairs/s | 4.4, 5.3, 5.3 | 5.3, 6.0, 6.4 |
| worst quality, of about 4,800 plans | 98.9% | 98.9% |
| refusals | 0 | 0 |

## 80 planners during ingest

One virtual machine with 32 cores of an AMD EPYC and 128 GB ran 24 nodes, the load generator, 80 planners who ask back to back, and 2M changes a second. It ran 0.3.0 and 0.5.0 in turn,
three times each, on 200M pairs loaded afresh. Each cell gives the three runs in order.

```sh
./reach bench --checkout CHECKOUT --dir /tmp/b --nodes 24 --shards 600 --shape wide --pairs 200M --seed 1811 --no-removals \
  --warmup 45 --seconds 20 --ingest-alone 4 --check-answers 40 --check-seconds 0    # deep: seed 1812
```

| measure | wide, 0.3.0 | wide, `32e26b6` | deep, 0.3.0 | deep, `77ca7eb` |
|---|---|---|---|---|
| p99 wait, s | 10.3, 8.9, 8.6 | 2.2, 1.8, 1.8 | 5.5, 2.6, 2.6 | 2.7, 2.7, 2.5 |
| median wait, s | 7.4, 6.7, 6.5 | 1.4, 1.1, 1.1 | 2.8, 1.8, 1.7 | 1.5, 1.4, 1.4 |
| p99 in the 45 s after the load, s | 13.3, 9.9, 12.7 | 8.6, 5.2, 5.5 | 9.6, 8.6, 7.8 | 5.9, 5.2, 4.8 |
| plans a second | 8, 12, 12 | 55, 70, 69 | 26, 43, 45 | 51, 56, 56 |
| core-ms a plan, with ingest | 2,419, 1,666, 1,729 | 442, 353, 360 | 915, 601, 576 | 488, 454, 455 |
| the same, less ingest alone | 273, 344, 365 | 251, 239, 214 | 412, 350, 325 | 325, 318, 310 |
| changes taken, M a second | 1.6, 1.7, 1.6 | 2.0, 2.0, 2.0 | 2.0, 2.0, 2.0 | 2.0, 2.0, 2.0 |
| acknowledgement p99, s | 26, 18, 16 | 0.21, 0.17, 0.20 | 2.0, 0.18, 0.19 | 0.21, 0.19, 0.20 |
| load by segment, M pairs a second | 2.8, 3.7, 3.5 | 7.6, 8.3, 8.6 | 4.3, 5.2, 5.3 | 8.5, 9.1, 8.9 |
| bytes a pair for each replica, before pins expire | 9.4, 9.4, 9.0 | 11.4, 11.2, 11.3 | 6.5, 6.4, 6.4 | 8.9, 8.9, 9.0 |
| worst quality of 40 plans, % | 97.4, 96.6, 97.7 | 99.1, 98.8, 99.2 | **68.6, 68.5, 67.2** | 99.3, 99.4, 99.4 |

Nothing was refused, and no node passed 3.0 GiB. On wide data 0.3.0 fell behind on ingest, and that backlog flatters its CPU without ingest. The host was busy during the first pair of runs on wide data, and the first run of 0.3.0 on deep.

## An earlier run of 0.7.0's fixes

On wide data with seed 9127, `28f728ab` had a p99 of 12.5, 3.2 and 2.2 s, and 0.6.0 had 14.6, 11.1 and 10.1 s. In the first of those runs the virtual cores waited 798 s for the host's, and in the last 0.4 s.
A comparison on a shared host says little without that figure.

## Two billion pairs, before score bands

These are single runs of `cae9547` on the same kind of machine, with removals.

```sh
./reach up --dir D --nodes 24 --shards 600 --pin-seconds 60
common="--dir D --shape wide --pairs 2B --seed 1813"
./reach bench $common --phases load,plan --warmup 60 --seconds 30 --ingest-alone 4
./reach bench $common --phases plan --mix new-targets --warmup 10 --seconds 25 --ingest-alone 0
./reach bench check --check-answers 100 --check-seconds 0 D/bench-history
```

| measure | wide | deep |
|---|---|---|
| wait, s: median, p99 | 1.9, 4.2 | 2.4, 4.5 |
| the same, warm questions alone | 1.9, 4.2 | 2.4, 4.3 |
| p99 in the minute after the load, s | 6.7 | 6.5 |
| plans a second | 38 | 33 |
| core-ms a plan: with ingest, and less ingest alone | 687, 416 | 785, 526 |
| every target new: median, p99, plans a second | 4.6, 7.3, 18 | 2.6, 4.0, 30 |
| acknowledgement p99, s: standard mix, new targets | **2.1,** 0.17 | 0.22, 0.20 |
| load by segment, M pairs a second | 7.9 | 9.4 |
| bytes a pair for each replica | 4.9 | 4.4 |
| worst quality and reach error, of 200 plans | 99.0%, 0.69% | 99.3%, 0.49% |

Nothing was refused. A node's own memory peaked at 2.6 GiB, and at 4.9 GiB with its mapped files, which nothing limited here. With the default `--pin-seconds`, the wide data took 61 GB just after its load.

## Every shape

**On every shape and both mixes, 500 plans were compared with exact greedy. None was under 95%, no reach was over 2% out, and no plan was refused.**

Each shape ran at commit `48bffc7` on six nodes, with 200M pairs, 16 planners and 200,000 changes a second, removals included. The nodes and the load generator had
six cores of a 32-core AMD EPYC virtual machine to themselves, and kept them busy. Other work filled the remaining cores, so the times are rough. That build gives the same answers as 0.5.0, but it had
standing sketches and no reading ahead. The times in this section and the next two have not been measured since.

```sh
./reach up --dir D --nodes 6 --shards 60
common="--dir D --shape wide --pairs 200M --seed 4177 --planners 16 --ingest 200k --ingest-alone 5"
./reach bench $common --phases load,plan --warmup 30 --seconds 30               # other shapes: up to 75 s
./reach bench $common --phases plan --mix new-targets --warmup 10 --seconds 30
./reach bench check --check-seconds 0 D/bench-history
```

| shape | mix | wait, s: median, p99 | plans/s | core-ms a plan, with ingest | worst quality | worst reach error |
|---|---|---|---|---|---|---|
| wide | standard | 0.63, 2.9 | 21 | 273 | 98.97% | 0.74% |
| | new targets | 0.96, 2.9 | 15 | 383 | 99.13% | 0.47% |
| sparse | standard | 1.0, 3.8 | 14 | 409 | 99.12% | 0.72% |
| | new targets | 1.7, 3.9 | 8.7 | 642 | 98.93% | 0.57% |
| deep | standard | 0.51, 1.6 | 27 | 211 | 99.02% | 0 |
| | new targets | 0.43, 1.2 | 33 | 168 | 99.17% | 0 |
| flat | standard | 1.9, 8.6 | 7.0 | 817 | 98.38% | 0 |
| | new targets | 1.5, 7.2 | 8.2 | 675 | 98.67% | 0 |
| small | standard | 1.2, 8.4 | 11 | 529 | 99.21% | 0.48% |
| | new targets | not timed | | | 99.35% | 0.57% |

The flat answers that were checked are of a second, longer run on shared cores. The last row's run also shared its cores. Deep and flat data have only 60,000 households at this size, so their reach is counted exactly.

A warm question waits about as long as one with a new pool. A node's own memory peaked at 2.4 GiB. With its mapped files, which the kernel can drop and which nothing limited here, the peak was 4.5 GiB.

## The peers

The targets for a plan's CPU are a twentieth of exact greedy's and a quarter of theta sketches'. **At 200M pairs the first is missed on every shape, and the second on wide data.**

The [peers](../docs/benchmark.md#peers) answered 100 questions of the standard mix on the same data, with `./reach bench peers --shape wide --pairs 200M --seed 4177` at `48bffc7`. They hold everything in one process, and neither
ingest, persist nor replicate. Reach's figure is for all six nodes, less what ingest alone takes. Its first figure is from the runs above, and the others from repeats on shared cores, at `48bffc7` or `7991e67`.
The same work took up to twice the CPU time from one run to the next, so a cell gives every run.

| core-ms a plan | wide | deep | flat |
|---|---|---|---|
| Reach | 139, 289 | 146 | 357, 533, 441 |
| exact lazy greedy | 133, 218 | 729 | 952 |
| theta sketches, lgK 12 | 299, 495 | 4,292 | 4,842 |
| Reach over exact greedy (target 0.05) | **0.6 to 2.2** | **0.20** | **0.38 to 0.56** |
| Reach over theta sketches (target 0.25) | **0.3 to 1.0** | 0.03 | 0.07 to 0.11 |
| theta sketches' worst quality | 54% | 68% | 68% |
| theta sketches' worst reach error | 194% | 39% | 39% |

A small data set favours exact greedy, whose time grows with the data. At 1B pairs it took 647 core-ms on wide data and 2,336 on deep, and theta sketches took 694 and 9,175.
Reach was not run beside them. If its cost stayed that of 200M pairs, it would still miss the first target, at a fifth or more of exact greedy on wide data and a sixteenth on deep.

**A warm plan misses its targets of 15 core-ms on wide data and 60 on flat.** With `--mix warm` it took 260 and 439, where the standard mix then took 289 and 441 on the same clusters. At this size,
asking only warm questions saves a tenth at most.

## Other paths

`./reach bench paths --trials 3` made one call at a time on the wide and deep clusters above, after their plans and with no ingest. Each cell gives the slowest of three calls, in ms.

| path | sizes | wide | deep |
|---|---|---|---|
| `/v1/snapshot` | | 12 | 10 |
| `/v1/reach` | 300, 3,000, 30,000, 100,000 segments | 149, 63, 158, 368 | 128, 47, 182, 390 |
| `/v1/reach`, exact | the same | 32, 79, 402, 675 | 17, 30, 138, 366 |
| plan | `k` = 10, 300, 3,000, 10,000 | 128, 258, 1,321, 5,050 | 70, 175, 764, 1,260 |
| plan, exact | `k` = 300, 3,000 | 117, 963 | 170, 636 |
| plan from a list | 5,000, 50,000, 100,000 candidates | 64, 180, 214 | 90, 185, 323 |
| plan pinned before the batches below | | 191 | 305 |
| plan pinned halfway back through the log | the first, and the median | 1,979, 239 | **4,032,** 397 |
| batch | 10, 10,000, 1,000,000 rows | 37, 40, 360 | 44, 36, 310 |
| rollout, and the first plan after it | | 450 | 727 |

**The first plan that is pinned far back misses its target of 3 s on deep data.** The shards sum every change since that snapshot to give [the sizes as they were](../docs/stream.md#pinned-snapshots), so the wait grows with
those changes. The gateway keeps the sizes, and later plans at that snapshot are quick.
