# Plans within a budget

## The problem

With a tight budget, an ordinary plan that was cut short reached 42,910 households, where one that weighs cost reached 168,262.
Data is billed for each household, at the highest or the lowest price of its picks, so this is no knapsack: a pick can change what earlier picks' households cost.
Prices live in the shards, a pool may have 40M segments, and a gateway has 4 GiB.

## Getting prices to the solver

Only the last option was built. The others' figures are calculated.

| option | verdict |
|---|---|
| The shards shortlist by price | A group has a segment's whole price but only its own part of the size, so no shard can rank. |
| The shards send a bitmap for each band of price | Bands say too little: at a tight budget, reach is the budget over the price, so 19% in price is 19% in reach. Each list would need another round for exact prices. |
| The stream keeps prices current, beside the sizes | Every gateway pays 120 MiB whether or not anyone asks, and pins need old versions. |
| Fetch a table when a plan needs it, and keep it while no details change | Chosen. A pool of up to 20,000 is looked up alone, so a priced count never waits for a table. |

A table cannot share the pinned sizes' eighth of the heap: at 40M segments the two take 273 MiB of 224. It comes out of the requests' memory for as long as it is held, which is why tables are leased and not just cached.

## The cost so far

A count by first segment gives the total if the picks are sorted by price, but not the cost after each pick. Fetching the picks' columns would send every pair of an exact count through the gateway.
So the shards add up each step's change in cost, and in the squares of prices, which give the bounds.
A sample can miss a few dear households altogether, and then looks precise. Twelve unseen households at the highest price are added to the variance when judging that.

## Greedy

Under `highest` billing a score can rise, when a third pick raises what a household pays. Lazy greedy would miss that, and with a safe bound it tests most overlapping columns at every step. So gains and costs are kept current through the rows.

All figures below are of one process on a very busy machine. CPU is the mean for 100 questions of the priced mix on 40M wide pairs, beside the same questions without prices.

| version | CPU, ms | plain | ratio | worst quality |
|---|---|---|---|---|
| Bisect the worth as the yardstick does, and break every tie in a band by name | 150 | 34 | 4.4 | 98.9% |
| Start at a forecast, and stop within 0.5% of the ceiling that the runs suggest. Drop ties at a cell's edge. Add the guard against ties. | 110 | 33 | 3.3 | 99.5% |

By the profile, the first change halved greedy, from 1,151 samples to 608. The second took the survey from 551 to 286. The guard cost 351, and ran for 13 plans in 100.
Stopping when the money is spent converges slowly, because cost is first-order in the worth. The gap to the ceiling is second-order.

## What the first version got wrong

It kept 98.6% or more on the benchmark's wide and deep data at once. The hand-built catalogs, under six kinds of rate card, broke it in five ways.

| catalog | quality | cause | remedy | then |
|---|---|---|---|---|
| Needles in a huge pool | 87% | A screen passed for having found little. | Weigh what it found by the odds of missing, and grow it. Count on the shards when rows are too long. | 100% |
| Families among tied segments | 78% | No challenge. | Run the yardstick on whole columns if they fit, and otherwise add an ordinary plan among the rivals. | 97.6% at worst, of 102 |
| Hundreds of copies, few picks | 68% | Copies filled every ranking. | Run greedy on the screen's own sample. | 100% |
| Two giants that fit only together | 81% | The screen came after picks that only spent what was left. | Screen after the picks that no bar preceded. | over 96.5% |
| A copy that undercuts an included segment | 50% | It passes no bar, yet frees money. | Screen the included households. | over 95% |

I first tried listing undercutters by size, for four sums that they might win back. That mended none of the cases.

At the end, the 102 plans on hard catalogs had 97.6% at worst, and 198 on traps 96.2%. Random catalogs that had no part in any change gave 97.1% at worst, in 1,080 plans.
The priced mix had 99.5% at worst on 40M wide pairs (100 plans), and 98.9% on 60M deep (60). No cost was over 0.7% out there.

## The steps

