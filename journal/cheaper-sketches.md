# Cheaper sketches in the one loop

## The problem

[The one loop](one-loop.md) halved the rounds, but a wide plan still cost about 75 ms at the groups and 50 at the solver. I traced every turn of 300 plans a shape, with its cost, its doubt, and the true quality of its draft.

- **Look-ups cost the groups most.** A list took about 20 µs in 20 groups, which is 800 pairs or more. The planner assumed 200, and read 5,000 lists (141 ms) where a screen would have taken 50 ms.
- **Many second sketches bought nothing.** A bound of 1% to 2.5% forced one, on drafts that already had 99.6%.
- **Among score bands, the comparison with the largest segments read 19M pairs,** as both reach nearly everyone.

All figures are from real stores in one process, with 200M pairs and 20 groups. The machine was busy, and one build's CPU varied by a third between runs, so trust the counts. Nothing here was timed on a cluster.

## What each change gained

These are means of 200 or 300 standard questions, with the challenge switched off. Each row starts from the one before, and changes in one row were not measured apart.

| change | data | effect |
|---|---|---|
| A list costs 800 pairs, and a round 1,000 lists | wide | 1,410 to 1,143 lists, for 2.6 to 2.7 rounds. |
| A bound counts for less than an estimate, noise falls as the sample grows, and a target of few rows is read whole at once | wide | 1.60M to 1.54M pairs, and 8.3M to 6.8M at the p99. |
| A poor draft on short rows starts again from a sample of rows | wide | 1,112 to 852 lists, and 2.6 to 2.4 rounds. Mean quality fell from 99.85% to 99.81%. |
| A sign test against the largest, with the three rows above | wide with bands | 2.56M to 2.05M pairs, and 21.1M to 9.5M at the p99. |
| A first sample of rows has 1.0M pairs for 300 picks, and not 1.7M | wide with bands | 1.73 to 1.38 MB, and 30 to 22 ms at the solver, for 961 to 1,154 lists. |
| A short, thin first list where a few picks will reach everyone | deep with bands, `k` = 10,000 | 58M to 11M pairs. |

Four changes have no figure of their own. A larger sample reads only its new arc. A small pool gets exact greedy from its larger columns. Equal scores go by min-hash before names, which are slow to compare. And a screen with little at stake has a shorter list.
Rewriting the survey's loops did not lower its share of the profile.

## What lost

- **Drafting the tail again from rows.** Where under 15% is uncovered, I fixed all but the last 2.5% of the reach, and ran greedy on the rows of the rest. It needs no screen, and `k` times its last gain bounds the loss.
  On wide data it gained nothing. On deep data it saved a fifth of the lists, but the solver went from 48 to 118 ms, as long rows gave a column for nearly every segment. It was not committed.
  Filling spare slots had the same fault, and now works in passes.
- **Sending the sign test with the count.** It saved a round, but most plans that it was sent for did not need it.
- **A first list of 2`k` or 3`k`.** The second sketches took back nearly all that it saved, and deep data's p99 of pairs doubled. With `k` = 10,000, a short list took wide data's dearest plans from 10 rounds to 19.
- **Fewer suspects, contenders or hits everywhere** each saved under 4% of the lists.

## Wrong guesses

- **I let what is uncovered count for 0.3 of itself, and then 0.4,** since the traces never lost more than that part. A fresh plan of ten picks then lost 2.52%. Every bound now counts for 0.6.
- **I thought a screen could always stand in for a dear list.** Two catalogs of bands fell to 97.0% and 93.4%: the list had held the picks' whole crowd, which the challenge then had to search for. Where ties cost 5%, that list is worth three screens.
- **Every round reserved 21 MB for long rows, and twice its guessed weight.** A full node with a 256 MiB heap then refused a plan of two picks. Columns whose sizes are known now reserve little more than they need.

## On fresh questions

Each shape has score bands, and was asked 450 standard questions and 50 with new targets, none of them used for tuning. Each question had a hash seed of its own, and the challenge was on.
Quality is over all 500, and the rest over the 450. Deep data's first 500 found the plan at 97.48%, so its row is of 500 others, after the fix.

| data | rounds: median, p99 | M pairs: mean, p99 | MB | quality, %: worst, median | proved | median floor |
|---|---|---|---|---|---|---|
| wide | 3, 7 | 2.7, 14.8 | 1.8 | 98.3, 99.9 | 39% | 0.86 |
| deep | 2, 7 | 2.5, 12.6 | 1.7 | 99.2, 100 | 79% | 0.95 |
| flat | 3, 14 | 6.4, 37.2 | 6.0 | 98.6, 100 | 72% | 0.94 |
| gentle | 3, 18 | 5.9, 50.3 | 5.1 | 97.9, 100 | 61% | 0.92 |
| sparse, 60M pairs | 2, 8 | 2.1, 9.9 | 1.1 | 98.9, 100 | 43% | 0.90 |
| small, 60M pairs | 2, 7 | 1.6, 18.6 | 1.0 | 99.0, 100 | 64% | 0.94 |

The solver took 40 to 48 ms on wide and deep data, on the busy machine. No plan reserved over 216 MiB.

## The solver's own time

These changes alter no request and no answer. I recorded the groups' replies to 280 questions on wide data (200M pairs) and 280 on deep (100M), both with bands, and replayed them to the solver alone. Every build sent the same bytes and gave the same answers.
The replay had a node's compiler settings and its store of names. One build's time varied by a quarter between runs, so the builds took turns on each question in one JVM. The ranges are over three or four passes, and 3% is within the noise.

| change, each after the one before | less CPU, wide | less CPU, deep | MB allocated, wide (28.9 before) | kept |
|---|---|---|---|---|
| Each of `RowPile`'s passes is a small method, and counts without a branch | 6% to 7% | 1% to 2% | 28.9 | yes |
| Greedy's columns wait in bands of like gain, none is tested twice after one pick, and a pick with no tie builds no tables | 5% to 7% | 4% to 5% | 27.7 | yes |
| A query keeps the last 1,024 names that it compared | -1% to 4% | 1% to 3% | 27.1 | no |
| A search without branches for a leader's size, and a survey that sizes its lists at once | 1% to 3% | -2% to -1% | 25.8 | no |
| A shortlist keeps its count of pairs, and follows picks in one scratch array | -2% to 0% | -2% to 2% | 24.7 | no |

In a second run, the two that were kept took 10% to 16% off wide plans (32.0 to 28.2 ms in the last pass), and 1% to 5% off deep ones (24.7 to 23.9 ms). Neither was timed on a cluster.

- **I expected less allocation to save time.** A tenth less saved none that I could measure.
- **Comparing names takes 7% of a wide plan and 12% of a deep one.** A study compares their numbers, so its figures leave that out. The cache gained little, so it is probably each name's first read that costs.
- **The profiler gave `Memory.hold` a tenth of the time,** which belonged to its callers' loops.
- **The goal of 20 ms is missed.** These runs came before the challenge was made cheaper. It took a third of a wide plan, greedy and turning rows about an eighth each, and decoding and the survey 8% each.

## What is left

- **The goals of 1.5M pairs and 6 rounds at the p99 are missed.** A target's columns are scanned for all households on the arc, so a 3% target reads many times its sample.
- **Flat, gentle and small data** still need two or three screens where sizes say nothing. On gentle data the doubt was right: each screen gained about a point. On small data of 200M pairs the dearest of 200 plans scanned 234M. Groups do not yet sum rows before they send them.
- **With `k` = 10,000,** a wide plan scans about 50M pairs, and each page looks up its 40,000 lists again.
- **The test of work counts no look-ups,** which are the largest cost.
