# Challenging a plan

## The problem

Screens check each step against the plan's own earlier picks. Among like segments, exact greedy can win a tie by one household and go on to a *family* of
disjoint segments, and no screen sees that. Release 0.6.0 had three steps against it: other sides of near ties, prices and a test of overlaps followed by a whole read,
and exact counts. Four catalogs still got 77% to 91% of greedy. Those steps also took the benchmark's p99 wait from 1.9 s to 27 s, though they gained
over half a point in only 8 of 1,500 ordinary plans.

No cheap method closes the class. [The manual](../docs/accuracy.md#when-the-95-holds) has the argument. So the aim was one mechanism that ordinary plans hardly pay for.

## Two designs

Both try to beat the plan by peeling, and race exact greedy on the shards only if they can.

- **The first** (`0dd86008`) probed six small picks of every unbounded plan, by asking each group for the length of every like segment inside the pick. It also raced any
  large step with 64 ties. It mended the four catalogs, but missed three others and one random plan, and its probes named up to 85,000 segments to every group.
- **The second** (`3fe98688` and after) searches only where ties cost the picks 3% of the reach, probes by rows, and thins the crowd. It is the one in use.

### Hard catalogs

Cells have the worst quality in percent, and the mean millions of pairs scanned. `HardCatalogTest` has smaller catalogs of these kinds.

| catalog | screens alone | 0.6.0 | first | second |
|---|---|---|---|---|
| a pool too large to hold (bounds scaled down) | 82 | **82**, 8 | 105, 14 | 100, 13 |
| a sparse family | 91 | **91**, 10 | 100, 17 | 100, 79 |
| a family among neighbours | 89 | **89**, 1 | 98, 60 | 100, 63 |
| sizes favour the wrong side, 150M pairs | 77 | **77**, 32 | 100, 480 | 100, 431 |
| percentiles of 200 models | 99 | 99, 135 | 99, 134 | 99, 146 |
| bands with 10% stale members, beside a large pick | 89 | 100, 35 | 98, 305 | 100, 119 |
| the same with 30% | 93 | **93**, 28 | **94**, 470 | 100, 374 |
| 12 models among 2,400 unrelated segments | 91 | 99, 23 | 99, 23 | 95.9, 35 |
| halves in 150 regions | 80 | 100, 32 | 100, 78 | 100, 45 |
| regional quintiles | 74 | 100, 27 | 100, 59 | 100, 37 |
| a family behind a decoy | 91 | 100, 14 | **91**, 4 | 100, 68 |
| two halves among 300 look-alikes | 82 | 100, 59 | **82**, 44 | 100, 44 |
| 480 plans on random scores | 83 | 96, 6 | **93**, 9 | 96, 9 |

The last column was taken before probes' lists were grown. The 95.9 is a plan whose bound showed 95%, so it was not challenged. The second design races to greedy's end,
where the first stopped at 98.5%. Two tests ask for more than that, and ordinary plans are not raced.

### Ordinary data

200 standard questions on 200M pairs, in one process with 6 groups. Each cell has the mean and the p99. CPU is the range of three or more runs on a busy machine.

| shape | build | rounds | M pairs | MB | CPU, mean ms | CPU, p99 ms | in the challenge, ms |
|---|---|---|---|---|---|---|---|
| wide | 0.6.0 | 5.96, 15 | 5.0, 46 | 5.51, 58 | 167 to 197 | 903 to 1,128 | |
| | first | 6.14, 13 | 4.8, 42 | 2.30, 14 | 107 to 119 | 504 to 596 | 33 to 38 |
| | second | 5.74, 13 | 4.2, 36 | 2.22, 11 | 93 to 110 | 432 to 615 | 20 to 27 |
| deep | 0.6.0 | 5.60, 17 | 4.0, 18 | 4.90, 24 | 147 to 160 | 830 to 1,010 | |
| | first | 5.67, 15 | 3.7, 17 | 4.41, 21 | 92 to 96 | 337 to 344 | 9 |
| | second | 5.67, 15 | 3.5, 14 | 4.40, 21 | 89 to 102 | 301 to 363 | 9 to 12 |
| flat | 0.6.0 | 7.81, 31 | 10.6, 50 | 13.1, 67 | 282 to 343 | 1,782 to 2,221 | |
| | first | 9.03, 37 | 15.9, 73 | 13.6, 73 | 316 to 348 | 1,925 to 2,118 | 79 to 91 |
| | second | 8.51, 33 | 12.4, 57 | 13.4, 71 | 245 to 291 | 1,434 to 1,779 | 34 to 43 |

The worst qualities are the same in all three: 99.4%, 99.2% and 98.2%. The first design raced 4 flat plans, and the second none of the 600.

These are single runs of 100 questions on 100M pairs.

| shape | build | rounds | M pairs | MB | CPU ms |
|---|---|---|---|---|---|
| sparse | 0.6.0 | 5.43, 17 | 3.1, 19 | 5.32, 77 | 163, 896 |
| | first | 5.51, 12 | 3.6, 26 | 1.85, 15 | 100, 735 |
| | second | 4.93, 11 | 2.8, 20 | 1.67, 10 | 70, 410 |
| small | 0.6.0 | 4.48, 12 | 4.4, 57 | 4.42, 39 | 157, 1,499 |
| | first | 5.27, 27 | 5.7, 84 | 3.70, 53 | 143, 2,152 |
| | second | 4.68, 24 | 5.4, 83 | 3.56, 52 | 123, 2,085 |

On small data the dearest plans cost more than in 0.6.0 under both designs. The challenge is only 29 ms of their p99, so the rest is picking and screening.

**Crowds of unrelated segments cost more than under the first design,** as their columns are now read. Among 2,400 of nearly one size a plan takes 289 ms, against 217 ms and 0.6.0's 590 ms.
On 40,000 segments of slowly falling size in long rows it takes 212 ms, against 177 ms and 260 ms. That is the price of finding a family that has no pick.

## What each part gained

| change | gain |
|---|---|
| Search a crowd only if ties cost the picks 3% | Of 126 challenged wide plans, about 40 are probed. A gate at 5% left a test at 96.3%, where it asks for 98%. |
| Probe by rows | No list of segments goes with each probe. The same rows show pairs that lack overlap, so crowded halves went from 82% to 100%, and no crowd is raced unseen. |
| Rows sized for 32 hits, and a deeper sample after large picks | Bands with 30% stale members went from 94% to 100%. |
| Thin the crowd by mean overlap | It finds a family with no pick. Letting dropped columns return took one catalog from 92% to over 97%. |
| Grow four probes' lists by thinning | Bands of 80 models with 39% stale members went from 93% to over 99%. With two lists, 1 plan of 16 missed on a like catalog. More returns with no list gained nothing. |
| Measure a lead from the draft too | Swaps had gained 10% on one catalog, and so hid the challenger's lead. |
| Read a half-sampled small target whole if ties cost half of the reach | It mends the random plan at 93%. The challenge does not: that family's members differ widely in size, and no probe shows the small ones. |

Four kinds of random catalog were drawn in four batches of 200 plans: lone families behind decoys, parts of regions among look-alikes, stale bands, and scores.
Each of the first three batches showed one to three misses, which led to the changes above. The fourth was not tuned on, and its worst plan got 95.6%.
It ran with races off, but for three catalogs whose challengers were under 95%, which then got 99%.

## What lost, and wrong guesses

- **Bound or follow, with no guess.** Bounds were expected to pass most ordinary plans. They fail 63% of wide ones. To race all of those took 742 ms and 78M pairs a plan.
- **Soft state.** Groups that held the racers' rows took a third more CPU than reading lists again.
- **Annealing** all picks at once missed the lone families. Peeling one joined list missed the family among neighbours.
- **The screen's rows as the test.** By calculation they hold 9 households of a pick, and a probe needs 1,200 if a segment holds 1% of the target.
- **Racing every crowd of large picks** cost deep plans up to 28 s.
- **A gate on the shortlist's other segments** told hard catalogs from ordinary data well, until the list held only the picks. It then missed 8 plans. The picks' own losses need no list.
- **Ties within one deviation.** In a target, the first picks are those that chance made look largest, by about three. The gate saw 2.7% at stake where 8% was lost.
- **Whole rows for probes** on deep data took 300 ms and more a plan, mostly to number segments that showed once. Long rows are now cut to the largest segments.
- **Reading every half-sampled small target whole** sent plans on sparse data 8% more bytes.

Plans over hundreds of regions needed [a sample of the regions](bugs/many-regions-outlast-the-guard.md#sampling-the-regions) as well.

## Making it cheaper

Under [the one loop](one-loop.md), the challenge took a third of the solver's CPU on wide data with bands, and its reads made the dearest plans. It read rows to name the likes of large picks,
read the whole list again to add them, and read rows once more to name the crowd. The plan's first sketch had usually shown all of those segments already. That sketch is now kept.

Each row adds one change. These are 300 standard questions on 200M wide pairs with bands, in one process with 20 groups. The worst quality was 98.3% throughout.

| change | rounds: mean, p99 | M pairs: mean, p99 | lists looked up | MB |
|---|---|---|---|---|
| before | 2.9, 6 | 2.43, 14.0 | 1,682 | 1.70 |
| Name the likes from the kept sketch | 2.8, 6 | 2.40, 13.6 | 1,638 | 1.68 |
| Read them with the next planned sketch | 2.6, 5 | 2.14, 10.7 | 1,479 | 1.62 |
| Name the crowd from it, and cut probes' rows to the crowd | 2.6, 5 | 2.07, 11.1 | 1,453 | 1.53 |

The last change halved the probes, and the challenge's share of the solver's profile went from 30% to 20% in all. The solver's mean went from 39 to 38 ms, which is within a busy machine's noise.
Other shapes gain less. Cells are before and after, on 200 questions, and no worst quality moved.

| shape | mean rounds | M pairs | p99 of pairs | lists looked up | worst quality, % |
|---|---|---|---|---|---|
| sparse | 3.0, 2.7 | 2.47, 2.16 | 13.8, 10.1 | 1,429, 1,031 | 98.9 |
| small, with bands | 2.9, 2.6 | 5.78, 5.56 | 107, 107 | 1,599, 1,341 | 98.5 |
| gentle, with bands | 3.8, 3.7 | 5.79, 5.74 | 41, 42 | 3,806, 3,501 | 98.2 |
| flat | 4.2, 4.1 | 8.32, 8.16 | 45, 45 | 5,354, 5,212 | 98.0 |
| deep, with bands | 3.0, 3.0 | 2.25, 2.25 | 8.7, 8.7 | 2,222, 2,198 | 99.1 |

The kept sketch raised the largest reservation by 1 to 9 MiB. A plan that turns out to need no challenge has read its likes for nothing, which raised a few figures of the test of work by up to 2%.

Three changes alter no answer. Their figures are shares of the solver's samples in single profiles, the last two over all shapes of the test of work.

| change | share |
|---|---|
| A peeling sorts only the columns under its bar | The challenge on wide data: 30% to 29%, which is within the noise. |
| A probe's segments are numbered by a radix sort, not a hash table | Searching the crowd: 15% to 8%. |
| A peeled list is put in greedy's order only if a bound lets it win | Peeling: 8.9% to 7.7%. |

- **Likes on every sketch** made one plan fail. Under a small budget they filled each sketch, so its sample never grew. They are now left off once a sketch has been cut short.
- **I took a peeling's sort, and then its last greedy, for most of its cost.** Removing them gained little, and the passes over the pairs remain.
- **Peeling on the kept sketch itself** was not built. With few picks it has about a thousand rows, where a lead of 1.5% is under one deviation.

The hard catalogs seldom start from rows. So all 17 were also run inside a target, with only 50 sizes noted and two seeds each. The worst plan went from 95.8% to 98.2%, and that case is now a test.

On flat data three plans in ten are still probed, in long rows that no earlier sketch shows. Over all shapes the challenge is still 29% of the solver's samples: 10% probes, 8% thinning and 8% peeling.

## Untested

Real nodes, bursts, and over 200M pairs. At production size most races would pass their allowance, and the challenger would stand unproved. Alone, it got as little as 81% on the regional
catalogs, as it mends only the regions that it saw. [A later test](bugs/many-regions-outlast-the-guard.md) met that at 239M pairs, and a beaten plan is now [raced until it is proved](proof.md#racing-a-beaten-plan). A target of over 2M pairs with a family of very unequal members may fail as the random plan did.
