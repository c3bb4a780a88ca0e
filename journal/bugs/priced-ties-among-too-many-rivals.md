# A plan with a budget missed a family among more rivals than it could hold

**Found by** a review of the journal, as a suspect. It was shown in one process, with the 16M pairs that a plan holds scaled down to 800,000, and not on a cluster.

**How it showed.** Of 90 plans on three hard catalogs, 12 got 88% to 94% of the yardstick. All had two levels of price.

**Cause.** Ties are settled by the yardstick's runs on the rivals' whole columns. If those did not fit, the plan kept what a sample chose.

**Fix.** It then reads whole the draft's contenders, an ordinary plan's picks, and those of a second ordinary plan among the cheaper rivals. The worst of 18 plans with two levels then had 96.0%. Without the second plan, some stayed at 89% to 91%.

**Test.** `BudgetTest.planFindsThatFamilyAmongMoreRivalsThanItCanHold`.

**Cost.** Such plans take a fifth more to twice as many rounds.

## Where the likeliest do not fit either

With room for only 100,000 pairs, one plan got 92.9%. The family was on its list, but greedy never started on it. Run on the family alone, it could not fill the slots with cheaper segments.

| try | that plan | verdict |
|---|---|---|
| Also search each ordinary plan's picks alone | 93.3% | Dropped. |
| Count every rival exactly, and run the yardstick on a corrected sample of them all | no room | Dropped. On 33 other plans it scanned up to half as much again, and mended none. |
| A race that weighs costs, at the draft's worth. Whole columns stood in for the shards. | not run | Not built. Another plan got 89%, as only all eleven runs follow the yardstick, and each would be a race. |
| Correct the sample of the likeliest by their exact gains, and search it again with each ordinary plan's picks scoring 5% more | 96.6% | Kept. |

That sample also ends once the picks cover 1.8M of its households. By calculation, 16M pairs of picks that seldom overlap would have passed a plan's memory.

**Test.** `BudgetTest.planFindsAFamilyWhoseOwnColumnsItCannotHold`.

**Cost.** One count of the likeliest and two searches, only if an ordinary plan has a family that the draft lacks. That plan scans 40.8M pairs, against 39.8M.
An independent test on 28M pairs found such plans two to three times as slow: one took 15 s, against 5 s, and once got 503 on saturated cores. Another rose from 92% to 99%.

The plan still does not follow the yardstick there, so a family that neither ordinary plan finds can be missed. No such case was seen.
With room for 100,000 pairs, many other plans get 413, before and after the fix, as their samples are too small to choose on. None did with room for 500,000.
