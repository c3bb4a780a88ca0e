# Many regions with their own families get 81% to 90% of greedy

**Found by** an independent test with default settings. Each region's households are split in two by chance, as into owners and renters, and many models each sell a half of it.
The larger part leads the models by a few households, so exact greedy takes both parts. A plan that takes two models covers three quarters.

| regions, like segments in each | pairs | `k` | quality | cause | state |
|---|---|---|---|---|---|
| 150, 120 | 23M | 300 | 86% to 94% | The race used its 40 rounds on poor drafts. | [Scouts](../proof.md#the-race) mend it. |
| 1,000, 42 | 21M | 2,000 | 84% | At most 32 regions are probed. Mending those gains under 1%, so there is no challenger and no race. | open |
| 150, 120 | 239M | 300 | 81% | The challenger led by 6.7%, but a race does not start if its first round would cost over 200M pairs. | open |

With exact ties and 1,000 regions, plans got 81% and 90%, where 0.6.0 got 100% of greedy. It also got 100% on the first row, and 77% on the last.

These answers are unproved, and their floors are low. With `prove` the last row gets 100%, in 12 rounds of the race and 1.2B pairs.

**Not tried.** For the second row, the lead could be measured against the probed regions' reach alone. For the third, a beaten plan could be raced as a proof is, with no allowance.

**Tests.** `HardCatalog.OWNERS_AND_RENTERS_IN_MANY_REGIONS` is the first row. `HardCatalogTest.planForAThousandRegionsWithTheirOwnFamiliesReaches95PercentOfGreedy` is the second, and is expected to fail.
The third is too large for a test.
