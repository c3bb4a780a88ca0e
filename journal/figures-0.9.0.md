# Figures on the way to 0.9.0

## With the dual bound, the follower and vector loops

```sh
./reach up --dir D --nodes 24 --shards 600 --pin-seconds 60
./reach bench --dir D --shape wide --pairs 200M --seed 10471 --phases load,plan,check --check-answers 150 --warmup 40 --seconds 20 --ingest-alone 8
```

32 cores of an AMD EPYC that ran nothing else, with 80 planners and 2M changes a second. The builds ran alternately, three times each, on a seed that nothing was tuned on.
In 0.8.0's first run the host's other tenants held the cores back for 2,626 core-seconds, against under 20 in any other run, so it flatters the new build. No run had a refusal or a broken promise.

| | 0.8.0 | `5d413de0` |
|---|---|---|
| p99 wait, s | 4.47, 3.22, 2.98 | 2.25, 1.87, 1.94 |
| median wait, s | 2.53, 1.67, 1.64 | 1.06, 1.03, 0.98 |
| plans a second | 31, 46, 48 | 72, 75, 78 |
| core-ms a plan, less ingest | 446, 381, 384 | 225, 233, 233 |
| rounds at the p99 | 12, 14, 14 | 8, 8, 8 |
| pairs scanned: mean | 10.2M, 11.2M, 10.7M | 4.9M, 5.2M, 5.1M |
| the same, in the slowest hundredth | 27M, 31M, 33M | 10M, 21M, 16M |
| p99 of acknowledgements, ms | 419, 252, 347 | 272, 262, 264 |
| cores of ingest alone | 9.2, 7.7, 7.4 | 8.7, 7.8, 7.1 |
| worst quality, of 614 to 798 answers a run | 98.5%, 98.1%, 98.0% | 98.2%, 98.8%, 98.3% |

That is 1.6 times the plans, at 0.63 of the p99 of 0.8.0's two quiet runs. The aim is 2.5 times and a half, and the goal a p99 of 0.5 s. The fixes of losses are in both figures, and were not timed apart.
Each change's own gain is in [the bound](dual-bound.md), [counts](cheaper-counts.md), [the follower](one-follower.md) and [vector loops](vector-reads.md).

### Where the time goes

This is the third run of `5d413de0`, on one machine. The waits of single machines in a round need a run on many.

| ms | queue | snapshot | sizes | shards | solving | rest | all |
|---|---|---|---|---|---|---|---|
| mean plan | 768 | 11 | 46 | 83 | 108 | 16 | 1,032 |
| slowest hundredth | 1,136 | 10 | 38 | 281 | 869 | -7 | 2,327 |

| cores | solver | shards' queries | applying and merging | network and calls | compilers and collectors | other | load generator | idle |
|---|---|---|---|---|---|---|---|---|
| of 32 | 6.6 | 6.2 | 4.7 | 3.7 | 2.3 | 1.7 | 1.5 | 5.1 |

- **The machine is busy, so each plan must do less.** Three quarters of a wait is the queue, and the mean wait is 80 over the plans a second.
- **The solver is now the largest part:** 85 core-ms a plan, where earlier studies calculated a floor of 7. The shards' queries take 80, against a calculated 18 for five groups.
- **The tail is solving, and no longer rounds.** The slowest hundredth solve for 800 to 870 ms, against 650 to 690 in 0.8.0's quiet runs, in half the rounds. They are mostly of the classes `include`, `no-giants`, `list` and `on-top`. They have not been profiled.
- **The limit,** with those two floors and today's ingest, is about 900 plans a second on the 23 cores that are left, if calls cost nothing. That would be a mean wait of 0.09 s.

## With a cheaper bound, bitmaps in the cache, and ticks

The set-up is the same, and each build's three runs alternated with the other's. No answer was compared with greedy in these two tables, and no promise was broken.

