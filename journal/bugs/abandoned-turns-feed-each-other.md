# The turns of abandoned changes made each other longer

**Found by** an independent test of the Java client under faults, in which eight threads made under one change a second. It was not isolated there.

**Cause.** A turn lasts a second more than the refused attempt took. That included the attempt's wait for the turn before. So each turn that went unused was longer than the last, up to 16 s, and made more senders give up.

**Fix.** The gateway leaves that wait out, since a change does not wait for others in its own turn. No format changes.

**What remains.** A sender that gives up after a 412 still holds opposite changes for about a second, as the manual says. Nothing shows that it has gone.

**Test.** `TeamTurnsTest.theWaitForAnAbandonedTurnDoesNotLengthenTheNext`.
