# One follower, with sums at the groups

**Problem.** The slowest plans followed exact greedy, in one of two ways: a *trial* (a race with an allowance) or a *pursuit* (exact gains, kept by fetching covered rows). On `crowd` they took up to 122 rounds.

## What sent a plan to the tail

Each round was put down to the code that asked for it. This is a typical slow plan on `crowd` at 100M pairs, with 300 picks among 1.2M segments.

| part | rounds | M pairs | why |
|---|---|---|---|
| screens | 8 | 15 | Their picks were replaced, or only proved, by what came next. |
| pursuit: rows | 15 | 49 | A leg could fetch 3M pairs of rows, which is seven steps where rows have 3,000 segments. |
| pursuit: columns | 15 | 3 | One draft for each leg. |

On wide data, a trial counted its contenders and then fetched the same lists, in pages of half the size that a round can bring.

## Choice

`Follower` replaces both. A sprint drafts all the steps that are left, the steps that lead every other contender are taken, and the groups sum what those cover. Sprints double in cost from 3M pairs to 16M.

- **A cutoff.** Contenders are dropped once they add no more than the plan's weakest picks, and the bound takes the cutoff for every later step. That costs the bound 1.5% of the reach. In the plan above, 1.2M contenders fall to 530,000 in two legs.
- **Every draft is a plan,** exactly counted, so it needs no first plan of any quality. `Handover` therefore skips dear screens, where following costs less or would come anyway.
- **No new kind of question.** `Shares` with no draft already sums gains. Its limit of 2^20 segments made a larger pool read the same rows once for each page. At level 9 the limit is 3M, which holds 24 MB on a shard, and 8 MB more among 40M segment numbers.
  At level 8 the pages stay, and give the same sums. No decision depends on pages.

## What each change gains

Rounds and millions of pairs for that plan, in one process with 4 groups. Each row adds to the last.

| | rounds | M pairs |
|---|---|---|
| pursuit | 44 | 68 |
| follower, in pages of 2^20 | 22 | 86 |
| 3M segments in a question, and no screens before it | 8 | 38 |

The larger question alone halves the sums, from 66M pairs to 33M. Skipping the screens and the challenge saves 10 rounds and 15M. So **during a rolling upgrade, such a plan reads about as much as in 0.8.0.**

On `WorkTest`'s wide data, full pages for sprints took the p99 from 11 rounds to 9.

Whole mixes at 100M pairs with bands, on 100 standard questions that were not used in tuning, though their data was. Both sides have the dual bound. Cells are the mean and the p99, before and after.
Each is one run at level 9. The machine was busy, so only the counts repeat.

| | rounds | M pairs | MB of replies | CPU ms | worst quality |
|---|---|---|---|---|---|
| `crowd`, seed 11 | 6.8, 44 → 3.5, 21 | 11.3, 79 → 7.1, 54 | 10.0, 101 → 3.2, 42 | 603, 4,840 → 375, 3,386 | 97.4% → 98.7% |
| `like`, seed 11 | 2.7, 9 → 2.6, 6 | 4.9, 36 → 5.1, 38 | 1.2, 10 → 1.0, 5 | 136, 1,072 → 132, 900 | 98.9% |
| `wide`, seed 7412 | 2.8, 7 → 2.7, 6 | 3.5, 22 | 2.0, 19 | 159, 899 → 156, 948 | 99.3% |

## What lost, and wrong guesses

- **Only sprints** cost a narrow target with ten picks 10 rounds for 6: the old trial had confirmed the plan's own picks in one count. So the first count does that for up to 32 picks.
- **Stopping at 95% of any bound** gave 96.8% where the picks cover nearly all of the target, whose size is then a tight bound. So it asks for 97% of that, and while drafts still improve.
- **The prototype's sprints of a fixed 3M pairs,** with a sum after each few steps, took up to 47 rounds on such data.
- **The prototype's sieve** for millions of small segments was not taken. It is 444 lines, and `like` no longer needs it for its quality.
- **Some plans scan more.** `like` takes 4% more pairs above. New targets on `crowd` in `WorkTest` take 6% more pairs, and 9% at the p99, as sprints are wider. They take 15 rounds for 21, a third fewer bytes, and no more CPU.

**A refusal is gone.** A plan whose samples were all cut at the same place got 413 after 40 sketches. It is now handed over after three cut samples or eight sketches. `HandoverTest` has a small catalog that was refused.

## Still open

- **The tail of `crowd` is now its screens,** in plans that would cost over 120M pairs to follow or that cover nearly everyone. They take 20 to 25 rounds, mostly as dear screens read small pages to spare memory.
- **The planner did not shrink.** `FollowerGate` keeps the old limits, so that every family that was found still is. `Race` stays for proofs and beaten plans, as it holds no array of the pool and never gives up. A follower that pages its contenders could replace it.
- Nothing here ran on a cluster or through hubs, or at over 100M pairs.
