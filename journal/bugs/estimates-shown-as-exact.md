# Estimates were shown as exact, or above a known size

**Found by** independent tests of the page and of plans. "Counted exactly" stood beside a target of 376,221 households that had
375,821. A plan reached 755,061 households of a segment of 751,643. `largest_reach` hid a plan that was a third short.

**Cause.** An answer's `exact` covered only its reach. No estimate was held to the target's known size. `largest_reach` was clamped
to the plan's reach, on trust that the plan had been compared with the largest.

**Fix.** The comparison is counted exactly whenever the reach is. A target of at most one segment takes its size from the size table.
Reaches, gains and bounds of plans and counts are held to what the sizes allow, and `largest_reach` to nothing else. The page and the
command line say when the comparison is estimated.

**Cost.** A plan with `compare` whose reach is exact also counts its target exactly. Two estimates can cross, so `largest_reach` can
be slightly above `reach`.

**Tests.** `BaselineTest.comparisonIsExactWhenTheReachIsSoUnasked`, `ReportedReachTest.noEstimateIsAboveASizeThatIsKnown` and `CommandsTest`.
