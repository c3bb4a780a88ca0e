# A hidden family leaves default plans at 91.5% of greedy

**Found by** an independent test of plans, on 11 of 30 seeds, with 60 disjoint bands among 10,000 like segments. The catalog's test had stopped checking the default plan.

**Cause.** The crowd is too large for the challenge, and no pick need be in the family. With no lead, no race started.

**Fix.** A plan that is not proved, and whose picks lost 4% of the reach to ties, now gets a *trial*: a race that starts only if a round reads under 30M pairs, or 15M if the challenge peeled the whole crowd. It gives up after 16 times that.
The table is of a first form, with 30M for every crowd and 240M in all.

| catalog, 12 seeds | pairs | worst quality |
|---|---|---|
| 60 bands among 10,000 | 5M | 100% |
| 150 among 40,000 | 8M | 100% |
| 100 among 36,000, beside 200,000 tiny segments | 11M | 100% |
| 60 among 12,000 | 24M | 99.6% |
| 60 among 10,000 | 40M | **92.8%**, with no trial |

**What is left.** Crowds that no sprint holds, which is over 16M pairs. With 22M and 25M, 2 and 3 of 12 seeds stayed unproved, and the worst got 92.7%. The last row gets no trial. With rounds of up to 60M pairs and 480M in all, its trial doubled the plan's CPU time and still gave up on all 12 seeds with a target. Each band ties with the crowd, so a round settles few steps.
Finishing would take several seconds of CPU for every plan on such a crowd, with a family or without. Raising `sketch_pairs` pays that.
[A pursuit](family-in-a-vast-crowd.md#a-pursuit-in-place-of-the-race) has since moved that limit to about 120M pairs.

**The first form was too dear.** On one node with 80 planners and about two free cores, `reach bench --shape flat --pairs 100M --ingest 200k` had three refusals and a wait of 57 s, where 0.7.0's longest was 15 s.
A narrow target's rows made a round look cheap, but its census listed 4M candidates and took 2 s. A trial now counts 40 pairs for each candidate of a census, and 600 for each racer.
Plans of over 32 picks sprint after one heat, not four, which cut the trials' time on wide data by a quarter.

**Two suspects** were tried with the first form, and neither showed. Of 178 plans on score bands of unequal size, with 150,000 to 420,000 households, the worst got 95.02% and was rightly proved.
Of 130 plans with needles 7% to 30% better than 30,000 to 400,000 other segments, the worst got 97.7%.

**Test.** `HardCatalogTest.familyThatNoSampleShowsIsFoundByATrial`. `familyInACrowdTooDearForATrialIsFound` is expected to fail.
A trial would hide a fault in the challenge on any small catalog, so the tests of the challenge and of its cost now plan without trials.

**Cost.** The first form, by itself, for 200 of the benchmark's questions on 220M pairs with bands, in one process:

| shape | CPU, ms a plan | pairs scanned, millions | rounds | proved |
|---|---|---|---|---|
| wide | 92 to 157 | 4.9 to 9.5 | 2.7 to 3.8 | 43% to 57% |
| small | 69 to 88 | 4.6 to 6.8 | 2.4 to 2.7 | 51% to 59% |
| flat | 122 to 133 | 4.3 to 5.0 | 3.4 to 3.5 | 71% to 74% |

The final form, with the other fixes to the planner, against 0.7.0 on 108M pairs. The machine was busy, so times vary by about 15% between runs.

| shape | CPU, ms a plan | pairs scanned, millions | rounds |
|---|---|---|---|
| wide | 83 to 102 | 1.7 to 5.3 | 2.4 to 3.0 |
| small | 49 to 55 | 1.6 to 4.0 | 2.3 to 2.6 |
| gentle | 70 to 60 | 1.8 to 2.2 | 2.6 to 2.7 |
| flat | 84 to 86 | 3.0 to 3.3 | 3.1 to 3.2 |

The benchmark on flat data then had no refusal and a longest wait of 11 s, at 132 core-ms a plan against 0.7.0's 115. Each was run once.

## A failed try to leave out trials

Trials broke seven limits on scanned pairs in `NearTieTest`. In all seven there is no target, and the challenge reads the whole crowd. I expected that to be enough.
It is not: of 953 plans without trials, on random catalogs with a hidden family, no target and up to about 8,000 segments, 13 got under 95%. It depends on `Challenge`'s signal:

| signal | worst quality | the limits' catalogs |
|---|---|---|
| under 6 | 88.7% | |
| 8.5 | 93.8% | |
| 10 to 20 | 95.6% | two |
| 20 to 30 | 97.5% | |
| over 30 | 99.3% | five, with 40 to 177 |

So `5edd2980` left the trial out from a signal of 36, if the crowd was peeled whole. Of 1,131 default plans on new catalogs with small crowds, 32 were then unproved, and the worst got 97.6%.
Five limits held again.

An independent test of that change then got 86% to 88% in nine plans of nine, which had been proved before. Its catalogs have disjoint bands that shrink to a third of the size of the unrelated segments around them.
The crowd has only segments of about the picks' size, so it lacked the later bands, which give all the lead. I had taken a clear view of the crowd for a clear view of every family.

The change was undone. `HardCatalogTest.familyThatShrinksOutOfItsCrowdIsFoundByATrial` gets 87.3% with it.
Also asking that the challenge read every segment larger than the last gain passed the tester's 120 plans. That was not kept: it too rests only on the catalogs tried, while a trial counts.
All seven limits, and most of the rise in `WorkTest`'s budgets, are the price of finding families.

## A failed try at a trial on a share of the circle

A trial on a sample would cost the same on any crowd. I simulated it on the test's catalog at eight times the size, which is 40M pairs: greedy on every segment, with five samples for each figure.

| share of the households | 2% | 10% | 25% | 50% | 90% |
|---|---|---|---|---|---|
| best quality | 92.3% | 92.5% | 92.8% | 92.9% | 93.7% |
| the same, with exact sizes less sampled overlaps | 92.3% | 92.7% | 92.9% | 93.3% | 100% |

Each band leads the best of the crowd by under one deviation of its exact overlap. A sample's noise is as large until nearly everyone is read, however large the segments are.

Probing the largest segments, and not only the picks, might pass the test for nothing, since its first bands are the largest. I did not build that, as a few households outside the target would undo it.
