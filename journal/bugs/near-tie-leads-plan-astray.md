# A near tie at a large step gave 81% of greedy

**Found by** the project's own search for bad catalogs, and shown on real nodes by an independent test. Three rows of 300,000 led a
column of 299,997 that crossed them. Three of eight plans took the column.

**Cause.** No sample can tell the two apart. A race after the first step was measured more closely only if eight segments were in it,
and then on at most 64 times the sample.

**Fix.** A sample does show where each choice leads. `Detours` finishes the plan from each segment that nearly tied at a large step,
among the listed segments and the 200 largest. Screens name the unlisted segments that nearly tie.
 A path that covers 1.5% more is screened and counted like any plan, and the better one is kept.

**Weighed and left.** Measuring every race would pass this case only because 64 times its sample is everyone. It would fail with more
households, and cost most small plans a round.

**Not enough.** Ties at small steps and paths that pay only after two ties are not tried, and a path that pays only through small, unlisted
segments looks worse than it is. [Exact counts](small-ties-add-up.md) now settle those.

**Cost.** Up to 200 more runs of greedy, over at most 48M pairs unless the list is very long, and one more round, for a plan that has such a race.

**Wrong guess.** The first version tried only listed segments. But a shortlist drops those that the plan's own path has no use for, and a
screen lists only those that beat a pick.

**Test.** `NearTieTest`.
