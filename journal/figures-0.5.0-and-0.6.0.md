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
