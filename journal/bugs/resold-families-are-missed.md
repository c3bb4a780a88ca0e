# Families that several providers sell were missed

**Found by** an independent test on about 1,000 random catalogs of bands, tiers, regions and look-alikes, with up to 32 picks. Unproved plans had 88% to 95% of exact greedy's reach.
Every such plan had a target, which hides the sizes that decide greedy's ties. Their floors were true.

**Causes.** Peeling and thinning keep the segments that overlap the rest least, and a resold member overlaps its copies wholly.
Also, a crowd had only segments of 70% of the picks' size. Where the picks lose a third of their households to each other, a family's later members can be smaller than that.

**Fix.** A crowd is searched again without its copies, and its least size falls as the picks' loss grows.

| plans under 95% | resold tiers, of 12 seeds | the 22 worst random catalogs, of 264 plans |
|---|---|---|
| before | 10 | 72, of which 5 had [skipped a race](../asking-for-less.md#races) |
| only without copies | 10 | 33 |
| only with smaller segments | 9 | not run |
| both | 0 | 7 |

- **Copies that share two thirds** missed two providers who know the same half of each band. With 40%, that catalog went from 7 seeds of 40 under 95% to 1.
- **A least size of 85% of the median pick's gain** left 8 of the 264, and is the table's third row. It cost wide data 19% more pairs and deep data 59%, against 1% and 6% now.

**Still open.** The seven have 94.0% to 95.0%, on catalogs with families of four to seven members in each of a few regions. Their cause was not traced.
Of 1,970 plans on new catalogs after the fix, two were under 95%, both of that kind. The worse had 93.4%.
Bands that overlap by three quarters of what chance gives are missed for about one seed in 30, at 94.6%. `prove` always gives 95%.

**Tests.** `HardCatalog.RESOLD_TIERS_IN_A_FEW_REGIONS`, and in `HardCatalogTest`, `faintFamiliesAreFoundForNearlyEverySeed`.
`faintFamiliesAreFoundForAnUnluckySeed` and `shrinkingTiersThatFillHalfOfEachRegionAreFoundForEverySeed` are expected to fail.