The planner draws the same [sketches](../docs/accuracy.md#the-rule) as any plan. A segment's *score* is its gain less its added cost over `w`, a household's worth.

1. **Shortlist.** One pass over the pool notes the largest segments of each band of price, apart by the share of the budget that they would cost. The first list has the best scores at the `w` that their sizes forecast,
   and the largest segments for each of many smaller sums. A pool of up to 5,000 segments and 600,000 pairs is read whole, and its plan is proved.
2. **Search.** Greedy by score runs for a few values of `w`, until its reach is within 0.5% of the ceiling that the runs suggest. Where single picks are much of the budget, it makes the yardstick's runs too, and more.
3. **If the budget barred nothing,** the answer is the ordinary plan, provided that it fits and [its ties do not matter](bugs/loose-budgets-skipped-the-guard.md).
4. **Widen.** A *rival* is a segment that is large and cheap enough to beat a pick. All rivals are listed if they are few. Otherwise a screen of sampled rows, cut to the rivals, names the likeliest. Screens go on, and grow, until what they may have missed is under 1.2% of the reach.
5. **Guard against ties,** if every slot is used and tied picks lost 4% to each other. If the rivals' whole columns have up to 3.6M pairs, the yardstick itself runs on them. Otherwise an ordinary plan among the rivals, with its [challenge](../docs/accuracy.md#the-exit), joins the list.
   If that plan shows a family, up to 16M pairs are read whole: all rivals, or else [the likeliest](bugs/priced-ties-among-too-many-rivals.md).
6. **Count** each pick's cost on other households. The sample grows with the spread of the prices. Picks that do not fit are dropped from the end, and if that loses over 1.2%, the search is made again with a corrected sum.

## On a cluster

Three nodes and the client shared three cores of a machine with a load of over 100, with 100M wide pairs of a new seed and four planners. Sending the rate card took 15 to 17 s.

| core-ms a plan | priced mix | standard mix |
|---|---|---|
| `e07e251b`, each just after a rate card | 556, 417, 558 | 107 |
| `7789f38f` | 331, 449 | 127, 116 |

A profile of the first showed what one process had hidden. Comparing the names of tied segments was 22% of the CPU, as a gateway's names are dearer to compare. Cells now keep all their ties or none.
The guard against ties was 32%. It now reads over 3.6M pairs only if an ordinary plan among the rivals shows a family. It later also stopped making the yardstick's runs at far worths, which I did not time.

Trying each interface found two more faults. A priced count of 50,000 segments took 12 s, since it summed the reach once for each, and now takes 0.3 s. A plan of 10,000 picks reserved its rows twice and got 413.

## What the fixes of 0.8.0 cost

They mended [old bars](bugs/screen-under-old-bars-settles-a-plan.md), [`lowest` billing](bugs/lowest-billing-takes-costs-as-fixed.md) and [sampled costs](bugs/sampled-cost-rules-out-a-pick.md), and were timed only together.
One node on a very busy machine answered 42 questions once with each build: 5 to 10,000 picks, both billings, with and without a target or `include`. The data had 300,000 segments on 5M households.

| sizes | 0.7.0, in all | slowest | 0.8.0, in all | slowest |
|---|---|---|---|---|
| a power law | 87 s | 29.8 s | 82 s | 19.5 s |
| 90 to 130 households each | 143 s | 23.8 s | 150 s | 23.3 s |

The machine's load hides any difference in time. On the power law, 14 plans took more rounds, at worst 14 in place of 5.

Those questions missed one. With 3,000 picks in a target under `lowest` billing, the first version took 14 s against 7 s, and timed out once under more load. So did 10,000 picks.
Nearly all of that went on runs that reached the same. Dear runs now stop once they are level or within 3% of the ceiling, and a plan of over 300 picks keeps its old allowance unless a segment may fit late. The two then took 1.8 s and 4.7 s.

## Open

- The goal was the time of three plans. The mean CPU is 2.6 to 3.9 times on that cluster, and 4.5 times on deep data in one process. Medians in one process are about 3 times. Nothing was timed at 2B pairs.
- The guard makes the slowest plans, and 10,000 picks took 3 to 25 s on that machine, against 2 s without a budget.
- The survey passes over the whole pool while the size table stands still. It was not timed with 40M segments, and the 120 MiB of their prices is calculated.
- `quality_floor` is weak under a budget in all but small pools, as its only new ceiling is the budget over the least price.
