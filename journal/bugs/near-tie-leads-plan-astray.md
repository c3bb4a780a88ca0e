# A near tie at a large step gave 81% of greedy

**Found by** the project's own search for bad catalogs, and shown on real nodes by an independent test. Three rows of 300,000 led a
column of 299,997 that crossed them. Three of eight plans took the column.

**Cause.** No sample can tell the two apart. A race after the first step was measured more closely only if eight segments were in it,
and then on at most 64 times the sample.

**Fix.** A sample does show where each choice leads. `Detours` finishes the plan from each segment that nearly tied at a large step,
on the columns that are already held. A path that covers 1.5% more is screened and counted like any plan, and the better one is kept.

**Weighed and left.** Measuring every race would pass this case only because 64 times its sample is everyone. It would fail with more
households, and cost most small plans a round.

**Still open.** Ties at small steps, ties with a segment that was never listed, and paths that pay only after two ties, are not tried.
Following exact greedy through all of them takes exact gains at every step, which is exact greedy on all pairs.

**Cost.** Up to 200 more runs of greedy, over at most 48M pairs unless the list is very long, and no round unless a path is better.

**Test.** `NearTieTest`.
