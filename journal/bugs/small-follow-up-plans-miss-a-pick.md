# A plan of two to five picks on top of an earlier one can get 88% of greedy

**Open.** 0.8.0 gives the same answers.

**Found by** an independent test of the planner, among chains of questions.

**How it shows.** The pool is every segment, `none_of` has up to some hundreds of an earlier plan's picks, and `k` is 2 to 5. On `wide` data with bands, at 30M to 40M pairs, 6 of 2,632 such plans were under 95%: 87.6%, 90.6%, 92.7%, 92.9%, 93.8% and 94.5%.
One plan on `like` got 91.9%. Another question on `wide` got 94.8% with 5 of 60 hash seeds. Their reaches are 160 to 1,300 households. None was proved, every floor was true, and the six get 100% with `prove`.
Of 15,708 plans on a broader mix, only the one on `like` was under 95%.

In the worst, greedy's second pick adds about 255 households of its 14,953. The plan took one that adds 189, after four rounds and 4M pairs. The proof takes six rounds and 10M.

**Likely causes,** by reading, and not traced:

- With so few picks, one miss breaks the promise. A screen lets a segment that ties with the pick show about 35 times, so a rival that leads by a tenth falls under the cut about one time in seven. `Unread` weighs the expected loss, and not the odds of losing over 5%.
- A screen reads the start of the circle, on which the earlier plan was chosen. A rival that was lucky there has been picked already, so those that are left show too seldom. Counts allow for that by `Hindsight`, and screens do not.
  Four of the six had the earlier plan's seed, which half of the questions did. So this is not the only cause.

**Tried: stronger screens.** These are the 32 plans of the four chains that had the six.

| `Screen.SHARED_HITS` | under 95% | of those, on the earlier plan's seed | mean rounds | mean pairs |
|---|---|---|---|---|
| 70, as now | 6 | 4 | 4.5 | 5.4M |
| 280 | 3 | 3 | 3.6 | 7.8M |
| 1,120 | 1 | 1 | 3.1 | 8.3M |

So strength alone is no fix, and what it leaves fits the second cause.

**To try.** Read such a screen on a stretch of the circle that the question's own names choose, and size it by the odds of missing a rival that would cost 5%. Or prove such plans where that is cheap, as here.

**Reproduction.** `eb73e71e` has `reach.study.Replay`, which is not in the tree. Its arguments `wide 40 90224 1 0 0 4 1 121` show the worst in 20 s. There is no test yet.
