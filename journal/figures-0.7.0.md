# Figures on the way to 0.7.0

## The challenge and one order of arrival

These are without bands. "0.7.0" is a build from before the one loop.

One virtual machine with 32 cores of an AMD EPYC and 128 GB ran 24 nodes, the load generator, 80 planners who ask back to back, and 2M changes a second. It ran 0.6.0 and 0.7.0 in turn,
three times each, on 200M pairs loaded afresh. Each cell gives the three runs in order.

```sh
./reach bench --checkout CHECKOUT --dir /tmp/b --nodes 24 --shards 600 --shape wide --pairs 200M --seed 9130 \
  --warmup 40 --seconds 25 --ingest-alone 5 --check-answers 100 --check-seconds 0
# deep: seed 9128, and 200 answers. gentle: seed 9129, a warm-up of 30 s and a window of 20 s.
```

| data | release | p99 wait, s | median, s | longest from the end of the load, s | plans a second | core-ms a plan, with ingest | refusals | worst quality |
|---|---|---|---|---|---|---|---|---|
| wide | 0.6.0 | 8.2, 6.4, 6.2 | 2.5, 2.6, 2.6 | 11.7, 13.5, 9.2 | 30, 28, 29 | 846, 904, 876 | 0 | 98.5% |
| | 0.7.0 | **2.9, 2.8, 2.6** | 1.6, 1.6, 1.6 | 8.0, 7.1, 7.4 | 47, 48, 50 | 538, 530, 509 | 0 | 98.8% |
| deep | 0.6.0 | 53, 24, 7.3 | 15.6, 5.8, 2.6 | 54, 59, 12.6 | 5, 13, 28 | 3,842, 1,812, 892 | 9, 2, 0 | 98.9% |
| | 0.7.0 | **5.6, 9.3, 3.0** | 2.2, 6.0, 1.8 | 8.3, 16.8, 6.6 | 35, 13, 43 | 683, 1,647, 580 | 0 | 99.0% |
| gentle | 0.6.0 | 65, 64, 65 | 3.0, 2.6, 2.2 | 90, 90, 106 | 19, 20, 23 | 1,373, 1,306, 1,140 | 35, 32, 38 | 99.1% |
| | 0.7.0 | **4.7, 4.2, 4.2** | 2.1, 1.8, 1.9 | 14.6, 12.3, 12.0 | 36, 42, 41 | 694, 602, 615 | 0 | 98.9% |

No run broke a promise. The host was busy during the first two pairs of runs on deep data. 0.7.0's acknowledgements had a p99 of about 0.2 s, or up to 0.7 s on the busy host, and no node passed 3.2 GiB.

## The one loop, with cheaper reads and ingest

The same set-up, with bands, which make plans dearer. The builds ran in turn. The host was busy during the runs on small data.

| data | build | p99 wait, s | longest, s | plans a second | cores for ingest alone | acknowledgement p99, ms | longest pinned repeat, s |
|---|---|---|---|---|---|---|---|
| wide, seed 9154 | `7ed9ce7c` | 3.3, 2.7, 2.7 | 7.8, 7.2, 6.5 | 42, 51, 51 | 10.7, 8.6, 10.3 | 210, 198, 171 | 6.1, 7.2, 6.2 |
| | `d1030254` | 1.5, 1.4, 1.6 | 3.3, 3.3, 2.9 | 91, 96, 83 | 8.5, 8.5, 9.5 | 229, 208, 228 | 4.0, 4.0, 3.8 |
| small, seed 9151 | `7ed9ce7c` | 6.7, 4.3, 4.8 | 25, 15, 23 | 27, 31, 40 | 11.3, 10.2, 9.3 | 335, 273, 241 | 9.1, 8.5, 8.3 |
| | `50cb6d29` | 2.4, 1.9, 1.6 | 9.2, 8.9, 6.9 | 62, 76, 88 | 9.1, 7.3, 7.7 | 738, 308, 271 | 5.3, 4.5, 2.9 |

