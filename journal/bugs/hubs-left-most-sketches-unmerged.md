# Hubs left most sketches unmerged

**Found by** replaying plans through [merging hubs](../merging-at-hubs.md), and counting the rounds that they merged: 18 of 70 with a sketch. No answer was wrong.

**Cause.** A hub merged a sketch only if it was the first question of its request. A later change put a sketch's tallies before it, so that the groups read the picks once. From then on a gateway again decoded every group's reply to those rounds.

**Fix.** A request's one sketch may stand anywhere among its counts.

**Test.** `MergingTest.oneSketchIsMergedWhereverItStandsAmongTheCounts`.
