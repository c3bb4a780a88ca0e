# Bounding greedy made plans among unrelated segments four times as dear

**Found by** the project's own test of [that fix](small-picks-lose-beside-a-large-one.md). 80 planners at once asked one node with 4 busy cores for 100 to 297 of 1,000 unrelated segments of 5,000, among 1M households.
38 were answered and the rest got 429. All had been answered before.

**Cause.** No bound covers such a plan, so it follows greedy. First it had grown its sample for overfit, screened again and tried prices, all in vain. And among columns of one length, lazy greedy tests nearly all at every step.

**Fix.** If overfit would grow the sample past an eighth of the target, greedy is followed at once. `Greedy` can also take the rows, and then keeps every gain current.
All 80 were then answered, in 70 s of CPU, where the build from before greedy was followed took 68 to 75.

**Cost.** In one process such a plan takes about 450 ms. It took 1,100 to 1,700 with the fault, and 280 to 490 before greedy was followed. It scans 6.4M pairs and not 3.6M, and holds all 5M.

**Tests.** `NearTieTest.unrelatedSegmentsAreReadWholeOnlyOnce` failed with 4.8M scanned pairs against 4.5M. It replaces a test that forbade reading such a pool, which no sound rule can keep.
`GreedyTest` checks the picks with and without rows.
