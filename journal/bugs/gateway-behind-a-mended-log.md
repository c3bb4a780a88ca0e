# A gateway that was behind a mended change log answered no query again

**Found by** an independent test of the core, on real nodes.

**How it showed.** A gateway was paused during a load, and the change log of its next snapshot was damaged in every copy. The mend dropped that log. The gateway then gave 503 to every query, with `/readyz` at 200, until it was restarted.

**Cause.** It asked for the sums since its own snapshot, since the catalog's horizon had not passed that. Every replica refused, and it asked again at once.

**Fix.** If those sums have expired, it counts from the beginning. `PastSizes` asks in the same way only for a pin, whose 410 is right.

**Cost.** None.

**Test.** `SolverTest.gatewayWhoseSnapshotOnlyTheShardsHaveForgottenRecoversWithoutANewOne`, whose plan times out without the fix.
