# The solver on live data

## The problem

[A cluster](figures-0.9.0.md) spent 85 core-ms a plan on the solver's threads, where [a study](solver-trims.md) had found 21 to 31. The slowest hundredth solved for 870 ms. The aim was 20 ms, and no plan over 150.
**Neither is met:** a busy machine now takes about 34 ms, and 225 in the slowest hundredth.

A profile of six nodes on five cores, with 200M wide pairs, showed why the figures differed.

- **An eighth of those threads' time parses batches,** at 300,000 changes a second. At 2M it should be about one core (calculated).
- **Challenges took 35% of the solver's time, and 46% after 60M live changes.** The dual bound took up to 210 ms. Where it failed, regrowth took 100 to 150 ms more, and found nothing in 300 plans.
- **A cluster has one seed,** and the study had one for each question. This seed's sample had about 1% too many pairs. That used up most of the bound's 1.5% in plan after plan.
- **The machine was slower than the study's unit costs.** With its other cores busy, any pass over columns took 1.1 to 2.9 ns a pair, and a plain copy 1.1. One build took 28 and 39 ms a plan, minutes apart.

My first suspects were wrong. The pool and its sizes took 6%, prefixes 2%, and code that was not yet optimised 4%.

## How it was measured

The replies of five groups were recorded, after 60M live changes on wide data and 40M on the others. They were replayed with a gateway's dictionary, numbering and JVM options.
Each build had its own class loader in one process, and they took the plans in turns. Times are thread CPU on a Xeon whose other cores were busy, so compare only within a row.
The tool is `1042547e`, which is in the history.

## The dual bound

Two thirds or more of the households end with a price of 0, and they have most of the pairs. So those that two picks hold are left out from the start. The bound stays true, as it is for any prices.
Shorter columns also allow longer steps, which halves the passes. These are the 186 lists of 300 plans.

| | cleared | M pairs gone through: mean, most |
|---|---|---|
| before | 130 | 10.3, 109 |
| weights scaled so that the draft's households count as 1 | 150 | 10.2, 109 |
| the same, with up to 200 passes | 176 | 14.7, 157 |
| households of two picks left out, with the weights as they were | 147 | 1.7, 7 |
| both | 170 | 1.6, 8 |
| both, with price steps of 50 in 256 for 76 | 172 | 1.8, 9 |
| both, with price steps of 100 | 128 | 1.7, 8 |
| both, but only households of three picks | 172 | 2.4, 13 |
| the same, with the steps of the whole columns | 150 | 3.7, 23 |
| both, and no move of a share by under 2.5% | 163 | 1.6, 7 |

Both were chosen, with price steps of 56, which is further from where they fail to settle.

**This changes some answers,** since a cleared plan is not followed. Of 400 plans on the seed that it was tuned on, 8 had other picks, with at least 99.4% of their earlier reach, and 152 were proved for 160.
Of 500 on a new seed, none had other picks. The scaling also tightens the gate where a sample has too few pairs. `WorkTest`'s standard plans on `crowd` now scan 5% more, and those on `wide` and `sparse` a fifth less.

On 51 random catalogs that hide a family among falling sizes, 3 of 306 plans changed, and the worst had 99.7% of greedy's reach before and after. So few of them can have been near the gate's limit.

## What each change gains

Cells are ms a plan, before and after that change. None but the first changed an answer.

| | wide | deep | crowd |
|---|---|---|---|
| the dual bound | 69.6, 38.7 | 81.5, 78.8 | 189, 182 |
| A screen's long rows go into buckets in runs, and its loop has no branch. | 39.7, 39.3 | 49.2, 46.5 | 148, 131 |
| A suspect is noted once for each block. | | 37.0, 36.7 | 99, 91 |
| A pool's largest are found without a pass over all numbers. | 28.9, 27.5 | | |
| A short column is scored only at its own blocks. | 27.5, 27.0 | | |
| loops in place of streams, which took 8% | 32.7, 31.5 | 52.8, 49.6 | 132, 125 |
| A regrown plan is counted, and not taken back. | 31.5, 30.8 | 49.6, 47.6 | 125, 123 |
| The last chunk of names is sorted in stretches. | 35.0, 34.3 | | |

Changes of 2% or less are near the noise. These are all but the last together, with the mean and the slowest hundredth.

| | before | after |
|---|---|---|
| wide, 200M, a new seed | 56, 553 | 34, 225 |
| like, 100M | 26, 166 | 22, 130 |
| deep, 200M, from the dual bound on | 45, 241 | 37, 237 |
| crowd, 100M, the same | 120, 1,590 | 91, 1,184 |

On six real nodes and a third seed, profiles of three runs each gave about 69, 74 and 75 ms a plan before, and 48, 50 and 54 after. The machine had nearly four times as many busy threads as cores.
Of 400 answers of those runs, of both builds, the worst had 98.3% of exact greedy's reach.

Among 40M segments with made-up sizes, the pool's survey takes these ms.

| the pool, scattered evenly | all | an eighth | a fortieth | a 300th | a 5,000th |
|---|---|---|---|---|---|
| before | 11 | 13 | 18 | 15 | 6 |
| after | 4.5 | 8 | **23** | 6 | 0.6 |

The one that got dearer probably merges two sparse sets of a million, which the library does with a branch for each. Cutting a pool to the segments with a pair still copies it.

## What lost

| option | result |
|---|---|
| Copy greedy's columns only at their first test (`bf6de628`) | 39.7 ms for 38.7. The copy seems to pay for itself by fetching them in order. |
| Filter greedy's columns with vectors (`72d44ceb`) | The loop alone is twice as quick, and a plan 2.5%. That does not repay a second module with vector twins. |
| Skip regrowth if the crowd's own dual bound rules out a lead (`04006182`) | 3%. With weights the bound is not strict, and the hard catalogs were not run on it. |
| Merge the groups' replies a column at a time | no gain |
| Buckets of 2^13 or 2^16 segments for rows | no gain |
| Sort a ranking's best scores in place of a heap | 2% on `crowd` |

## What is left

The profile is flat, and each pass is near what a copy costs. Turning rows into columns takes 18%, greedy and its copies 17%, decoding and merging 11%, and the crowd's search 9% to 22%.
So the rest must come from fewer passes, which changes answers.

- The slowest plans have 1,000 picks, or have 10 to 30 among bands. The bound cannot clear the latter, as a fractional plan does beat them. They search their crowd and then follow greedy anyway, so deciding first whether to follow might halve them.
- The trial for noise takes 6%.
