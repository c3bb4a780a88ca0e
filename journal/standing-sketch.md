# Standing sketches

They were built, released in 0.4.0, and [removed](#on-a-cluster-they-lost). Commit `8be7bde` is the last that has them.

## The problem

Every plan read all its columns, rows and counts from the shards: 5.6 rounds and 249 core-ms on wide data, and 10 rounds and 578 on flat.
Most of it was what an earlier plan had read, less the tenth of a percent that changes in a second.

## Measurements

These are single runs of the benchmark's questions in one process, over 4 groups, in thread CPU time. The machine's load average was 45 to 160 on 32
cores, so cache misses were dear, and the shards' figures moved by a quarter between runs. The sketches had 400 MB. Before each measured plan the stores
and the sketches took one scattered batch of 50,000 rows. The solver's figure includes decoding replies, and leaves out upkeep and the network.
Every variant returned the same picks.

**Wide, 1B pairs,** questions 400 to 499. Upkeep is the share of a core at 2M changes a second, without bringing the steps.

| held | solver, ms | shards, ms | together | median | rounds | upkeep | circle followed |
|---|---|---|---|---|---|---|---|
| nothing | 34 | 215 | 249 | 115 | 5.6 | 2% | none |
| the sketch of everyone | 51 | 170 | 221 | 73 | 3.7 | 10% | all, though it needs less |
| and targets' own, within a one-core solver's limit at 20 plans/s | 49 | 161 | 210 | 60 | 4.0 | 21% | a quarter |
| and targets' own, with no limit at 40 plans/s | 54 | 88 | 142 | 63 | 3.3 | 56% | all |

**Flat, 400M pairs,** questions 200 to 259.

| held | solver, ms | shards, ms | together | median | rounds | upkeep |
|---|---|---|---|---|---|---|
| nothing | 182 | 396 | 578 | 210 | 10.1 | 1% |
| within a one-core solver's limit at 5 plans/s | 166 | 350 | 516 | 182 | 9.1 | 5% |
| all that fits, with no limit (an earlier build of the store) | 244 | 103 | 347 | 188 | 4.0 | 47% |

**Every target new,** on the wide data: 457 ms with sketches and 458 without. No sketch is made for a target that is used once.

**Cold.** The first 100 wide plans took 238 to 279 ms with sketches and 273 without. The first 100 flat ones took 499 against 592.

## Against the roofline

A wide plan handles about 1.3M sampled pairs and a flat one 10M or more. Greedy's inner loop takes 1.2 ns a pair here, and a pair is also unpacked, masked,
numbered and copied, so the floor is about 7 ms on wide data and 50 on flat. **The aims of 15 and 60 ms for a warm plan are missed.** Wide plans that needed
no round took 36 ms, and only one in ten needed none.

- **Flat plans are the planner's own work.** Counting rows is 32% of the solver's time, greedy 14%, unpacking 9% and comparing columns 8%.
- **Wide plans wait for memory.** Turning slots into a sample's numbers is a quarter of the solver's time, most of it in deep, sparse samples.
  So a solver spends more on a plan from its sketch than on one from the shards' compact replies.
- **Some reads are too deep to hold.** Small `k`, narrow pools and the check of a close first pick sample a tenth of the households or more.
- **A target repays its sketch from its third use,** and each `k` wants another depth. After 400 questions most targets had had only a few.

## What each change gained

The first three rows are from 200M pairs in the earlier store, with no changes arriving.

| change | gain |
|---|---|
| Cells and rows behind `Source`, as plain arrays in 600 MB | Wide 166 to 120 ms, and flat 493 to 280. But the solver's own part rose from 37 to 67 ms on wide data. |
| Pages share one table of households, so a sample numbers them without searching | That part fell to 45 ms, with a third less memory. |
| The size table marks its 60,000 largest segments | The survey fell from 15 to 5 ms on wide data, and from 17 to 6 on flat. Plans without sketches gain too. |
| Cells and rows packed as gaps | On flat data the shards' part fell from 111 to 58 ms in the same 400 MB, and the solver's rose from 154 to 198. Wide data gained little. |
| Changes applied in batches whose cache misses overlap, behind Bloom filters | Upkeep fell from 794 to 263 ns a change on wide data, and from 690 to 237 on flat. |
| Numbering a column in three simple loops | 47 to 42 ms at the solver, for wide plans with no target. |
| Depths chosen by what they save, within a share of the processor | From 56% of a core to 21%, for about half of the gain. |

## What lost, and wrong guesses

- **Keeping every depth that was used lately** (`092ab8b`). The guess was 60 ns a change. It was 700, since each change reaches several sketches through six
  dependent cache misses. That is more than a core at 2M changes a second.
- **Copying a sketch on the stream's thread** whenever it got shallower or crowded (`092ab8b`). Every query would wait for the copy. It is now cut in place, or made anew by a plan.
- **Saving less of a screen's sums between pages.** 161 ms against 171, while the shards' unchanged part moved by as much. It was not committed.
- **Comparing with the shards in the same run.** The second asking finds the stores' caches warm, and looked up to twice as cheap. The tables compare separate runs.

## The first decision

Keep the sketch of everyone, and targets' own sketches: they lower the usual mix's cost, and cost nothing when every target is new.
Hold upkeep to about 15% of each core. On a one-core solver at 2M changes a second, the gain is then about what the upkeep costs, but it comes off the shards and halves
the median. A few solvers with several cores gain far more than many with one, since each pays the upkeep once and warms sooner.

Not built:

- **Routing a target to the solver that holds it.** It would warm sketches sooner and spread their memory. But a narrow target needs most of the circle's changes, which a
  one-core solver cannot afford however few targets it holds. Steps filtered by target at the shards would have to come first.
- **Cutting only the touched cells at a narrow step.** A narrow step also hides new households, so the whole sketch is cut.
- **Waiting for another plan's fill.** Two plans that miss the same cell at once both read it. Only a sketch's members are read by one at a time.

## On a cluster they lost

The figures above left out the stream, the collector and the network. The shards have since gained [a cache that outlives snapshots](live-reads.md#the-cache), which does much of the same job. So we ran
80 planners with 2M changes a second on 24 nodes and 32 cores, with the sketches on and off. Each row is one run of 15 or 20 s, after 40 or 60 s of warm-up, with 8 plans at once in each of three gateways.

| data | sketches | plans/s | p99, s | reads with no round | cores: shards' queries, solvers, stream | wait for sizes, ms |
|---|---|---|---|---|---|---|
| 200M wide | none | **63** | **2.9** | | 9.5, 3.6, 0.3 | 100 |
| | as released; the host was busy | 49 | 4.1 | 29% | 6.4, 3.9, 0.9 | 438 |
| | no limit on upkeep | 58 | 3.6 | 33% | 6.3, 4.2, 1.5 | 330 |
| | that, and nine times the memory | 50 | 3.2 | 33% | 5.9, 4.0, 1.6 | 577 |
| 200M deep | none | **55** | **3.9** | | 5.6, 6.1, under 0.3 | 69 |
| | as released | 47 | 4.2 | 19% | 4.6, 5.8, 0.9 | 173 |
| | no limit on upkeep | 47 | 4.0 | 24% | 4.2, 5.6, 1.1 | 299 |
| | that, and nine times the memory | 31 | 6.0 | 39% | 2.6, 4.4, 2.2 | 742 |
| 2B wide | none | 37 | **4.5** | | 11.9, 2.6, 0.3 | 205 |
| | only the sketch of everyone | 37 | 5.1 | 33% | 10.2, 3.0, 0.3 | 294 |

Two earlier pairs of runs on each shape of 200M, with 16 plans at once, had the same order of p99: 4.6 to 5.6 s with sketches, and 3.6 to 3.9 s without. On [98 one-core machines](cluster-runs.md#tried-and-not-kept) they made no difference to the plans a second.
The run of all sketches on 2B pairs was lost, because ingest had stopped, probably on a full disk. Without ingest, and with every depth followed, it gave 76 plans a second, and the shards still spent 200 core-ms on each.

- **They serve the cheap reads.** The dear ones are [narrow targets'](narrow-targets.md), which need most of the circle. That is too many changes to follow, and too many targets to hold.
- **Every solver pays for every change,** and each warms its own copy. A shard's cache pays only for its own group, and grows with the machines.
- **A warm plan is not cheap.** The prototype's 10 to 14 ms had columns ready in plain arrays, and no changes. Here unpacking, undoing and numbering them cost the solver as much as decoding a reply.

**So they are gone,** with the pairs in the stream: 4,200 lines with their tests. Their memory went to running plans, and the shards' caches grew. Every plan again needs every group, which is a simpler promise.

What we gave up: small data with little ingest gained from them. The fault harness now gets [three tenths fewer plans](fault-tests.md#the-long-waits) on the same number of cores. And at 3 trillion pairs, a plan without a target needs so little of the circle that upkeep would be nearly free. A solver with tens of GB might then
spare the shards' disks many reads. We could not measure that, and it is the reason to look at `8be7bde` again.

## The first prototype

An earlier attempt held one plain sample with no shortlist, at 8 bytes a pair. It was rejected, as it cost twice as much as gathering on deep data and could not serve small targets.
Other entries use its data and conditions.

Commit `4fe5b01` has the prototypes, run as `reach.density.Alternatives DIR SHAPE PAIRS HOUSEHOLDS`. `Standing` holds a
sample as plain arrays, by row and by segment: 8 bytes a pair. A plan runs lazy greedy on as many of its households as
give 40,000 covered ones, and counts the picks on up to 194,000, which is what the product picks, validates and reports on.

| data | standing sample | memory | the product's store, as one group |
|---|---|---|---|
| wide | 3M households, as a tenth of 2B pairs would be | 1.7 GB | the same 200M pairs |
| deep | 60,000 households | 1.9 GB | 1.5M households, 5B pairs, which include those |

The comparison favours the prototype. It is told the plan's reach beforehand, is handed its pool ready-made, and has no
snapshots, deltas or checks. Each figure is a mean over the benchmark's first 100 questions, in thread CPU time, from one
run at a load average of 60 to 300 on 32 cores. The planner was a few commits older than the one named. Quality is the
picks' exact reach over that of the product's picks.

| class | wide: gather ms | standing ms | quality | deep: gather ms | standing ms | quality |
|---|---|---|---|---|---|---|
| all | 53 | 20 | 99.5% | 158 | 1,487 | 99.5% |
| no-giants | 71 | 10 | 99.6% | 207 | 682 | 101% |
| broad-prefix | 71 | 3.6 | 99.7% | 412 | 128 | 100% |
| narrow-prefix | 88 | 3.9 | 99.7% | 468 | 146 | 99.6% |
| list | 25 | 2.9 | 99.9% | 117 | 4.5 | 100% |
| include | 51 | 9.8 | 99.8% | 201 | 571 | 101% |
| target-30% | 152 | 38 | 99.8% | 484 | 2,966 | 94.6% |
| target-3% | 226 | 149 | 100% | 613 | 2,234 | 81% |
| target-0.3% | 61 | 116 | 100% | 513 | 265 | 49% |
| target-0.01% | 11 | 76 | 99.6% | 77 | 4.4 | 3.9% |
| on-top | 100 | 13 | 99.5% | 622 | 525 | 99.7% |
| near-equal | 74 | 2.0 | 98.4% | 149 | 1.8 | 94.0% |
| the mix | 83 | 31 | 99.6% | 341 | 737 | 90.7% |

On wide data the sample was the whole store, so its quality for small targets says nothing about larger data. On deep
data, millions of segments have a stale gain above the last pick's, and lazy greedy must look at each. A shortlist would
cure that here too; it was not tried.