| 200M wide pairs, seed 20613 | `d6ec790f`, as above | `2f784385` |
|---|---|---|
| p99 wait, s | 1.99, 1.47, 1.54 | 1.03, 1.12, 1.04 |
| plans a second | 77, 100, 97 | 128, 125, 130 |
| mean wait for the sizes, ms | 67, 34, 59 | 150, 164, 131 |

The wait for a tick mostly takes the place of waiting in the queue. It will be a floor once the queue is shorter, unless ticks shorten with it as they are meant to.

In the next runs the host's other tenants held the cores back for 1,906, 357, 129, 28, 11 and 1 core-seconds, in the order run. **That favours the new build in each pair,** and only the last pair is quiet.

| 200M pairs, seed 20877: p99 in s, and plans a second | 0.8.0 | `e214be53` |
|---|---|---|
| wide, every target new | 3.3, 37; 3.0, 48; 2.1, 62 | 5.2, 32; 1.5, 92; 1.1, 118 |
| deep | 2.3, 68; 1.6, 86; 1.5, 96 | 1.5, 100; 1.1, 115; 0.94, 141 |
| wide, 800 planners | 102, 11; 36, 41; 21, 45 | 14, 64; 12, 88; 8.2, 115 |
| their refusals | 1,684; 124; 0 | 0; 40; 0 |

The worst new run, with every target new, waited 685 ms for the sizes. The 40 refusals came with waits of at most 13 s, far under the timeout, and have not been explained.

### With answers checked

The command is the first one above, with the seed 21559. The host held the cores back for 103, 36, 6, 2, 1 and 8 core-seconds. No run had a refusal or a broken promise.

| | 0.8.0 | `3836ae34` |
|---|---|---|
| p99 wait, s | 3.29, 3.22, 3.04 | 1.66, 1.45, 1.56 |
| the same, weighted by time | 3.5, 3.5, 3.5 | 2.6, 2.3, 2.7 |
| median wait, s | 1.91, 1.73, 1.65 | 0.78, 0.70, 0.76 |
| plans a second | 41, 46, 47 | 98, 109, 100 |
| core-ms a plan, less ingest | 362, 380, 377 | 182, 170, 172 |
| rounds at the p99 | 14, 14, 14 | 7, 7, 8 |
| cores of ingest alone | 9.4, 8.0, 7.5 | 7.1, 6.8, 7.9 |
| worst quality, of 595 to 832 answers a run | 98.8%, 98.4%, 98.7% | 98.3%, 98.4%, 98.8% |

By medians that is 2.2 times the plans, at 0.48 of the p99. The aim of half the p99 is met, and that of 2.5 times the plans is not.

| ms, in the last run | queue | snapshot | sizes | shards | solving | rest | all |
|---|---|---|---|---|---|---|---|
| mean plan | 453 | 11 | 178 | 67 | 77 | 10 | 797 |
| slowest hundredth | 465 | 12 | 188 | 231 | 1,266 | 130 | 2,293 |

| cores | solver | shards' queries | applying and merging | network and calls | compilers and collectors | other | load generator | idle |
|---|---|---|---|---|---|---|---|---|
| of 32 | 7.0 | 6.4 | 4.2 | 3.4 | 2.2 | 1.9 | 1.5 | 5.2 |

**The tail is still solving.** On this seed the slowest hundredth, mostly `include` and `no-giants`, solve for over 1.2 s, which is longer than 0.8.0's slowest. The solver costs 70 core-ms a plan here, against 45 in the first table of this section.

