# Among small like segments, a plan with a target got 86% of greedy

**Found by** a study on 2.5M unrelated segments of 80 households, give or take 3%, with resold copies and a thin tail. With a target of 97% of the households, 4 plans of 120 got 86% to 89%.
On 500,000 such segments, with targets of 85% and 97% more often, it was 15 of 100.

## Cause

The first sample of rows showed picks only by chance, and the planner knew that: the odds of having missed a rival were 36 to 1. It then read those suspects' columns on 35% of the households.
There the luckiest seemed to add 93 households or more, though they held about 82. Hardly any unread segment was that large, so the bound from sizes fell to 1.2% and overruled the odds.

That verdict was kept as a number. The next sample showed the true gains, against which the same sizes left 10% in doubt, but nothing looked again. The `k` largest did not save the plan, as a quarter of them were copies.

## Fix

`Unread` keeps the evidence in place of the verdict: the unlisted sizes, and what a screen found. Every later draft is weighed against it.

The same mistake was in screens, which pass over segments that are smaller than the screened draft's gains. If those gains then fall by over 2%, the rest of the fall is in doubt. A doubt that opens again doubles the next screen.

The budget's planner does not have it. Its first list is the largest of each price, and it compares sizes with the bars again after every sketch.

## What lost

- **Doubting any fall of over 2% in the reach** was ten lines, and mended the same plans. But it doubted segments that had all been read. One plan in 330 then read its whole pool on a cut sample again and again, and got 413.
- **Weighing the sizes again after the last count** changed no plan of 50 that were made to need it. The overfit's limit of 3.8% already bounds that luck.
- **Summing every gain at the groups** proves nearly all such plans, but the shards have no question for it.

**Test.** `LikeSegmentsTest` gets 89% without the fix.
