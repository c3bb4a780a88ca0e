# Segments like a seed

## The problem

A planner with a list of leads could only target the list itself. In a trial that reported a cost of 571 for segments that cost 35,067 to buy, and whose households were 1.12 times as likely as anyone to be leads.
She needs each of up to 40M segments' overlap with the list, in about a plan's time, from shards that may still run 0.8.0.

## Counting the overlaps

Only the last option was built. The others' figures are calculated.

| option | verdict |
|---|---|
| A new question, for a tally of the seed's rows | The least traffic, but 0.8.0's shards cannot answer it, and a group's tally of 40M labels is no smaller than its rows. |
| `Shares` for every segment that is large enough | At production nearly all are. That is 14 lists of 3M numbers to each group, and each list reads the rows again. |
| `RowsOf` the seed, counted at the gateway | Chosen. The work is bounded by the pairs read, whatever the catalog. A pool of up to 200,000 goes along, so the shards may read its lists instead. |

The gateway first kept each pair's low 16 bits by page, so that its memory went with the pairs. That was 40% of the gateway node's profile, mostly in growing the lists.
A byte for each segment, with carries in a hash table, is simpler. It took a search of 10M pairs from about 470 ms to 400.

## Sampling

A census of degrees decides. It understates rows, and an arc is lengthened until it really holds over 10M pairs, so no smaller seed is sampled. The sample then has 5M pairs: 10M took 2.2 times as long as a plan in the same target.

- The highest of millions of estimates are the luckiest. So a segment needs 20 sampled households, and the bounds are Chernoff's for 100M segments at once.
- A pool that a sample chose is lucky on that sample, and unlucky on the rest. With the seed as the target, and true indexes just under the limit, a sampled reach could be 6% low (calculated). So such a plan is counted exactly.

## The pool and the planner

The pool is known only after rounds to the shards, and the planner's survey of sizes comes before any. So a plan with a seed surveys twice, the second time as a pinned plan does. `PlanQuery` only gained `narrowTo`.

`total_reach` is a pinned count that the gateway makes after the plan. Inside the planner it would save a round, but 0.8.0 reads forwarded answers strictly, and plans that it makes would lack the field.
It is not made exact merely because the plan's reach is: a small target's picks can hold billions of pairs.

## Figures

100M wide pairs with 4.0M segments, on three nodes that share three cores, one request at a time. These are medians of two to five seeds, in ms of wait and then of all nodes' CPU. Plans have 300 picks.

| the seed's households | a search | a plan with the seed as its target | a plan outside the seed | the same, on segments like the seed |
|---|---|---|---|---|
| 2,000 to 3,000 | 37; 80 | 31; 60 | 58; 110 | 58; 110 |
| 16,000 to 34,000 | 99; 230 | 105; 220 | 63; 120 | 106; 190 |
| 79,000, exact, and 118,000, sampled | 214; 415 | 140; 240 | 53; 85 | 292; 650 |
| 236,000 to 271,000, sampled | 178; 370 | 145; 230 | 53; 110 | 204; 440 |

So a search takes up to one and a half plans on the same households, and up to four of the easiest. Most of what is left is the shards' reading of rows.
Every exact `in_seed` of the first 100 equalled an exact breakdown, and every bound held.
