# A leader whose clock ran ahead refused valid tokens

**Found by** an independent test of [the fix for held commits](expired-tokens-commit-lands.md), which had caused it. No release has it.

**How it showed.** The leader's clock was an hour ahead, and a token had 50 minutes left. Its batches got 401 at a gateway whose clock was right, until the lead moved.

**Cause.** The leader said which tokens had ended by its own clock alone.

**Fix.** Voters read each other's clocks twice a second, and let the readings run on by their monotonic clocks. The leader goes by the middle one, and of two by the earlier (`VotersClock`).
A reading is known only to within its round trip, so the leader keeps its own time wherever the readings allow for it. Clocks that are in step thus end a token on the same millisecond as before.

On real nodes, with the leader's clock moved through a preloaded library, three batches of three got 401 before, and 200 now. One more was saved with a follower dead too. With every voter's clock moved, a batch still got 401.

**Wrong guess.** We had written that a leader cannot tell its fast clock from a commit that was held for an hour. Alone it cannot, but the other voters can.

**Options that lost,** neither built. Asking the voters while an entry is made would make commits wait for a paused one. Taking the earliest clock would let one slow voter turn the check off.

**Limits.** A lone voter, and one that has had no reading since it started, go by their own clocks. A machine whose monotonic clock stood still is behind until its next readings. Each gateway still judges by its own clock.

**Cost.** Five voters make 40 small calls a second in all. Nothing that is stored changes.

**Tests.** `VotersClockTest`, and `BearerTest.theVotersTimeEndsATokenAndNotThatOfTheLeadersMachine`.
