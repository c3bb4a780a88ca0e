# A family among 220,000 like segments left plans at 90% to 95%

**Found by** an independent test of [wide lists](like-segments-outlast-the-30-seconds.md). It hid disjoint segments, each 6% or 10% larger than greedy's gain at its step, among 220,000 unrelated ones of 130 households.
Of 118 default plans, 23 got under 95%. Before wide lists it was 17.

## Causes

- **Screens end while they still gain.** In one plan they added 1.0%, 1.3% and 2.2%, and the last left a doubt of 0.9%. `Doubt` takes rivals to be independent. But a member leads only once the earlier ones are picked, so each find makes more rivals.
- **More screens are not enough** with 500 picks, probably as the later members are then too small to lead the draft at any screened step.
- **No trial started,** though ties called for one, as it could list only 50,000 candidates.

## Options

The share of greedy's reach, and millions of pairs scanned, with no target. Each is one plan in one process.

| | 250 picks, 10% ahead | 500, 6% | 500, 10% | 250, no family | 500, no family |
|---|---|---|---|---|---|
| before | 93.4%, 12 | 93.3%, 18 | 91.2%, 18 | 98.6%, 16 | 98.3%, 20 to 40 |
| repeat a wide screen that gained much | 93.4%, 12 | 94.7%, 37 | 93.4%, 64 | 99.6%, 60 | 99.4%, 83 |
| repeat any such screen | 100%, 80 | 94.7%, 37 | 93.4%, 64 | 99.6%, 60 | 99.4%, 83 |
| a trial | 100%, 78 | 100%, 204 | 100%, 122 | 98.6%, 121 | 98.3%, 185 |

## Fix

A pool of at least 50,000 segments, with a mean size of half the picks' and under 45M pairs, gets a trial with twice the usual allowance. All 59 of the tester's questions then got 95% on a real node, on one seed.

**Cost.** Such plans with 100 to 500 picks took 2 to 9 s of CPU, against about 1 s, whether or not there was a family. I calculated that 80 of the dearest would take 23 s on 32 cores, which was too hopeful.
With [80 planners and 2M changes a second](like-segments-outlast-the-30-seconds.md) on 300,000 segments of 130 among 400,000 households, seed 9841, 11 plans of 432 were refused. On 0.7.0 none of 457 were, and the longest wait was 27 s. Each is one run.
So the trial breaks the 30 s there. It stays, since a wrong answer is worse than a refusal. `VastCrowdTest.crowdWithNoFamilyIsScannedLessThanTwice` is expected to fail.

**Test.** `VastCrowdTest.familyIsFoundByATrial`, which got 94.4%.

## Other segments cancelled the trial

An independent test of that fix got 92% among 90,000 like segments, once the pool also had 135,000 tiny ones, or the plan included a large one. The first lowered the pool's mean size, and the second raised the picks'.
My first rule asked for 25,000 segments with half the size of the median pick. Picks in a narrow target are small, so that doubled the pairs of gentle data in `WorkTest`.
The old rule stays, and it is now also enough that 25,000 have half the size of both the plan's own picks and the largest candidates. `MixedCrowdTest` has both cases.

## Still open

A larger crowd gets no trial, and wide lists may have made its misses more frequent. Plans on 200M such pairs already wait nearly 30 s, so neither a trial nor more screens fit.
`VastCrowdTest.familyIsFoundWhereATrialIsTooDear` is expected to fail.

The next thing to try is to race only a plan that shows a sign of a family: its screens' gains grow, or many of its picks share no household where chance would have them overlap.
A trial on a share of the circle [failed for far larger segments](hidden-family-gets-under-95.md#a-failed-try-at-a-trial-on-a-share-of-the-circle), and was not tried here. Segments of 130 households leave no share that is both small and telling.
