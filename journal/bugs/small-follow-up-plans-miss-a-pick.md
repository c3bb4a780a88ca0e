# A plan of two to five picks on top of an earlier one could get 88% of greedy

**Found by** an independent test of the planner, among chains of questions. 0.8.0 gives the same answers.

**How it showed.** The pool was every segment, `none_of` had up to some hundreds of an earlier plan's picks, and `k` was 2 to 5. On `wide` data with bands, at 30M to 40M pairs, 6 of 2,632 such plans were under 95%, the worst at 87.6%.
One plan on `like` got 91.9%, and another question on `wide` got 94.8% with 5 of 60 hash seeds. None was proved, and every floor was true. `eb73e71e` has the program that replays the worst.

## Three causes

1. **A plan forgot what it had found.** In the worst case, the first sketch had both of greedy's picks, on the whole target. Sizes left much in doubt, so the plan started again from a 5% sample of rows. That hid the second pick, and the next list came of those rows alone.
   Reading the code had not suggested this. A trace of each draft showed it at once.
2. **A screen read the stretch on which the earlier plan was chosen.** That plan took whatever looked good there, so the best segment that it left is one that this stretch hides.
3. **Screens weighed only the expected loss.** They named no segment that was half a deviation under a pick, though the list had room for hundreds more. With two picks, a rival that leads by an eighth was then missed about one time in ten.

## Fix

1. The picks on the largest sample so far stay on every list.
2. A plan that takes 12 or more segments out of the pool by name turns its circle, by an amount that their number decides. No bound rests on that: the union bounds stay, and `ChainedQuestionsTest` now finds a seed that undoes the turn.
3. A plan is not settled while one segment that showed three deviations too seldom could add 4% of its reach. Screens lower their cuts so that this mostly holds at once.

| plans of 1 to 50 picks, after earlier ones | plans | under 97%, before | worst, before | worst, after |
|---|---|---|---|---|
| `wide`, the seed of the worst case | 2,400 | 12 | 87.6% | 98.3% |
| `wide`, `like` and `gentle`, on new seeds | 5,440 | not run | | 97.5% |

On the first, plans take 2% more rounds and 3% more pairs. The questions that gave 91.9% and 94.8% were not recorded, so they were not replayed.

**Cost** in `WorkTest`, with a limit of 3% in the third fix. The first fix costs nothing. The third costs `wide`'s standard mix 0.4% of its rounds and pairs, and its new targets 8% and 13%: three plans of 1 or 10 picks take another screen.
The second only changes which sample a plan gets. Two plans of one theme on `wide` now see enough ties to follow greedy, at 42M pairs for 2M, and one no longer does. That raised the budgets of that mix.

## What lost

- **Stronger screens.** With 16 times the shared hits, one of the six was still under 95%, for half as many pairs again.
- **A limit of 3%** gave a worst of 99.1% in the first row, but cost the standard mix on `deep` and `flat` 10% more pairs. With 4% it is 3% and 4%.
- **Moving only the screens** would leave samples of rows, which serve as screens, on the old stretch. It was not built.
- **Turning the circle for any name** would take nearly all plans off the stretch that the shards keep in memory.

**Test.** `FewPicksTest` has a case for each cause, which fails without its own fix.
