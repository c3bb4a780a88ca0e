# A gateway that died in a long revert's turn held all adds

**Found by** an independent test of the core, by reading.

**How it showed.** A revert of 24M pairs got 412 under a fenced feed, and its gateway was killed. The feed waited 11.6 s.

**Cause.** A turn lasts a second more than the refused attempt took. That included filling the load, which a repeat finds done.

**Fix.** The filling is left out. The feed then waited 2.9 s, on crowded cores.

**What is left.** A turn still allows for the rest of the attempt, and doubles when it was too short. So a slow sender that dies can hold adds for longer.

**Cost.** None.

**Test.** `RevertsTest.anOvertakenRevertsTurnDoesNotAllowForFillingItsLoadAgain`, which fails without the fix.
