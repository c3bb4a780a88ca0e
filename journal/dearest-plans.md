# The dearest plans of the benchmark

All figures are from one process with 4 groups, on a busy machine, so trust the counts. The data is 200M wide pairs with bands and 60M live ones, seed 21559, with 600 standard questions.
Each round was put down to the code that asked for it. [Plans among short rows](bugs/short-rows-are-raced-dearly.md) and [priced ties](bugs/priced-ties-took-49-seconds.md) have their own entries.

## The tail of solving

**Problem.** On a cluster the slowest hundredth had come to solve for 890 to 1,330 ms, against 550 to 710.

A profile put a fifth of all solving in the test for copies, which `57ed22c2` had added. It followed each household of a column to every earlier column that held it. With 1,000 picks that is 5,000 columns, and the commonest households are in most of them.
Following a crowd at once, the other suspect, had no part in those plans.

The test now looks only at the half of a column's households that the fewest columns hold. Copies share a sixth of their households even there, and the few columns that do are compared in full. All 600 answers are the same.

| solver, ms | mean | p99 | `include` with 1,000 picks |
|---|---|---|---|
| before, two runs | 58, 60 | 458, 522 | 660 |
| after, three runs | 40, 41, 39 | 228, 229, 219 | 180 |

What is left of the tail is narrow targets whose crowd is searched, at about 220 ms. No loop has a tenth of that.

## Counts that grow with the data

On 100 machines, `list` and the lists of places scanned 86M and 156M pairs a plan, and up to 640M. Nearly all of that is exact counts, which their [hindsight](cheaper-counts.md) calls for: one of the picks, and one of the `k` largest segments.
In a narrow target the largest are bands of the whole population, and their lists are ten times the target.

| change | effect |
|---|---|
| A count of the fixed picks leaves the open households for the sketch in the same request | A sketch for spare slots reads its picks once, and not twice. |
| Spare slots go straight to the whole target, if the count would be exact anyway | It spares up to two sketches. |
| The largest are not counted once the ceiling is no higher than the plan | It spares a count that could add nobody. |
| Where no sign test is possible, the largest are counted with the plan, and only on the arc that should show them behind | It spares a round, and some pairs where the lead is large. |

Together they took `places-500` from 7.4M pairs to 4.8M, `places-5000` from 26M to 21M, and `target-3%` from 8.2M to 7.6M. The mix went from 5.15M to 4.9M, and two answers of 600 changed. They were not measured apart, nor at 2B pairs.
`list` scans as much as before.

**What lost.**

- **Counting the largest alone in place of a sign test,** wherever it seemed cheaper. It failed to show the lead in several plans, which then took both.
- **Sending their exact count with the plan's whenever it might be needed.** One plan in `WorkTest` then scanned 3.9M pairs for 2.1M.

**What would gain much more** is a sign test with no hindsight, since most of these plans lead clearly. It would not be true of a list that was made from earlier answers, so it was not built.

## Beside exact greedy

New seeds of all eight shapes, with 20M to 100M pairs, bands and live pairs, were asked 2,862 plain questions. A third were follow-ups of 1 to 20 picks, which included an earlier plan's picks or left out their households.
The worst had 97.9% of greedy's reach, on `crowd`, and the largest error was 0.57%. Of 237 priced questions with up to 100 picks, the worst had 98.6% of the yardstick's. No floor was above a plan's quality.

Few of those plans are beaten. So 91 targeted questions on the 200M pairs were run with every challenged plan counted as beaten. The worst then had 99.0%.

| those 91 | rounds: mean, most | M pairs | MB | solver, ms | groups, ms |
|---|---|---|---|---|---|
| raced | 9.9, 33 | 77 | 7.9 | 785 | 627 |
| now | 7.1, 19 | 77 | 10.1 | 219 | 829 |

## Still open

- **Like segments of even sizes.** On [that catalog](bugs/like-segments-outlast-the-30-seconds.md), with 200M pairs, 60 plans took 1.5 s of CPU at the mean. Eight with a target of 30% or 50% took 7 to 8 s, about 60 rounds and 200 MB, nearly all for screens.
  The groups could sum those rows instead of sending them, as they do for the follower. That was not built, and 80 planners were not run on it.
- **A priced plan** took about 480 ms at the mean without its five dearest, against 90 for a plain one. Greedy's runs are half of its solving.
- **There are still two ways to follow greedy.** The follower now takes beaten plans of over 32 picks. With fewer it sent 9% more bytes on `sparse`, and it cannot hold picks of millions of households, page a pool of 40M, or run in the background.
