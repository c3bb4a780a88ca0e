# Two copies that hid many days, and had lost a few, replaced the sound one

**Found by** an independent test of [the fourth form of healing](one-hidden-day-outvotes-two-copies.md), which had caused it. No release had it.

**How it showed.** Two copies hid the days of 100,000 reverted pairs, and kept 10 overdue pairs in another segment. They replaced the sound third, and after a midnight all counted 101,000 and not 1,000.

**Cause.** Hidden days had first counted for everything, and then for nothing beside any other difference.

**Fix.** They are weighed (`DayDigest.outweighs`). A copy is out if it hides the days of more pairs than it otherwise differs in from another, unless that one shows lost renewals. Reading the rule gave three more faults, which showed only in tests of stores:

| fault | fix |
|---|---|
| A hidden day in one of two good copies ended their majority, so a third with overdue pairs won. | A copy votes with one from which it differs only in hiding days. |
| Another segment's pairs of the same day masked evidence in the sums of a range. | A range is split whenever it has exposed days and the copies' pairs by day differ. |
| Copies that refuted each other had no vote, but a node in whose range the two harms cancelled held one. So nodes chose different winners. | If all are refuted, they vote as if none were. |

The first two tests of the last fault passed without a fix. Their reverts added a new pair, which exposes no day.

**Options that lost.** Weighing evidence too would let two copies with many overdue pairs beat a sound one that refutes only a few. A verdict for each segment would miss lost renewals whose days are spread over segments.

**What stays open.** Ten overdue pairs in two copies leave the same sums as ten pairs of one day that the third lost after a mend. The first takes no fault, so the third wins, where the fourth form kept those pairs. `manyHiddenDaysDoNotLetACopyThatLacksAFewPairsOfOneDayWin` is expected to fail.
With no evidence left, two copies still win if their overdue pairs outnumber their hidden days, or are of several sweeps.

**Cost.** Up to about 20 more steps for each segment that differs beside exposed days. Copies that agree take none.

**Tests.** In `ComparisonTest`, these fail without the fix: `twoCopiesThatHideManyDaysAndLostAFewDoNotOutvoteASoundOne`, `aCopyThatOnlyHidesDaysVotesWithTheOneThatReadsThem`, `pairsOfTheSameDayInAnotherSegmentDoNotMaskTheEvidence` and `copiesThatRefuteEachOtherChooseAlikeWhereverTheirRangesEnd`.
