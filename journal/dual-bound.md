# A dual bound before the challenge

## The problem

On 100M wide pairs, the challenge and the trial took 41% of a plan's pairs and over half of its CPU. In 100 plans the challenge changed no pick, and the trial gained 0.4 points in 18.
What sent plans there was the *stake*, which is what their picks lose to the picks that they tied with. Where sizes fall, most of that loss cannot be won back by any plan.

## The design

`DualBound` is the Lagrangian bound of the list that the challenge would peel. It reads nothing, and takes about six passes, or 3 to 4 ms a plan.
A plan that it clears gets no search and no trial. Three conditions keep it from clearing too much:

- **The gap is the lead that starts a race,** 1.5%. So no challenger from that list could have started one.
- **A crowd must be on the list,** whole or with 12 members for each pick that lost to ties. If it is not, and sizes name the others, one round reads them. That round is made only after the shorter list has passed.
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
