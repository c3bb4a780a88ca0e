# One long column got a plan refused that could be answered

**Found by** an independent test of the planner's fixes. In a target of 4.6M, the candidates were one segment of 2.1M and 50,000 blocks
of 50. A plan of 10,000 got 413, "the largest sample allowed is too small to choose on".

**Cause.** The long column started the plan again with a bound on its sample. The blocks needed a larger sample, but that bound, and the
one from the longest pick, held to the end.

**Fix.** Where the plan would be refused, `Picker.setAsideLongPicks` fixes the included picks and all up to the last long one. Larger samples have the
shards count those and leave out their households, so neither bound applies.

**Also checked.** A long included segment, and included segments that are long only together.

**Wrong guess.** The catalog at a fortieth of its size was answered without the fix. The test has twice the blocks, of half the size.

**Cost.** None for a plan that was answered before.

**Test.** `CutListTest.longColumnDoesNotKeepTheSampleTooSmall`, and the two after it.
