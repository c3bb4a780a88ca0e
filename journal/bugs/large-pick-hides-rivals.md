# One large segment brought plans on score bands back to 87% of greedy

**Found by** an independent test of [the fix for score bands](score-bands-lead-greedy-on.md). It added one segment of 80,000 other households to 53 crossed models of 55,000.
Plans of 60 to 100 picks got 94.5% to 87.3%, and the same happened with that segment in `include`. In a sweep in one process, with 1 to 8 large segments, 17 of 180 plans were under 95%.

**Cause.** The large pick meets the sample's aim alone, so the sample is thin for the later picks. Its noise makes those look better than their rivals, and the screens give
none of the signs that `ExactPath` asked for. The low rate also shrank what `ExactPath` may read.

**Fix.** The *small* picks are those that add at most twice the last gain. They need no sign if they have 7% of the reach, included picks and those over four times that gain have 10%, and the pool has 8 segments of about their size for each.
They may read what their own sample would have allowed, up to 16M pairs. The test that sizes allow 5% more reach now uses the lower of the counted reach and the sample's.

**Tried and left.** Costs are the means of 100 standard plans on wide data, with 60M pairs and 24M live ones.

| idea | why not |
|---|---|
| Signs as shares of the small picks | Not built. Plans at 88% had leads of under 1% of the reach, and one at 94.8% had none. |
| No sign for any plan with 5% of room | It reads unrelated segments whole. 3.80M scanned pairs and 6.7 rounds, from 2.92M and 5.3. |
| Any plan whose small picks have under 90% of the reach | Gains among unrelated segments fall that far, and `NearTieTest` forbids reading those. |
| The counted reach alone against the most that a plan can reach | That bound has the sample's noise, and one near tie fell to 93.9%. |
| No test for segments of like size | Every long tail qualifies: 4.03M pairs and 6.9 rounds. With 4 segments for each pick, 3.40M and 5.9. |

**After.** The worst of 300 plans on 8 to 60 models, beside 1 to 8 large segments, got 97.2%. The thresholds come from these sweeps, and are not proved.

**Cost.** In one process, before and after, on a busy machine. Each has 24M live pairs too.

| wide | scanned pairs | rounds | CPU, ms |
|---|---|---|---|
| 12M pairs | 1.61M, 2.16M | 4.61, 4.84 | 186, 175 |
| 60M pairs | 2.92M, 2.90M | 5.28, 5.28 | 119, 108 |

**Test.** `ScoreCatalogTest.plansKeepUpBesideOneLargeSegment`. Without the fix, its three cases get as little as 90.9%, 90.9% and 94.5%.

**Since replaced.** The thresholds had gaps: [picks that add little](small-picks-lose-beside-a-large-one.md), [picks of twice a band's size](picks-of-twice-the-size-hide-rivals.md) and
[large pools](large-pool-beside-a-large-pick.md). The first of those entries has the rule that took their place.