So `2f784385` and `3836ae34` ran alternately on this seed. They gave 109, 59 (on a busy host) and 109 plans a second, against 105, 89 and 125, so the lower rate is the seed's.
**But the slowest hundredth solved for 550 to 710 ms before, and 890 to 1,330 after,** and only the later build has `include` and `no-giants` among them. A change between the two made those plans dearer.
The suspects are [following a crowd at once](tail-of-dear-plans.md), and counting copies once for the dual bound (`57ed22c2`). They were not timed apart, but [a profile showed the second](dearest-plans.md#the-tail-of-solving).

## With a shorter tail, and the planner as it is frozen

The command is the first one above, with the seed 31559. No run had a refusal or a broken promise, and none was repeated. **Only the third pair had a quiet host.**

| 200M wide pairs | 0.8.0 | `51b4c8aa` |
|---|---|---|
| core-seconds that the host held back | 500, 515, 1 | 900, 183, 1 |
| p99 wait, s | 3.97, 3.50, 3.12 | **4.10,** 1.06, 0.97 |
| median wait, s | 2.25, 1.89, 1.75 | 2.07, 0.64, 0.58 |
| longest wait, s | 5.0, 4.1, 4.1 | 4.6, 1.3, 1.3 |
| plans a second | 35, 42, 44 | **39,** 125, 136 |
| core-ms a plan, less ingest | 369, 369, 390 | 260, 141, 134 |
| rounds at the p99 | 15, 14, 14 | 7, 6, 6 |
| cores of ingest alone | 9.6, 8.3, 8.0 | 9.0, 6.7, 6.6 |
| worst quality, of 596 to 1,035 answers a run | 98.7%, 98.7%, 98.2% | 98.2%, 98.2%, 98.5% |

By medians, and in the quiet pair, that is 3.0 times the plans at 0.3 of the p99. The first new run was no better than 0.8.0's. Its plans waited 711 ms for the sizes, and five cores were neither ours nor idle. So the host is the likely cause, but that is not shown.

| ms, in the last run | queue | snapshot | sizes | shards | solving | rest | all |
|---|---|---|---|---|---|---|---|
| mean plan | 318 | 10 | 141 | 52 | 57 | 12 | 590 |
| slowest hundredth | 529 | 12 | 153 | 125 | 240 | 10 | 1,069 |

| cores | solver | shards' queries | applying and merging | network and calls | compilers and collectors | other | load generator | idle |
|---|---|---|---|---|---|---|---|---|
| of 32 | 6.8 | 6.8 | 3.5 | 3.7 | 2.1 | 1.9 | 1.5 | 5.4 |

**What stands in the way of 0.5 s is now the mean plan's CPU.** The p99 is under twice the mean wait, which is 80 over the plans a second. With no idle core, today's work would give about 175 a second, and the goal needs 270.

The crowd's data ran with the seed 31477 and a warm-up of 30 s. The newer benchmark drove both clusters, and no answer was compared with greedy.

| 200M pairs of `crowd` | 0.8.0 | `0aa5e9e3` |
|---|---|---|
| core-seconds that the host held back | 162, 10, 1 | 28, 0, 0 |
| p99 wait, s | 11.1, 8.1, 7.6 | 6.1, 3.8, 4.9 |
| median wait, s | 3.5, 2.5, 2.3 | 1.9, 1.7, 1.6 |
| plans a second | 20, 28, 31 | 37, 47, 44 |
| rounds at the p99 | 22, 21, 21 | 22, 22, 22 |

That is 1.5 times the plans. The goals of twice the plans and 12 rounds are missed, and the slowest hundredth still solve for about 2 s.

## 2B pairs

```sh
./reach up --dir D --nodes 24 --shards 600 --pin-seconds 60
data="--dir D --shape wide --pairs 2B --seed 41101"
./reach bench $data --phases load,plan --warmup 25 --seconds 20 --ingest-alone 5
./reach bench $data --phases plan --mix new-targets --warmup 4 --seconds 12 --ingest-alone 0
```

The builds alternated on wide, deep and wide data, with the seeds 41101, 41102 and 41103. The newer benchmark drove both. The host was quiet, no run had a refusal or a broken promise, and none was repeated.

| 2B pairs | wide, 0.8.0 | wide, `a8670686` | deep, 0.8.0 | deep, `a8670686` |
|---|---|---|---|---|
| core-seconds that the host held back | 9, 4 | 9, 6 | 7 | 13 |
| plans a second | 24.5, 26.5 | 46.0, 45.8 | 29.6 | 50.7 |
| p99 wait, s | 6.2, 5.0 | 3.8, 3.1 | 4.0 | 2.7 |
| median wait, s | 3.2, 2.9 | 1.6, 1.8 | 2.6 | 1.5 |
| longest wait since the load, s | 9.1, 7.1 | 8.2, 6.6 | 22.9 | 16.8 |
| core-ms a plan, less ingest | 680, 628 | 324, 386 | 581 | 334 |
| rounds at the p99 | 7, 9 | 8, 7 | 11 | 10 |
| pairs scanned: mean | 25M, 23M | 16M, 16M | 13M | 11M |
| the same, in the slowest hundredth | 91M, 171M | 223M, 155M | 71M | 50M |
| ingest, pairs a second | 1.99M, 1.92M | **1.78M,** 1.98M | 1.99M | 1.95M |
| p99 of acknowledgements, s | 1.8, 1.0 | **4.1,** 1.1 | 0.35 | 0.94 |
| cores of ingest alone | 11.7, 11.2 | 12.3, 9.4 | 9.5 | 9.2 |
| load, pairs a second | 7.0M, 7.3M | 7.3M, 7.0M | 7.5M | 7.5M |
| bytes a pair and replica | 4.7, 5.0 | 5.0, 5.2 | 4.9 | 5.1 |
| every target new: plans a second | 8.6, 7.8 | 18.8, 19.2 | 30.9 | **31.3** |
| its p99, s | 16.0, 16.4 | 6.9, 7.1 | 3.9 | **6.8** |
| its longest wait, s | 16.4, 17.3 | 7.2, 7.5 | 4.1 | **15.3** |
| its pairs scanned: mean | 79M, 87M | 58M, 58M | 22M | 22M |

In the last run, 32 answers of each mix were compared with exact greedy. The worst kept 98.6% of it, and the worst reach was 0.4% off.

- **Wide data gives 1.8 times the plans, where the aim was 3.** The gain at 200M pairs came from rounds and solving. Here the rounds were already few, and a plan scans 16M pairs, a third fewer than before and three times as many as at 200M. The slowest hundredth wait 1.7 to 2.3 s for the shards, and solve for under 0.2 s.
- **Ingest takes 9 to 12 cores, against 7 at 200M.** The window begins 25 s after the load, so that may include the load's last merges.
- **New targets on deep data gain nothing, and their tail is worse** in this one run. It was not traced, nor were the slow acknowledgements of the first wide run.

| ms, in the last run of each shape | queue | snapshot | sizes | shards | solving | rest | all |
|---|---|---|---|---|---|---|---|
| wide, mean plan | 1,009 | 13 | 375 | 245 | 82 | 67 | 1,793 |
| wide, slowest hundredth | 1,003 | 12 | 379 | 1,733 | 186 | 77 | 3,390 |
| deep, mean plan | 969 | 13 | 273 | 159 | 155 | 7 | 1,574 |
| deep, slowest hundredth | 1,327 | 16 | 265 | 847 | 1,646 | 27 | 4,127 |

## Cold nodes on two cores

**Three new nodes that share two cores are slower than 0.8.0's until they are warm.** These runs were on a busy machine, without the ahead-of-time cache.

| | 0.8.0 | `a8670686` |
|---|---|---|
| core-seconds to load 10M wide pairs, alternately | 58, 65, 63 | 83, 68, 92 |
| longest wait of the first plans, s, on 200,000 pairs with ten batches a second | 4.8 | 13.9, 12.0 |

`BenchIT` runs the second row's command. On two cores it failed twice, with waits of 17 and 24 s, because no plan ended in its window.
Many threads' stacks were then in the vector loops, so the likely cause is the Vector API before it is compiled. That was not shown. Loads of 2B pairs on 32 cores took 4% to 11% less CPU than 0.8.0's.

At `74b2465f`, which has the cache and keeps a starting node with few cores to the scalar loops, the second row's waits were 4.2 and 3.8 s, against 0.8.0's 2.5 and 7.0 in alternating runs. So that gap is gone. The load was not timed again.

## Every other shape

The commands are those for 2B pairs, with 200M pairs, windows of 15 and 10 s, and the seeds 41301 to 41307 in the table's order. Each build ran once on each shape, alternately, and only the newer has the ahead-of-time cache.
No run had a refusal or a broken promise, and none was repeated. Each cell gives 0.8.0, and then `74b2465f`.

| | deep | gentle | flat | small | sparse | like | crowd |
|---|---|---|---|---|---|---|---|
| core-seconds that the host held back | 37, 212 | 20, 53 | 15, 27 | 4, 7 | 15, 253 | 141, 103 | 98, 131 |
| plans a second | 89, 102 | 65, 84 | 52, 60 | 80, 194 | 43, 97 | 62, 139 | 32, 35 |
| their ratio | **1.15** | 1.29 | **1.15** | 2.4 | 2.2 | 2.3 | 1.1 |
| p99 wait, s | 1.5, 1.3 | 2.7, 2.1 | 3.1, 3.1 | 2.1, 0.69 | 3.1, 1.7 | 2.8, 1.0 | 8.1, 6.8 |
| median wait, s | 0.88, 0.79 | 1.2, 0.89 | 1.5, 1.2 | 0.98, 0.41 | 1.8, 0.79 | 1.2, 0.57 | 2.6, 2.0 |
| longest wait since the load, s | 3.4, 6.2 | 10.1, 6.0 | 5.4, 6.1 | 7.4, 6.0 | 5.5, 4.2 | 6.5, 6.8 | 10.9, 8.2 |
| core-ms a plan, with ingest | 267, 228 | 382, 275 | 471, 415 | 309, 126 | 577, 243 | 391, 167 | 681, 617 |
| rounds at the p99 | 9, 9 | 10, 9 | 10, 11 | 14, 5 | 17, 5 | 16, 5 | 20, 20 |
| mean pairs scanned, millions | 3.4, 3.3 | 4.5, 4.0 | 5.7, 6.0 | 7.4, 3.0 | 11.7, 6.5 | 9.0, 3.5 | 6.0, 5.6 |
| mean wait for the sizes, ms | 56, 190 | 28, 207 | 36, 214 | 46, 91 | 54, 222 | 74, 181 | 27, 191 |
| p99 of acknowledgements, ms | 306, 374 | 240, 451 | 255, 275 | 240, 466 | 256, 713 | 746, 287 | 286, 300 |
| core-seconds to load | 702, 608 | 518, 574 | 533, 578 | 565, 611 | 596, 643 | 589, 636 | 489, 600 |
| every target new: plans a second | 139, 138 | 69, 99 | 86, 111 | 77, 140 | 41, 75 | 67, 118 | 66, 92 |
| their ratio | **1.0** | 1.4 | 1.3 | 1.8 | 1.8 | 1.8 | 1.4 |
| its p99, s | 1.1, 1.1 | 2.2, 1.5 | 2.0, 1.5 | 1.7, 0.92 | 3.0, 1.6 | 2.1, 1.1 | 3.0, 2.8 |
| worst quality of `74b2465f`, of 32 answers a mix | 99.0% | 97.8% | 99.0% | 99.0% | 99.0% | 98.2% | 99.4% |

- **Data with long rows gains little, and the bold ratios miss the aim of 1.25.** Deep, gentle, flat and crowd have 1,000 segments a household or more, and their rounds and scanned pairs are about what they were. That is the data most like production's. The host was busier in the deep run of the new build, and an earlier quiet pair gave 1.5.
- **Short rows give over twice the plans,** in a third of the rounds at the p99.
- **A load of 200M pairs takes 8% to 23% more CPU** on six shapes of seven, though loads of 2B took less. Compiling is a suspect. It was not traced.

### The peers

`./reach bench peers --shape wide --pairs 2B --seed 41103 --threads 12` gave 1,253 core-ms a plan for exact greedy, and 403 for theta sketches. Theta's median quality was 99.6%, its worst 8%, and its worst reach error 1,221%.
Reach took 386 on that seed: 0.31 of exact greedy and 0.96 of theta, against goals of 0.05 and 0.25. The deep peers ran beside them, which may have made them dearer, and were cut off after four minutes with no result.

### Other paths

`./reach bench paths` ran last on three of those clusters. Each cell has the median of five calls in ms, for 0.8.0 and then `74b2465f`. The host was busy in the new build's runs on deep and sparse data.

| path | deep | small | sparse |
|---|---|---|---|
| snapshot | 6.39, 11.7 | 11.0, 8.56 | 9.79, 11.8 |
| reach of 300 | 30.6, 29.7 | 32.1, 21.9 | 51.2, 33.0 |
| reach of 3,000 | 30.6, 30.6 | 29.4, 31.8 | 95.0, 77.3 |
| reach of 30,000 | 104, 147 | 96.7, 116 | 178, 157 |
| reach of 100,000 | 239, 321 | 217, 270 | 156, 175 |
| exact reach of 300 | 10.4, 12.1 | 10.4, 13.6 | 19.0, 18.3 |
| exact reach of 3,000 | 19.5, 27.1 | 17.5, 22.0 | 57.0, 53.8 |
| exact reach of 30,000 | 88.6, 128 | 96.4, 94.9 | 117, 127 |
| exact reach of 100,000 | 213, 331 | 225, 233 | 155, 138 |
| plan, k 10 | 62.9, 72.7 | 55.6, 69.6 | 127, 243 |
| plan, k 300 | 63.7, 81.8 | 540, 59.2 | 241, 260 |
| plan, k 3,000 | 187, 341 | 279, 205 | 409, 416 |
| plan, k 10,000 | 367, 633 | 1658, 1256 | 2165, 2310 |
| exact plan, k 300 | 59.4, 65.3 | 577, 49.8 | 266, 248 |
| exact plan, k 3,000 | 170, 299 | 256, 184 | 467, 424 |
| plan from 5,000 | 64.3, 74.5 | 37.4, 34.7 | 209, 96.4 |
| plan from 50,000 | 783, 204 | 117, 98.8 | 243, 153 |
| plan from 100,000 | 282, 261 | 158, 155 | 249, 157 |
| batch of 10 | 26.6, 29.1 | 22.9, 26.6 | 33.5, 34.6 |
| batch of 100 | 23.1, 23.7 | 21.8, 22.7 | 22.6, 33.8 |
| batch of 1,000 | 31.3, 28.1 | 24.0, 24.0 | 27.4, 28.4 |
| batch of 10,000 | 36.8, 30.5 | 27.1, 25.3 | 36.8, 32.4 |
| batch of 100,000 | 65.8, 57.3 | 47.6, 48.7 | 50.2, 62.9 |
| batch of 1M | 277, 293 | 243, 259 | 248, 350 |
| plan pinned before those | 89.9, 214 | 556, 50.2 | 257, 310 |
| plan pinned halfway back | refused, refused | refused, 433 | refused, refused |
| rollout and first plan | 151, 119 | 643, 67.8 | 286, 272 |

The refused pins had probably outlived the clusters' 60 s; the reason was not kept.

**These runs do not show that no call is slower.** A reach of 100,000 segments took 1.1 to 1.3 times as long in all three pairs, a plan of 10 picks 1.2 to 1.9 times, and batches of 10, 100 and 1M rows up to 1.2, 1.5 and 1.4 times. On deep data, large counts and plans took 1.3 to 1.8 times as long, and the pinned plan 2.4. None of that was traced. In the one quiet pair, no call took over 1.31 times as long.

Three alternating runs of `a8670686` on two busy cores, with 10M wide pairs, had no call slower in every pair but the smallest batch, the exact reach of 300 and the plan from 50,000, by about a fifth. There the plan of 10 picks was no slower.

## The release

The command is the first one above, with the seed 41559. The new build had its ahead-of-time cache, which 0.8.0 cannot make. No run had a refusal or a broken promise, and none was repeated.

| 200M wide pairs | 0.8.0 | `61eec897` |
|---|---|---|
| core-seconds that the host held back | **1,287, 1,350,** 29 | 156, 28, 99 |
| p99 wait, s | 7.16, 9.87, 3.04 | 2.34, 1.09, 1.24 |
| median wait, s | 2.60, 5.38, 1.69 | 0.76, 0.62, 0.72 |
| longest wait, s | 8.7, 10.8, 3.5 | 3.0, 2.1, 1.7 |
| plans a second | 25, 14, 47 | 92, 126, 110 |
| core-ms a plan, less ingest | 561, 280, 348 | 176, 146, 152 |
| rounds at the p99 | 14, 14, 14 | 7, 7, 7 |
| p99 of acknowledgements, ms | 849, 927, 239 | **1,576,** 225, 301 |
| cores of ingest alone | 7.5, 13.5, 8.6 | 6.4, 6.0, 6.9 |
| worst quality, of 545 to 1,032 answers a run | 98.3%, 98.3%, 98.2% | 98.8%, 98.3%, 98.3% |
| worst error | 0.27%, 0.28%, 0.28% | 0.56%, 0.69%, 0.61% |

**A ratio of medians would flatter the release,** since the host disturbed two of 0.8.0's runs. The two equally quiet runs give 2.7 times the plans, at 0.36 of the p99. The release's median gives 2.4 times that run's plans, where the aim is 2.5.

## Beside the baseline

**Today's benchmark cannot drive `330a4ddc`:** its client calls `GET /v1/fence`, which the baseline lacks. But the baseline's own benchmark drives both builds, with the data that is now called `classic-wide`.
No quiet machine was free for that, so these runs had two cores of a busy one. **They do not show the gain at the main job's size,** for which the last figures are [those of 0.3.0](figures-0.3.0.md#against-earlier-versions).

```sh
git worktree add ../old 330a4ddc
../old/reach bench --checkout . --dir D --nodes 3 --shards 60 --shape wide --pairs 20M --seed 41401 --planners 8 --ingest 100k \
  --load-senders 4 --warmup 30 --seconds 20 --check-answers 12 --check-seconds 0    # and the same with --checkout ../old
```

| alternately | the baseline | `74b2465f` |
|---|---|---|
| plans a second | 2.5, 1.1, 3.1 | **0.2,** 3.5, 6.6 |
| p99 wait, s | 19.9, 39.1, 4.5 | **39.1,** 8.4, 4.3 |
| refusals of plans | 0, 1, 0 | **4,** 0, 0 |
| ingest, pairs a second | 100k, 93k, 0 | 90k, 103k, 103k |
| core-seconds to load | 77, 78, 64 | 115, 104, 100 |
| worst quality, of 12 answers a run | 98.9%, 99.1%, 99.1% | 99.6%, 99.6%, 99.4% |

In the baseline's third run ingest stalled, so its plans had the cores to themselves. In the release's first, ingest alone took 1.5 of the two cores, and the plans starved. Neither was traced. No promise was broken.

## What the manual gave for earlier releases

These were not measured again for 0.9.0, except as above. Rows that name no commit are of 0.8.0, and the other figures are from before 0.7.0's last changes to the planner. A † marks a run in which other tenants took some of the host's cores.

| pairs | shape | p99 wait, s | median, s | longest, s | plans a second | p99 with every target new, s |
|---|---|---|---|---|---|---|
| 200M | gentle | 2.2 | 0.95 | 15.1 | 78 | 2.1 |
| | flat | 3.1 | 1.5 | 7.5 | 50 | 3.8 |
| | small | 2.8 | 1.3 | 4.1 | 58 | 2.0 |
| 2B | wide | 6.1 | 3.1 | 11.0 | 24 | 10.7 |
| | small | 6.0 | 2.8 | 11.7 | 27 | 19.3 |
| 2B, `d29ef929` | deep | 2.8 | 1.7 | 5.3 | 44 | 4.9 |
| | sparse | 2.9 | 1.6 | 4.7 | 47 | 6.0 |
| 2B, `6408511c` | gentle | 8.7 | 3.1 | 13.6 | 24 | 5.1 |
| | flat | 7.5 | 3.5 | 11.6 | 22 | 9.7 |

### The peers

The goals for a plan's CPU at 2B pairs are a twentieth of exact greedy's and a quarter of theta sketches'. **Only the second is met, and only on deep data.**

The [peers](../docs/benchmark.md#peers) answered 100 questions of the standard mix, with `./reach bench peers --shape wide --pairs 2B --threads 8`. Both shapes ran at once, which may make them dearer.
Reach's figures are of that earlier planner's runs, which had another seed, less what ingest alone takes.

| core-ms a plan | wide | deep |
|---|---|---|
| Reach | 278 | 384 |
| exact lazy greedy | 1,019 | 2,519 |
| theta sketches, lgK 12 | 389 | 6,364 |
| Reach over exact greedy (goal 0.05) | **0.27** | **0.15** |
| Reach over theta sketches (goal 0.25) | **0.71** | 0.06 |
| theta sketches' worst quality | 59% | 29% |
| theta sketches' worst reach error | 116% | 225% |

### Failures at peak

These ran on 200M wide pairs under the full load. [`scripts/measure`](../docs/benchmark.md) plays all but the change of voters, which used `reach voter replace`.

| commit | event | time-weighted p99, s | refusals of plans |
|---|---|---|---|
| `e7e2ac81` | none | 1.3 | 0 |
| | a shard node is paused, slowed or killed | 1.1, 1.0, 1.3 | 0 |
| | a log node | 1.2, 1.8, 1.4 | 0 |
| | a gateway | 2.4, 3.0, 1.5 | 0 |
| | the catalog's leader † | **4.5, 4.6,** 4.2 | 0 |
| | one planner: alone, and beside another token's 64 plans † | 0.8, **2.2** | 0 |
| | every node is killed and started † | **38** | 0 |
| `87da3d64` | none † | 1.9 | 0 |
| | the leader's failure domain of five nodes is lost | 1.8 | 0 |
| | all five voters are replaced † | 2.1 | 0 |
| | a bulk load, which ran at 1.4M pairs a second † | 2.7 | 0 |
| `e214be53` | 800 planners | 14, 12, 8.3 | 0, **40,** 0 |

Bold figures miss their goals. A failure or a bulk load should add at most 3 s, a crowd wait at most 30 s, another token at most double a wait, and a start take 20 s.

Replacing the voters and the bulk load each took 43 s, of which about the first 30 and 20 were measured. A rolling restart under this load has no figure.

### Features

These ran at `87da3d64` † on 2B wide pairs, all under [a rule of expiry](../docs/expiry.md), and while a sweep was under way. The first three rows are of nine calls, one at a time and with no ingest. A plain plan then had a median of 67 ms.

| task | result | goal |
|---|---|---|
| a search of 4M names | median 170 ms, longest **285** | 200 ms |
| a breakdown of a plan of about 300 picks | median 36 ms, longest 64 | the time of one plan |
| a plan with a budget | median 182 ms, longest **757** | the time of three plans |
| `reach describe` of 4M names and prices, under the full load | **31 s** | 20 s |
| the plans' p99 before and during a sweep, under the full load | 3.0 s, 2.8 s | half more at most |
| expiring a thirtieth of the pairs | about 15 minutes, estimated from a tenth of a sample in 87 s | an hour |
