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
So the trial broke the 30 s there. [A pursuit](#a-pursuit-in-place-of-the-race) has since replaced it.

**Test.** `VastCrowdTest.familyIsFoundByATrial`, which got 94.4%.

## Other segments cancelled the trial

An independent test of that fix got 92% among 90,000 like segments, once the pool also had 135,000 tiny ones, or the plan included a large one. The first lowered the pool's mean size, and the second raised the picks'.
My first rule asked for 25,000 segments with half the size of the median pick. Picks in a narrow target are small, so that doubled the pairs of gentle data in `WorkTest`.
The old rule stays, and it is now also enough that 25,000 have half the size of both the plan's own picks and the largest candidates. `MixedCrowdTest` has both cases.

## A pursuit in place of the race

**Cause of the cost.** A race has only bounds on the segments outside its round. Among like segments all gains fall together, so the bounds go stale in a few steps, and the pool is read three to six times.

**Wrong guess.** I had meant to race only on a sign of a family. But a family whose members lead by one household need leave no sign in the plan, so that could lose families which were being found.

**Fix.** `Pursuit` keeps every gain exact, by taking each covered household's row from a `Ledger`. It reads only the rows that greedy covers before the plan is proved, and a target's once more. Being cheap, it is also used on larger crowds, and on those of few large segments.
The sign only raises its limit: a pick that overlaps the earlier ones less than Chernoff's bound allows any unrelated segment of the pool.

The share of greedy's reach, millions of pairs scanned and seconds of CPU. Each is one plan in one process on a busy machine, with a first form of the pursuit that had no limit.

| segments among households | question | no trial | race | pursuit |
|---|---|---|---|---|
| 300,000 of 130 among 400,000 | 1,000 picks, 97% target | 98.8%, 24, 2.2 | 98.8%, 128, 5.1 | 98.8%, 34, 2.4 |
| | 1,000, 50% | 98.9%, 21, 1.5 | 98.9%, 64, 3.6 | 98.9%, 47, 1.8 |
| 220,000 of 130 among 60,000 | 500 | 98.3%, 20, 1.8 | 98.3%, 184, 10.0 | 98.3%, 46, 2.2 |
| | 500, a family 6% ahead | 93.6%, 19, 1.5 | 100%, 162, 8.0 | 100%, 45, 2.1 |
| 1.2M of 167 among 60,000 | 300 | 98.9%, 24, 3.1 | none | 98.9%, 135, 7.3 |
| | 300, 10% | 98.3%, 67, 1.8 | none | 98.3%, 128, 3.0 |
| 10,000 of 4,000 among 480,000 | 60, 50% | 99.7%, 27, 1.3 | none | 99.7%, 76, 1.9 |

The first form doubled a draft's columns without end while drafts failed. Where bands of 4,000 each led by one household, it scanned 226M pairs and still settled three steps at a time. Columns are now limited to 3M pairs.

Pursuing every vast crowd raised the pairs of flat data in `WorkTest` by half, so past 45M pairs the mean segment must be like the largest.

**Cost.** Crowds that had no trial now pay for a pursuit, which can double a plan's CPU.

These are single runs of 45 s on [the catalogs of like segments](like-segments-outlast-the-30-seconds.md), with 80 planners who do not retry and 1.6M to 2M changes a second, on 24 nodes and 32 cores, seed 9871.

| catalog | race (`bc2dfbe3`): refused | median, s | longest, s | pursuit (`8bcdb93c`): refused | median, s | longest, s |
|---|---|---|---|---|---|---|
| 300,000 of 130 among 400,000 | 3 of 753 | 3.1 | 30 | 0 of 961 | 3.0 | 20 |
| A | 1 of 336 | 11.8 | 30 | 3 of 326 | 13.0 | 30 |
| A even | 19 of 273 | 15.5 | 30 | 27 of 287 | 13.4 | 30 |
| B | 1 of 300 | 14.6 | 30 | 6 of 308 | 11.9 | 30 |

Other tenants took up to two cores. The answered plans' mean of scanned pairs moved by 2M at most. So the pursuit ends the refusals that the race caused. The other three had more refusals with it, which one run each cannot tell from chance.

**Tests.** `VastCrowdTest.crowdWithNoFamilyIsScannedLessThanTwice` and `familyIsFoundWhereATrialIsTooDear` had been expected to fail. The second passes by the sign.
`HardCatalogTest.familyInACrowdTooDearForARaceIsFoundByAFollower` has few large segments, and `RaceTest.soDoesAFollower` compares the picks with exact greedy's.

## Still open

A pursuit of over 120M pairs, or 240M with a sign, does not start: the fifth row shows what it would add to plans that already wait nearly 30 s. `HardCatalogTest.familyInACrowdTooDearForATrialIsFound` is expected to fail.
Small crowds are still raced first, so the seven limits in `NearTieByDefaultTest` still fail. Pursuing those first was not tried.
