# Every run of the yardstick

**Problem.** Plans with a budget got [72% to 94% of their yardstick](bugs/priced-plans-skipped-runs.md). The planner looked for one worth, and made the yardstick's other runs only if a threshold suspected the plan.
The priced mix already had a p99 of 15 s with 80 planners, so a fix could add little work.

## Choice

Every plan leaves through the same exit as a plan without a budget, and each run is judged alone. This replaces steps 3 and 5 of [the first design](budgets.md#the-steps).

| step | what it does | class |
|---|---|---|
| bound | At any worth, a plan adds at most its money over that worth, plus the best scores for its slots. Whole sizes give those, and each cell's cutoff stands for what was not noted. So no unlisted segment can fool it. | `RunBounds` |
| list | Every run that is left is made on the sample. It is replayed on a screen of 1.2M pairs, where rivals cut in by their true added cost. Screens grow threefold while a run within 20% of the draft changes by 1%. | `RunLister`, `RunScreen` |
| follow | A run is followed if that takes under 15M pairs, and is given up at 30M. A stake raises that to the whole allowance. Runs are admitted and given up one by one. | `Course`, `Stakes` |
| search | If a run with a stake was given up, an ordinary plan looks for a family, as before. | `TieSearch` |

## Options

- **A dual bound on the shortlist** was not built. It lets a household pay the lowest of its picks' prices, so under `highest` billing it would have room wherever picks overlap.
- **Following every run with the whole allowance** was not run. One count of the rivals in a large target takes 150M pairs, and the median plan reads 2.6M.

## The cost

These are 200 questions of the priced mix on 200M wide pairs with bands, seed 4101, in one process. Cells are the mean and the most. The machine was saturated, so CPU is given as a multiple of that of 0.9.0, which ran beside it. Each row adds to the last.

| | rounds | M pairs | CPU |
|---|---|---|---|
| 0.9.0 | 7.4; 52 | 12.5; 237 | 1; 1 |
| every run is listed and followed; given picks are replayed without walking rows | 9.7; 39 | 19.0; 193 | about 1.5; 0.8 |
| a stake for each run; no search of the whole columns after each leg | 9.3; 39 | 17.7; 186 | 1.29; 0.65 |
| half the usual limit; no second screen for a run that only lost; no names compared among ties | 8.8; 39 | 16.0; 186 | 1.15; 0.73 |
| rivals cut in; sprints and walks are charged their cost; a loose plan's ordinary plan is made once | 8.7; 39 | 15.9; 184 | 1.12; 0.68 |

With 80 planners during ingest on 32 quiet cores, one run of each gave 10.5 plans a second against 12.5, a p99 of 16.3 s against 14.7, and a longest wait of 19.4 s against 16.3. None was refused.
The mean reach fell by 0.1%, since a draft that following confirms is no longer searched again on whole columns.

**Plans of 10,000 picks got dearer.** Nine of them took 1.6 times the CPU, and the worst 34 s against 25 s on the saturated machine. Each run takes about a second there. On lists of over 5M pairs, one run now stands for those within 5% of its worth, which took three of the nine from 30 s to 25 s, against 18 s before.

## Quality

| catalogs | plans | worst |
|---|---|---|
| `NetworkCatalog`, 4M pairs, with the first screen | 640 | 98.1% |
| `NetworkCatalog`, 80M pairs, some with 450,000 tiny segments | 72 | 96.3% |
| The four kinds that failed, with targets, tails and both billings, 8M pairs | 144 | 98.1% |
| The same, 80M pairs, on seeds that had no part in any change | 48 | 98.2% |
| The generators of the test that found them, on a cluster, with new seeds | 237 | 97.1% |

## What failed

- **Ranking rivals at four stops of a run.** Large topics led at an early stop, though later picks would have taken their households, and copies of one block filled the list. Two of 144 plans had 89% and 91%. Rivals now cut in where the run would meet them, and are bought.
- **One screen for all worths within 1.25 times.** At a worth of 1,282 a county at 1,000 scored 0.22 a household, and at 1,571 it scored 0.36. A plan had 89%. Screens now part worths at 1.05.
- **Trusting a screen's lucky topics.** With a screen a third smaller, that plan of 3,000 picks among 400,000 blocks fell to 90% again: topics that showed few reached households spent the replay's money. What a rival adds to their cost is now raised by three deviations, which gave 94.7%, and with the larger screen 97.3%. It is the closest call that is known. The tables above are from before this change.
- **Charging a sprint one unit a pair, and greedy one a step.** Among look-alikes of 80M pairs, a leg makes one step sure, and plans took up to 86 s of CPU on the saturated machine. They are now charged 4 and 2, and a run is given up after three legs if its pace would use up the allowance. The worst then took 29 s there, of which half went to two ordinary plans that are now one.
- **Making greedy's walk faster.** It takes 126 ns a row of seven pairs, which looks like waiting for memory. Nothing was changed.

## Left

- Where a run is too dear to follow, a family that only a tie starts can still be missed.
- Past 600,000 pairs in the picks, one followed run stands for those within 1.25 times its worth that share 80% of its gain on the sample.
- A followed run counts only the rivals that pass its bar on the sample, and a worth to which following sends the bisection has only the rivals of the others.
