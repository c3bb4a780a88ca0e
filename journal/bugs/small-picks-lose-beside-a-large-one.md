# Score bands beside one large segment got 92% to 95% of greedy once `k` passed a model's bands

**Found by** an independent test of [the fix for one large segment](large-pick-hides-rivals.md). Beside a segment of 110,000, plans of 116 to 131 picks among 53 crossed models
of 35,000 households got 93.7% to 94.9%. With a tail of small segments the worst got 91.9%.

**Cause.** `ExactPath` took small picks with under 7% of the reach to lose little. But the worse the plan, the smaller their share. That was the third set of tuned thresholds
for guessing when to follow exact greedy, and a test had passed between each.

**Fix.** A plan stands if it reaches 95% of a bound on any `k` picks, and otherwise exact greedy is followed, if that fits. Greedy's picks do not depend on the sample,
so a bound on the sample needs the noise of only one count. [The accuracy page](../../docs/accuracy.md#the-rule) lists the bounds: sizes, the plan's steps, and prices on households. The one from
the steps trusts the screens. The constants that are left choose between costs, or set what fits.

The old path held columns, and each of its pages brought the same households again. It took about 200 ns a pair. `WholeTarget` now reads rows that are cut to the segments which can still win.
Those come by stretches of households, need no index, and take about 60 ns a pair.

**Tried and left.** Costs are the mean CPU of 100 standard plans on 200M wide pairs, over that of the code before.

| idea | why not |
|---|---|
| Letting 5% of room stand in for the share | It mended 116 picks, but not 126. |
| Following whenever the small picks have under half of the reach | It mended the cases that were known, but is one more threshold. |
| The old path for every plan with 5% of room, up to 16M pairs | 2.4 times, and up to 40 rounds. |
| The new path with no prices | 2.0 times, with smaller bounds than it has now. `k` times the last gain is 10% to 90% of the reach in most plans, so the steps alone bound little. |
| Prices on the plan's own shortlist | They come within 3% of most plans. But the unlisted segments count with their sizes, which makes that 30% or far more. Reading those on the sample takes 2 to 70 ms. |
| Prices on weighted columns, as `Ceiling` has them | A household counts at most once, so weights over 1 are cut off and those under 1 are not. That can put the bound under greedy's reach. |
| No guess at all | It [refused most of a burst](unrelated-segments-pay-for-the-bound.md) among unrelated segments, which a test of overlaps now spares. |

**After.** Seeded catalogs mixed 3 to 90 models of 10 to 500 bands with large, many, tiny, unrelated and copied segments, second families and huge pools. They were asked with targets,
included picks and `k` up to 1,500. The worst of 3,360 plans got 95.3%. A plan that a bound covers is left as it is, so it can be just over 95%. The old code was run on 960 of them, and had 5 under 95%.

**Cost.** The means of 100 standard plans in one process, before and after, on a busy machine. Each shape has 24M live pairs too. The CPU rose more than was aimed for. Most of that is in about one plan
in ten, which no bound covers, and which takes 0.2 to 1.2 s more. A plan that follows greedy can hold 256 MB.

| shape | scanned pairs | rounds | CPU, ms |
|---|---|---|---|
| wide, 12M | 2.11M, 2.63M | 4.84, 4.76 | 139, 184 |
| wide, 60M | 2.84M, 3.43M | 5.28, 5.21 | 76, 129 |
| wide, 200M | 4.32M, 4.75M | 5.51, 5.71 | 114, 191 |
| deep, 60M | 2.21M, 2.11M | 4.10, 3.92 | 68, 78 |

Those are from before the test of overlaps. With it, the CPU was 1.5, 1.5 and 1.0 times that of the old code on the first two shapes and the last, which scanned 2.74M, 3.43M and 2.83M pairs. The third was not run again.

**Tests.** `ScoreCatalogTest.plansKeepUpWhereTheSmallPicksAddLittle` failed with 93.5% at 116 picks. `NearTieTest.resoldRegionsAreNotReadWhole` fails on its scanned pairs with prices switched off.
