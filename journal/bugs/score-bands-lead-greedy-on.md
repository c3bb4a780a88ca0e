# Plans on percentiles of scores got 80% to 93% of greedy

**Found by** an independent test of plans, on a random sweep of ordinary catalogs: 41 to 55 scoring models, each cut into about 100 bands, with a target and
the default settings. Its four cases got 91.5%, 92.3%, 81.1% and 86.7%. Sweeps in one process then put 14 of 880 plans on plain percentiles under 95%, and 16 of 280 on bands
that are crossed with another attribute. The worst got 80.2%.

**Cause.** One model's bands are disjoint, so each that greedy takes favours the others. At some step greedy settles on one model, and it then ends up to a quarter ahead
of a mix. A few households decide that step. Screens estimate what a plan lost at its own steps, from about half of its rivals, and forgive slight leads. A plan that
was picked again could pass unscreened, or replace a better one. Nothing else looked: `Ceiling` sees only listed segments, and on a whole sample it is off.

**Fix.** `ExactPath` finds exact greedy's own picks, from the target's rows or from the columns of all segments that sizes cannot rule out. It runs if `k` times the
last gain is 5% of the reach on a whole sample. On a part it takes 10%, and a sign from the screens. It may read 128M pairs times the sample's rate.
That also mended two open cases of [near ties](small-ties-add-up.md), at the size that their tests have.

**Tried and left.**

| idea | why not |
|---|---|
| A stricter rule for ending the screens, or keeping the best plan seen | Not built. One plan at 84.8% had a last screen with 0.1% of leads, and was the best seen. One at 95.6% had no rival at all. |
| Whole samples only | 4 of 599 plans on a part of the target stayed under 95%, the worst at 81.6%. |
| Any sampled plan with room, without a sign | It read unrelated segments whole, which `NearTieTest` forbids. On 60M wide pairs the mean plan took a third more CPU. |
| Only a gain from picking again as the sign | The fourth case gained 1.06% from leads of 4.9%. Large leads now count too. |

**After.** With the final rule, the worst of 336 plans on crossed bands of 400,000 to 1.5M households got 99.0%. With 20% of room on a part, the worst of the 280 got 97.6%.

**Since replaced** by [a rule that asks for no sign](small-picks-lose-beside-a-large-one.md). [Huge pools](huge-pool-is-not-followed.md) and [pools past the bounds](pool-too-large-to-hold.md) have entries of their own.

**Cost.** The means of 100 standard plans in one process, before and after, on a busy machine. Wide has 12M pairs and 24M live ones, and the others 20M and 2M.

| shape | scanned pairs | rounds | CPU, ms |
|---|---|---|---|
| wide | 1.52M, 1.62M | 4.64, 4.61 | 145, 143 |
| sparse | 1.10M, 1.37M | 3.99, 4.21 | 80, 87 |
| small | 0.73M, 1.07M | 3.56, 3.84 | 42, 54 |
| deep | 0.56M, 1.04M | 2.63, 2.71 | 42, 39 |
| flat | 3.24M, 3.60M | 4.65, 4.73 | 101, 83 |

**Tests.** `ScoreCatalogTest.plansKeepUpWithGreedy` and `DeterminismTest.layoutChangesNothingOnExactGreedysPath`. With `ExactPath` switched off, the five cases of the first fail with 83.7%, 84.8%, 92.0%, 90.3% and 85.9%.
