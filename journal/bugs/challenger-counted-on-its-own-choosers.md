# A challenger's reach was 1.8% too high, and its floor was false

**Found by** an independent test on 239M pairs, where the race cannot start. The answer's `reach_low` was 3,247,349 and the truth 3,218,846. Its `quality_floor` was 0.807, just over its 80.69% of greedy.

**Cause.** The crowd was read at a rate of 0.02, and the draft at 0.15. The challenger kept most of the draft's picks, but was counted beyond its own sample only. So the second sample lay inside the one
that had chosen those picks, and scaled up their overfit. A race that starts counts exactly, which hid this on smaller data.

**Fix.** A challenger is counted beyond the longer of the two samples. The same plan is then 0.2% out, with a floor of 0.796.

**Cost.** One round, for a challenger whose sample is the thinner.

**Test.** `FreshCountTest`.
