# A family that took few of a plan's slots gave 85% of greedy

**Found by** an independent test of [the fix for a lone family](lone-family-hides.md), on a real node.

**How it showed.** A city of 200,000 households has 1,000 random segments of 10,000, and 23 disjoint bands that shrink as the others' gains do. 200 disjoint towns of about 2,900 lie elsewhere.
Plans for 80, 100 and 130 took one or two bands, and got 84.6%, 86.8% and 89.0% of greedy, which takes all 23. Plans for 30 and 50 got 100%. It was the same before that fix.

**Cause.** In `Overlaps`, a column stood out only if it lacked as much as a quarter as many disjoint others as the plan has slots. A smaller family was thought to win little. But 23 bands fill the city, and are over half of the reach.

**Fix.** The quarter is of the plan's slots or of the part's room, whichever is less. The room is its households over its columns' mean length. The test's power is still judged by the slots, so no more parts count as untested.
The three plans now get 100%. So do those with 11 bands of twice the size (90.7% before), with 16 bands (94.2%), and with a second region in place of the towns (88.5%).

**Left out.** A family that fills under a quarter of both is still not looked for by itself. By calculation, unrelated segments in its place would cover about 88% as much as it does.

**Cost.** A field with such a family is bounded by prices or read whole: 12M pairs here, in place of 0.7M to 2.8M.
In one process, over 100 plans for 20 to 500 segments found no family and scanned no more pairs than before. They were among interests, topics, a taxonomy, unequal households and 4 to 50 regions, some with families of 2 and 6 in each.

**Test.** Without the fix, `LoneFamilyTest.planFindsAFamilyThatTakesFewOfTheSlots` failed with 89.0%.
