# A test of work

## The problem

Fixes to the planner in 0.6.0 took the benchmark's p99 from 1.9 s to 27 s, and every test passed. The planner's tests checked quality on catalogs built for them, and a few checked the cost of one plan.
None asked the benchmark's questions. A timed test would fail at random on a busy machine, so this one counts.

`WorkTest` reads only `sketch.rounds`, `scanned_pairs` and `bytes` from the answers. It names no step or budget of the planner, so it outlives a rewrite.

## Data on which the regression shows

Each row has the figure of `57980ba2`'s planner over that of its successor (`0dd86008` and the commits of the next hour), on 100 questions of the standard mix. Above 1, the test would catch it.

| data | wide: p99 pairs | p99 bytes | deep: p99 pairs | p99 bytes |
|---|---|---|---|---|
| 20M pairs | 0.7 | 2.0 | 1.0 | 1.5 |
| 60M wide and 150M deep pairs | 0.9 | 2.3 | 1.0 | 1.1 |
| 40M pairs, and 20M live ones | 1.8 | 6.5 | 8.2 | 1.0 |
| 40M wide and 80M deep pairs, 20M live ones, and half the default sample: chosen | 2.6 | 6.7 | 3.1 | 1.1 |

**I expected size to bring the regression out, and it was the live pairs.** They add new households with one or two segments each, and new segments, as the benchmark does while its planners ask.
With the chosen data `57980ba2` breaks five budgets of wide data's standard mix, and five of deep data's.

40M deep pairs are 12,000 households, so no plan is picked on a sample. With the default spec that takes 150M pairs of each shape with long rows, and the test took 160 s. With half the sample, 60M to 120M do, and it takes 110 s.
Scaling down the planner's own `Budgets` would allow far less data, but would tie the test to this planner. The test also fails if no plan of a shape is picked on a sample. On flat data only 4 in 100 are, and the rest sample only for their screens.

## Counts that repeat

Rounds and bytes repeated from the start. Pairs scanned differed by up to 7% at the mean between runs.

| cause | remedy |
|---|---|
| A store remembers targets for each snapshot, so a question gained from whichever ran before it. | Each question has a snapshot of its own, as during ingest. I took this for the whole cause, and it was not. |
| A store chooses between lists and rows by what it has cached. The caches' sizes depend on the heap, the cores and a random share, and threads that read ahead fill them in any order. | `LsmStore.openRepeatable` has fixed limits and no caches. |

Two runs with different heaps and memtables then agreed in every digit. Asking one question at a time would have kept the caches, but not their sizes, and would take about three times as long. A wider slack would have hidden a real rise of that size.

## What it misses

- The solver's own processor time, which was [most of one part of the regression](bugs/test-of-overlaps-slows-bursts.md).
- The p99 of 100 questions is the second dearest, and of the 20 with new targets the dearest. A change in what is sampled can move those by more than the slack, in either direction.

## Budgets that rose

These are the rises of over 5%. [The one loop](one-loop.md#old-against-new) has its own.

| commit | figures | reason |
|---|---|---|
| `522a33bc` | Sparse data's dearest new target: 3 to 4 rounds, 3.2M to 5.7M pairs, and 4.0 to 5.6 MB. Gentle data's mean pairs, by 6%. The p99 of bytes on small data with bands, from 5.1 to 6.1 MB. | Plans began to read pairs to spare look-ups, which the test does not count. The five rises were not traced one by one, and 83 figures fell. |
| `413bebd7` | Twelve, on deep, flat, classic deep and banded sparse data, by 6% to 15%. Flat data's p99 of rounds went from 9 to 12. | A bound counts for more of the doubt, since a plan had lost 2.5%. Plans that stopped on one now screen again. Classic deep data also grew, so that some of its plans are sampled. |
| `7f366f7f` | Classic deep data's p99 of pairs, from 24.7M to 26.2M. | The commit gives none. It follows a change that gave sketches of columns less room, so a page was probably asked for twice. |
| `f7f13784` | None by 5%, though ten rose by less and 68 fell. | The commit gives none. [Likes are read before it is known that they are needed](challenge.md#making-it-cheaper). |
| `10d46b23` | Wide data's p99 of bytes, by 9%. Gentle data's mean pairs, by 5%. Classic wide data's p99 of pairs, by 7%. | [Deep screens](asking-for-less.md#screens) send more rows, and screens replace some long lists. The three were not traced one by one. |
| `5967d024` | All six of classic wide data: 2.35 to 2.78 rounds, and 22% more pairs. Wide data's p99 of pairs, by 8%. | A draft with spare slots has its first steps screened again, as [one had fallen to 97.4%](asking-for-less.md#screens). Undoing that and the second list of likes gave the old figures, and the two were not tried apart. |
| Search a crowd again without its copies | Classic deep data's mean pairs, by 36%, and their p99, by 33%. Deep data's, by 6% and 13%. Mean pairs for new targets, by 6% on wide data and 13% on gentle. | Where ties cost the picks much, the crowd has smaller segments too, as [plans had fallen to 88%](bugs/resold-families-are-missed.md). The rises were not traced one by one. |
| Find small families by regrowing the picks | Mean pairs: 15% on wide data, 6% on deep and 7% on flat, and up to 12% for new targets. The p99 of pairs: 21% on wide data and 44% on deep. The dearest new target: 64% on flat data, with twice the bytes, and 82% on banded sparse data. Two p99s of rounds, by one. | Crowds have longer columns, and a screen may leave less doubt, as [plans had fallen to 93%](bugs/resold-families-are-missed.md#what-it-costs). The rises were not traced one by one. |
