# Many regions with their own families get 81% to 90% of greedy

**Found by** an independent test with default settings. Each region's households are split in two by chance, as into owners and renters, and many models each sell a half of it.
The larger part leads the models by a few households, so exact greedy takes both parts. A plan that takes two models covers three quarters.

| regions, like segments in each | pairs | `k` | quality | cause | fix |
|---|---|---|---|---|---|
| 150, 120 | 23M | 300 | 86% to 94% | The race used its 40 rounds on poor drafts. | [Scouts](../proof.md#the-race) |
| 1,000, 42 | 21M | 2,000 | 84% | At most 32 regions were probed. Mending those gained under 1%, so there was no challenger and no race. | Sample the regions (`1a4cbeae`) |
| 150, 120 | 239M | 300 | 81% | The challenger led by 6.7%, but a race did not start if its first round would cost over 200M pairs. | [Race until proved](../proof.md#racing-a-beaten-plan) |
| 150, 62 | 19M | 150 | 90% | The plan took one model in each region, and greedy both parts of the larger regions. No picks overlapped, so nothing seemed to be at stake. | Count displaced rivals (`4286e1b1`) |

With exact ties and 1,000 regions, plans got 81% and 90%, where 0.6.0 got 100% of greedy. It also got 100% on the first row, and 77% on the third.
The last row was found by halving `k` while trying the fix for the second.

## Sampling the regions

The first probes show whether the picks keep to regions, as those outside then hardly show at all. If they do, 32 picks are drawn by what ties cost them, and probed.
Their regions are peeled with all other picks fixed. The lead is counted on those regions alone, and divided by their share of the stake. If that comes to 1.5% of the reach, the plan is raced.

| change | gain |
|---|---|
| Judge the probed regions alone, and scale their lead up | The second row went from 84.6% to 100%, in 91 rounds and 258M pairs. |
| Draw the picks by their loss | The first probes favour early picks. With a family in a third of 1,000 regions, they met none, and the plan got 92.5%. The draw met 13. |
| Read 6M pairs of the regions, not 2M | With deciles among 200 models in a third of 50 regions, the lead went from 0.9% to 2.6%, and the plan from 94.8% to 100%. |
| Sample also if the crowd needs no probe, but is too large to read | 5,000 regions, a third with halves, and `k` = 10,000 went from 94.7% to 100%. That race takes 2B pairs and 34 s. |
| Count a pick's lead over the last pick as at stake, if it displaced a tied rival, and let the regions take their share of the last slots | The last row went from 90% to 100%. The two were not tried apart. |

After the last change, 140 plans ran on 26 catalogs with new seeds. They had 50 to 5,000 regions, families of 2 to 10 in all or down to a fifth of them, and 12 to 400 models in each.
They included exact ties, stray members, no target, and half the slots. The worst got 95.6%.

With no family in any of 500 regions, a plan is not raced, and takes 3 or 4 more rounds and about a tenth more pairs. `WorkTest` keeps its budgets.

## What lost, and wrong guesses

- **Race whenever regions were left out.** Not built. It would need no sample, but would race every regional catalog, at five to twenty times the pairs.
- **Looser gates** made `WorkTest`'s ordinary plans dearer:

  | gate | it also took in | now |
  |---|---|---|
  | Picks outside the probes show half as often, with 3% at stake | small and gentle data | a quarter as often, with 5% |
  | Any crowd that is too large to read | plans with 29,000 like segments | only if a quarter of the stake lies in large overlaps |
  | A rival ties by its whole size | most shapes | by what it would add at that step |
  | Displaced rivals count in any plan | wide, flat and banded data, whose crowds had been searched already | only if the plain stake is under 10%, or regions were left out |
  | They count at over 6 picks | sparse data | over 12 |

## Limits

The sample can miss: if one region in six has a family, 32 draws meet at most one of them in 2% of plans. Such a plan gets about 95%.
Displaced rivals are looked for only on the shortlist. At most 8,192 of the sampled regions' segments are read. All of this ran in one process, on up to 35M pairs.

## Tests

`HardCatalog.OWNERS_AND_RENTERS_IN_MANY_REGIONS` is the first row, `HardCatalogTest.planForAThousandRegionsWithTheirOwnFamiliesReaches95PercentOfGreedy` the second,
`ProofTest.aBeatenPlanIsProvedHoweverDearItsRace` the third, and `HardCatalog.FEWER_SLOTS_THAN_HALVES` the last.
`HardCatalogTest.planWhereOneRegionInThreeHasAFamilyReaches95PercentOfGreedy` got 94.0% without the sample.
