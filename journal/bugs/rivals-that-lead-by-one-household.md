# Picks of three or four households get 90% to 93% of greedy

**Found by** 100 of the benchmark's questions on 60M pairs of `like` data. One plan, of 300 picks in a 3% target, had 92.7% of greedy's reach. Release 0.8.0's planner gave the same.

**Cause.** Its rows showed 59% of the target, and most picks added three households. Of 230 segments with four, half showed only twice, among 6,700 others, and were not read.
The odds of missing a rival were rightly put at even. But a missed rival was taken to lead by 1.5%, where one household is a third.

**Fix.** `Unread` takes the lead to be at least one household a pick. That changes nothing where picks add over 67 households each, or over 270 beside a wide list. The plan now has greedy's reach, in 6 rounds against 3, and the other 99 are as they were.

**Test.** `TinyGainsTest`, which gets 90.3% without the fix.
