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
