# A look-alike hid a near tie, which gave 91% of greedy

**Found by** an independent test of the planner's fixes. A model held 82% of the women and was 40 households smaller. Seven of 16 plans
took it, and never reached the other women.

**Cause.** A racer that shared 80% with the pick counted as its copy and was not tried. But a fifth of a very large step is itself a large step.

**Fix.** `Detours` also tries a look-alike whose rest is 3% of the reach. Screens name unlisted racers by the same rule.

**Left as it was.** `Calibration` keeps the old rule, as a race costs it a round of reading, and a detour settles the same tie.

**Cost.** More tries, within the same bound, but only at steps that hold over 15% of the reach.

**Test.** `NearTieTest.betterSideMayLookLikeThePick`.