On wide data the gain in ingest is within the noise. Both builds left 5.2 to 5.4 cores idle while plans queued. One untested guess is the kernel, which stops searching for an idle core at about 85% load.

## Two billion pairs, priced plans and 200 groups

Single runs on 32 cores, with 80 planners and 2M changes a second. The second build [asks for less](asking-for-less.md).

| 2B pairs | `d29ef929`: p99, longest, s | plans/s | `e7e2ac81`: p99, longest, s | plans/s |
|---|---|---|---|---|
| wide | 19.3, **41.0,** with two refusals | 23 | 2.1, 5.0 | 63 |
| small | 8.0, **39.3,** with one refusal | 24 | 5.9, 26.2 | 35 |
| flat | 22.7, 26.2 | 8.5 | 7.0, 11.6 | 21 |

Part of that gain came from skipping races, which [lost the 95%](bugs/resold-families-are-missed.md) on some catalogs and was then narrowed. The narrower rule has not run at this size.

On 200M wide pairs, `e7e2ac81` answered 47 priced plans a second, with a p99 of 4.5 s, and took the rate card in 11 s.

**With `--groups 200` on the 24 nodes it answered 13 plans a second, with a p99 of 7.3 s.** A plan waited 5.5 s for its gateway's sizes, and ingest alone took 13 cores. The cause was not found.
One thread on each relay reads the steps of all its 40 replicas, which is where I would look first.

## 200M pairs, after the work on scale

The builds ran in turn on wide data with seed 9355. The host was busy during the first run.

| | p99, s | plans/s | core-ms a plan, with ingest |
|---|---|---|---|
| `d29ef929` | 1.78, 1.13, 1.30 | 76, 119, 109 | 316, 209, 229 |
| `0066a55a` | 1.20, 1.19, 1.08 | 115, 117, 127 | 216, 213, 197 |

**That is no measurable gain.** `d29ef929` had given 1.5 s on another host and seed, so the manual's figure fell mostly by chance.

## The hard shapes, features and more failures

[The manual](../docs/performance.md) has these runs' main figures. Each ran once.

- **Small data at 2B pairs came within 0.3 s of the limit of 30 s** at `6408511c`. The slowest hundredth took 23.5 s: 9.1 in the queue, 5.4 at the shards and 8.2 solving, in 11 rounds.
  Ingest fell to 1.78M changes a second, and acknowledgements had a p99 of 5.1 s. The machine's cores waited 233 s for the host's, against 5 s for flat data and 4 for gentle. That may not be the whole cause, since `e7e2ac81` took 26 s.
- The runs of features, voters and the bulk load also waited 220 to 245 s each for the host.
- The sweep's progress was read from an exact breakdown of the 1,000 largest segments. Their due pairs fell from 22.44M to 21.35M in 43 s, and to 20.13M in 87 s.
- The nine plans, their breakdowns and their plans with a budget took, in ms: 82, 44, 757; 64, 57, 188; 67, 32, 96; 93, 24, 241; 50, 64, 121; 67, 28, 181; 56, 36, 298; 78, 52, 182; 56, 27, 173.
- At 200M pairs exact greedy took 142 core-ms on wide data and 517 on deep. Theta sketches took 182 and 1,901.

Two attempts gave no figures. A rolling restart of 24 nodes under full load had not ended when the run's limit of 400 s, which it shared with the bulk load, stopped it.
All six shapes at 200M pairs and a crowd of 800 were run on `cf9c1f52`, which could not found a cluster. `8a320fbf` mended that. Starting one small cluster first would have shown it.

## Against the baseline

[The baseline](00-baseline.md) was not run again. Its figures are of the easier classic workload, on the same kind of machine, with the same nodes, planners and ingest.

| 200M wide pairs, three runs | p99, s | plans/s | acknowledgement p99, s |
|---|---|---|---|
| baseline | 19 to 28 | 4 to 11 | 1.8 to 2.8 |
| `0066a55a` | 1.1 to 1.2 | 115 to 127 | 0.21 at most |
