# A dual bound before the challenge

## The problem

On 100M wide pairs, the challenge and the trial took 41% of a plan's pairs and over half of its CPU. In 100 plans the challenge changed no pick, and the trial gained 0.4 points in 18.
What sent plans there was the *stake*, which is what their picks lose to the picks that they tied with. Where sizes fall, most of that loss cannot be won back by any plan.

## The design

`DualBound` is the Lagrangian bound of the list that the challenge would peel. It reads nothing, and takes about six passes, or 3 to 4 ms a plan. It was [made cheaper](solver-on-live-data.md#the-dual-bound) later.
A plan that it clears gets no search and no trial. Three conditions keep it from clearing too much:

- **The gap is the lead that starts a race,** 1.5%. So no challenger from that list could have started one.
- **A crowd must be on the list,** whole or with 12 members for each pick that lost to ties, [counting copies once](bugs/dual-bound-takes-copies-for-a-crowd.md). If it is not, and sizes name the others, one round reads them. That round is made only after the shorter list has passed.
- **The count must have 95% of the bound,** and must not beat it. Otherwise the challenge runs after all.

It is a gate and no proof, as it knows nothing of unlisted segments. `proved` and the floor do not use it.

## What lost

| option | result |
|---|---|
| Four members a pick | A plan at 94.2% of greedy passed. |
| A gap of 2% | It saved 0.02M pairs more on wide data, and skipped a race that `ProofTest` expects for a lead of 1.9%. |
| The bound, and no search of crowds | 1,457 ms a plan on flat data against 140, as every crowd was then followed. |
| Twice the step size | The prices sometimes did not settle. |

## Hidden families

On 60 new random catalogs that hide families, 480 plans had a worst quality of 95.2% with the bound and without it. The same 14 were under 96.5%, and both scanned 6.1M pairs a plan.
So the bound lets no poor plan through there, and saves nothing where a crowd is real.

## Figures

A hundred standard questions that nothing was tuned on, with bands and live pairs, in one process with 4 groups, before one follower replaced the trial and the pursuit. Cells have millions of pairs, rounds (mean, p99) and ms of thread CPU.
The machine was overloaded, so times vary by a fifth. Counts repeat.

| data | before | the bound alone | [the counts](cheaper-counts.md) alone | both | worst quality, in all four |
|---|---|---|---|---|---|
| wide, 100M | 6.07; 3.45, 10; 280 and 295 | 3.92; 2.66, 5; 146 | 5.21; 3.36, 10; 259 | 3.07; 2.57, 5; 147 | 98.8% |
| small, 50M | 3.30; 2.41, 6; 136 and 122 | 2.76; 2.29, 5; 102 | 2.34; 2.33, 5; 110 | 1.74; 2.18, 5; 84 | 99.2% |
| like, 60M | 2.35; 2.33, 5; 116 and 101 | 2.02; 2.25, 5; 95 | 1.77; 2.29, 6; 96 | 1.43; 2.20, 5; 83 | [92.7%](bugs/rivals-that-lead-by-one-household.md), since mended |
| deep, 100M | 2.00; 2.99, 7; 105 and 97 | the same; 98 | the same; 98 | the same; 97 | 99.2% |
| crowd, 60M | 3.46; 3.51, 31; 184 and 147 | the same; 146 | the same; 134 | the same; 138 | 98.0% |

Deep and crowd data gain nothing: their counts are exact at this size, and their crowds are real. Proved wide plans fall from 58 to 43, as fewer are followed. The worst error of a reach rises from 0.3% to 0.7%, and no floor was false.
With only the sizes that a pinned query asks for, all 500 answers were the same. On classic deep data the bound costs 2% more pairs and rounds in `WorkTest`.
