# In a pool of over 200,000 segments, a plan stops at 29 picks of 600

**Found by** an independent test of plans. Filling the plan would have added 1.4%. With a lower `covered_households` it got 85% of greedy.

**Cause.** A sample of rows makes columns only of the segments that show twice. The test for unfilled slots took that list as complete, so it saw nothing to add.

**Fix.** Each uncovered row now counts as a household that a spare slot could take. The same test also trusted a small sample: 2,400 households show under 0.3% for a true 0.5% about once in twenty.
So the sample must now rule out 0.5% by four deviations, or more if [the question has lists](earlier-picks-sway-the-reach.md).

**Test.** `SpareSlotsTest.segmentsThatEachHoldOneHouseholdOfTheTargetFillThePlan`, which gets 27 picks of 300 without the fix.

**Cost.** One of the 18 rows of `WorkTest` moved: sparse data with bands scans 3% more pairs at the mean, and 15% more at the p99.
