# A fast leader refused valid tokens just after `upgrade`

**Found by** an independent test of [the fix for a fast leader](fast-leader-refuses-valid-tokens.md). No release has it.

**How it showed.** The leader's clock was an hour ahead. For up to half a second after `reach upgrade`, batches of a token with 50 minutes left got 401.

**Cause.** Voters read each other's clocks only from level 8 on, and tokens are judged from the entry that raises the level. So the leader had no reading yet.

**Fix.** They read them at every level. Release 0.7.0 refuses the call and logs nothing, and no voter runs it by the time of `upgrade`.

**Test.** `VotersClockTest` no longer raises the level. The level belongs to the process, so it shows the bug only where no earlier test has raised it.
