# A hidden family leaves default plans at 91.5% of greedy

**Found by** an independent test of plans, on 11 of 30 seeds, with 60 disjoint bands among 10,000 like segments. The catalog's test had stopped checking the default plan.

**Cause.** The crowd is too large for the challenge, and no pick need be in the family. With no lead, no race started.

**Fix.** A plan that is not proved, and whose picks lost 4% of the reach to ties, now gets a *trial*: a race that starts only if a round reads under 30M pairs, and gives up after 240M.

| catalog, 12 seeds | pairs | worst quality |
|---|---|---|
| 60 bands among 10,000 | 5M | 100% |
| 150 among 40,000 | 8M | 100% |
| 100 among 36,000, beside 200,000 tiny segments | 11M | 100% |
| 60 among 12,000 | 24M | 99.6% |
| 60 among 10,000 | 40M | **92.8%**, with no trial |

**What is left.** The last row. Half of the benchmark's plans on wide data have as much at stake, and for many a round reads 30M to 90M pairs. Racing those too was not tried: by their sizes it would about double the cost again,
and on 2B pairs an unbounded trial would break the 30 s. No sample can tell those plans from this one.

**Tried.** Sprinting at once when the whole field fits halves the pairs scanned on the first row. On the benchmark it took the same CPU time and 46% more bytes, so trials start with heats, as other races do.

**Test.** `HardCatalogTest.familyThatNoSampleShowsIsFoundByATrial`. `familyInACrowdTooDearForATrialIsFound` is expected to fail.
A trial would hide a fault in the challenge on any small catalog, so the tests of the challenge and of its cost now plan without trials.

**Cost,** by itself, for 200 of the benchmark's questions on 220M pairs with bands, in one process.

| shape | CPU, ms a plan | pairs scanned, millions | rounds | proved |
|---|---|---|---|---|
| wide | 92 to 157 | 4.9 to 9.5 | 2.7 to 3.8 | 43% to 57% |
| small | 69 to 88 | 4.6 to 6.8 | 2.4 to 2.7 | 51% to 59% |
| flat | 122 to 133 | 4.3 to 5.0 | 3.4 to 3.5 | 71% to 74% |

On less data more plans can afford a trial, so `WorkTest` scans up to four times the pairs.
